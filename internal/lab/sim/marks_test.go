package sim

import (
	"testing"
	"time"
)

// markAfterTwoFailovers marks out the named primary, rightly: a new server has been promoted in its place, and is listed
// after a while. The primary from before them both still runs.
func markAfterTwoFailovers(listedAfter time.Duration) Scenario {
	return Scenario{"two failovers and a mark", watched, func(w *World) {
		shard, primary, successor, _ := w.firstShard()
		w.pass(second)
		w.separateMember(primary, 9*second)
		w.promote(successor, 9*second)
		w.pass(second)
		next := w.addReplica(shard, listedAfter)
		w.promote(next, 8*second)
		w.pass(w.Between(100*ms, second))
		w.markOut(successor, 5*second)
	}}
}

func TestAMarkBringsNoDeposedPrimaryBackWhileAPromotionAwaitsItsNaming(t *testing.T) {
	t.Parallel()
	keepsPromises(t, markAfterTwoFailovers(0), 30)
}

func TestAMarkBringsNoDeposedPrimaryBackBesideAnUnlistedPromotion(t *testing.T) {
	t.Parallel()
	keepsPromises(t, markAfterTwoFailovers(6*second), 30)
}
