package setup_test

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestALoneServerNeedsNoNodeOnAnotherMachine(t *testing.T) {
	t.Parallel()
	m := shardtest.StartWithTrips(t, pgtest.Options{}).Primary()
	// A test cannot move its server. That would change the place, and void the mark.
	pgtest.Exec(t, m, `CREATE OR REPLACE FUNCTION freshet.place_id() RETURNS bigint LANGUAGE sql RETURN 7;
		CREATE OR REPLACE FUNCTION freshet.disk_mark() RETURNS bigint LANGUAGE sql RETURN NULL::bigint`)
	err := m.Exec(t.Context(), write)
	if err != nil && !strings.Contains(err.Error(), held) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "same-timeline", err)
}

func TestAServerWhoseWritersAreLocalNeedsNoNodeAfterARestart(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, tripsSQL+";"+withAdmin)
	pgtest.Exec(t, m, "SET SESSION AUTHORIZATION admin;"+presentSetUp()+write)
	crashAndStart(t, m)
	err := m.Exec(t.Context(), write)
	if err != nil && !strings.Contains(err.Error(), held) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "same-timeline", err)
}
