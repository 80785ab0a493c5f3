package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestTheRestoreOfATableThatHasOnlyALookUpIsNoted(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, shardtest.SpecOf(t, 1, "{name: by_status, relation: trips, key: [status]}"), tripsSQL+"; CREATE UNIQUE INDEX ON trips (status)")
	restore(t, m, dump(t, m, "--table=trips", "--no-comments", "--clean", "--section=pre-data"))
	expect(t, m, isRestored, "true")
}

func TestATableThatWasUnfitForAWhileIsNotRestoredButItsDumpIs(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(1), 0)
	const publish, unkey, key = "; SELECT freshet.publish()", "ALTER TABLE trips DROP CONSTRAINT trips_pkey", "ALTER TABLE trips ADD PRIMARY KEY (id)"
	pgtest.Exec(t, m, dropEventTriggers)
	pgtest.Exec(t, m, unkey+publish)
	script := dump(t, m, "--table=trips", "--clean")
	for _, step := range []string{"ALTER TABLE trips ADD note text" + publish, key + publish, unkey + publish, key + publish} {
		pgtest.Exec(t, m, step)
	}
	expect(t, m, isRestored, "false")
	expect(t, m, published, "trips")
	restore(t, m, script)
	pgtest.Exec(t, m, key+publish)
	expect(t, m, isRestored, "true")
}
