package e2e

import (
	"errors"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// To a probe this is also what a sender leaves that connects, acknowledges the commit and goes.
func TestACommitOfASessionThatKeptAWeakSettingIsNotMissed(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	s.exec("ALTER ROLE ALL SET synchronous_commit = local")
	writer := pgtest.Connect(t, s.Primary().DSN)
	s.exec("ALTER ROLE ALL RESET synchronous_commit")
	c.start(2)
	c.warm("trips:1")
	c.awaitWitnesses()
	resume := s.cutOff()
	_, err := writer.Exec(t.Context(), "UPDATE trips SET rev = 1 WHERE id = 1")
	check(t, err)
	if row, err := c.client.GetStrict(t.Context(), "trips:1"); !errors.Is(err, freshet.ErrRefused) && string(row) != tripRow(1, 1) {
		t.Errorf("after the commit, a strict read gave %s (%v)", row, err)
	}
	c.follows("trips:2", tripRow(2, 0))
	resume()
	c.follows("trips:1", tripRow(1, 1))
}
