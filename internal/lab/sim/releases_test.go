package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

func TestABucketReturnsToAShardThatOnceLostItsRelease(t *testing.T) {
	t.Parallel()
	expectBroken(t, "lost-release", Scenario{"it is repeated at a lower epoch", busy(pgmodel.Async, pgmodel.Async), func(w *World) {
		other, shard := w.store.Shards[0], w.store.Shards[1]
		w.pass(second)
		w.separateMember(shard.Primary, 3*second)
		w.store.Move(0, shard, func() {})
		w.store.Move(2, shard, func() {})
		w.pass(w.Between(second, second+5*ms))
		w.store.Move(3, other, func() { w.After(second, func() { w.store.Move(3, shard, func() {}) }) })
		w.pass(w.Between(300*ms, 400*ms))
		shard.Promote(shard.Members[1], false)
		w.promoted(shard.Primary, 0)
		w.pass(4 * second)
	}}, symptom{check.Recovery, "have been released since this shard's claim"})
}
