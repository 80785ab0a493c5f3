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

func TestAPrimaryThatLeavesTheListWhileTheRecordIsDoubtedLeavesNoStaleRow(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"it is silent first", watched, func(w *World) {
		shard, old, heir, other := w.firstShard()
		w.pass(second)
		restore := w.snapshotEtcd(shard)
		w.separateMember(old, 15*second)
		w.separateMember(other, 15*second)
		w.promote(heir, 15*second)
		w.pass(3 * second)
		for _, n := range w.nodes {
			w.kill(n)
		}
		restored := restore()
		w.hide(heir, 10*second)
		w.restartNodes()
		w.pass(4 * second)
		if !restored || !w.withdraw(heir, 7*second, "not listed", removing(heir), adding(heir)) {
			w.checker.Failf(check.Recovery, "the history was not played")
		}
		w.pass(9 * second)
	}}, 20)
}
