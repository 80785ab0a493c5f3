package e2e

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestAKeeperTurnsFromReplicasThatHaveNoFreeSlot(t *testing.T) {
	t.Parallel()
	c := prepare(t, quorum)
	s := c.shards[0]
	for _, m := range s.Replicas() {
		pgtest.Exec(t, m, `SELECT pg_create_physical_replication_slot('taken_' || n)
			FROM generate_series(1, current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots)) n`)
	}
	c.start(2)
	c.awaitFresh()
	c.warm("trips:1")
	s.setRev(1, 1)
	c.follows("trips:1", tripRow(1, 1))
}
