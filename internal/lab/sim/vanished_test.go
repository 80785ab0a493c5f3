package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
)

func TestAPrimaryThatLeavesTheListWhileEtcdIsRestoredLeavesNoStaleRow(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"no node runs", watched, func(w *World) {
		shard, old, heir, other := w.firstShard()
		w.pass(second)
		restore := w.snapshotEtcd(shard)
		w.separateMember(old, 12*second)
		w.separateMember(other, 12*second)
		w.promote(heir, 12*second)
		w.pass(3 * second)
		for _, n := range w.nodes {
			w.kill(n)
		}
		if !restore() || !w.withdraw(heir, 7*second, "not listed", removing(heir), adding(heir)) {
			w.checker.Failf(check.Recovery, "the history was not played")
		}
		w.restartNodes()
		w.pass(10 * second)
	}}, 20)
}
