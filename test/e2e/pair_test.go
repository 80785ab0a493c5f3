package e2e

import (
	"errors"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// loseOnlyReplica leaves a commit of trip 1 waiting for it.
func loseOnlyReplica(t *testing.T, nodes int, store pgtest.Options) *tier {
	c := prepare(t, layout{store: store})
	s := c.sealed(nodes)
	c.warm("trips:1")
	s.Members[1].Kill()
	pgtest.Connect(t, s.Primary().DSN).PgConn().Exec(t.Context(), "UPDATE trips SET rev = 1 WHERE id = 1")
	s.await(s.Primary(), "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')")
	return c
}

func TestMissesGoOnWhileTheOnlySynchronousReplicaIsDown(t *testing.T) {
	variants(t, map[string]int{"one node": 1, "three nodes": 3}, func(t *testing.T, nodes int) {
		c := loseOnlyReplica(t, nodes, pgtest.Options{Replicas: 1})
		c.follows("trips:2", tripRow(2, 0))
		if row, err := c.client.GetStrict(t.Context(), "trips:1"); !errors.Is(err, freshet.ErrRefused) && string(row) != tripRow(1, 0) {
			t.Errorf("the row of the waiting commit is %s (%v)", row, err)
		}
	})
}

func TestMissesGoOnAfterTheConnectionsToAPrimaryWithoutItsReplicaBreak(t *testing.T) {
	t.Parallel()
	c := loseOnlyReplica(t, 1, pgtest.Options{Replicas: 1})
	s := c.shards[0]
	c.follows("trips:2", tripRow(2, 0))
	s.exec("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name ~ '^freshet:.*:(probe|scout)$'")
	s.exec("SELECT pg_sleep(3)") // The proofs from before must have run out.
	knownbug.Expect(t, "R902", c.firstRefusal("trips:3", tripRow(3, 0)))
}

func TestWithoutScoutsReadsGoOnWhileTheOnlySynchronousReplicaIsDown(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "P203", knownbug.Provoke(t, func(t *testing.T) error {
		c := loseOnlyReplica(t, 3, pgtest.Options{Replicas: 1, NoScouts: true})
		return c.firstRefusal("trips:2", tripRow(2, 0))
	}))
}

func TestMissesGoOnAtOnceWhenTheOnlyReplicaIsLostWithNoCommitWaiting(t *testing.T) {
	t.Parallel()
	undisturbed(t, func(t *testing.T, neverRefuses refusalCheck) {
		c := prepare(t, layout{store: pgtest.Options{Replicas: 1}})
		s := c.sealed(3)
		c.warm("trips:1")
		s.Members[1].Kill()
		s.exec("BEGIN; UPDATE trips SET rev = 1 WHERE id = 3; ROLLBACK")
		s.exec("SELECT pg_sleep(3)") // The proofs from before the loss must have run out.
		c.follows("trips:1", tripRow(1, 0))
		neverRefuses(c, "trips:2", tripRow(2, 0))
	})
}

func TestAReaderOfAnUntouchedRowLosesNothingWithLogThatNoReplicaHad(t *testing.T) {
	t.Parallel()
	c := loseOnlyReplica(t, 3, pgtest.Options{Replicas: 1})
	s, session := c.shards[0], c.client.NewSession()
	s.exec("SELECT pg_sleep(3)") // The proofs from before the loss must have run out.
	var lost error
	read := func() error {
		row, err := session.Get(t.Context(), "trips:2")
		if errors.Is(err, freshet.ErrWriteLost) {
			lost = err
		}
		return complain(err == nil && string(row) == tripRow(2, 0), "got %s (%v)", row, err)
	}
	eventually(t, read)
	s.Members[0].Kill()
	check(t, s.Members[1].Start(t.Context()))
	pgtest.Exec(t, s.Members[1], "SELECT pg_promote()")
	s.set(s.Members[1], "synchronous_standby_names", "")
	c.follows("trips:3", tripRow(3, 0))
	eventually(t, read)
	check(t, lost)
}

func TestARefusalSaysThatNoReplicaReceivesTheLog(t *testing.T) {
	t.Parallel()
	c := loseOnlyReplica(t, 1, pgtest.Options{Replicas: 1, NoScouts: true})
	s := c.shards[0]
	c.withholds("trips:2", "repair a replica, or empty synchronous_standby_names")
	s.set(s.Primary(), "synchronous_standby_names", "")
	c.follows("trips:2", tripRow(2, 0))
}
