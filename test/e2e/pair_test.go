package e2e

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestMissesGoOnWhileTheOnlySynchronousReplicaIsDown(t *testing.T) {
	t.Parallel()
	c := prepare(t, layout{store: pgtest.Options{Replicas: 1}})
	s := c.sealed(3)
	c.awaitFresh()
	s.Members[1].Kill()
	pgtest.Connect(t, s.Primary().DSN).PgConn().Exec(t.Context(), "UPDATE trips SET rev = 1 WHERE id = 1")
	s.await(s.Primary(), "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')")
	knownbug.Expect(t, "P203", knownbug.ByChance(c.firstRefusal("trips:2", tripRow(2, 0))))
}
