package e2e

import (
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// A stopped checkpointer reads no settings, just like one that is busy with a fast checkpoint.
func TestAQuorumIsNotBelievedBeforeCommitsWaitForIt(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{nodes: 2, store: async.store, acks: "quorum"})
	s := c.shards[0]
	primary := s.Primary()
	c.warm("trips:1")
	checkpointer := pgtest.Value[int](t, primary, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
	check(t, syscall.Kill(checkpointer, syscall.SIGSTOP))
	defer func() { check(t, syscall.Kill(checkpointer, syscall.SIGCONT)) }()
	s.set(primary, "synchronous_standby_names", "ANY 1 (s0m0, s0m1, s0m2)")
	c.awaitProbed(primary)

	for _, m := range s.Replicas() {
		receiver := pgtest.Value[int](t, m, "SELECT pid FROM pg_stat_wal_receiver")
		check(t, syscall.Kill(receiver, syscall.SIGSTOP))
		defer func() { check(t, syscall.Kill(receiver, syscall.SIGCONT)) }()
	}
	s.setRev(1, 1) // It is acknowledged, although no replica has it.
	c.neverStale("trips:1", tripRow(1, 1))
	c.prints("run CHECKPOINT", c.nodes[0], "status")
}
