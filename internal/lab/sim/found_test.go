package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// Long sweeps found these histories. They are scripted, because a seed names another run once the model or the tier changes.

// missing is a setup in which nothing is written, and most reads are fills.
func missing(kind pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := busy(kind)(l)
		setup.Keys, setup.StoreBytes, setup.OriginLimit, setup.Writes, setup.Strict = 40, 1<<10, 1000, 0, 0
		return setup
	}
}

func TestAFillFromAReplicaOfAnUnseenPromotionIsNotLost(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"a replica follows between two probes", missing(pgmodel.Async), func(w *World) {
		shard, _, successor, follower := w.firstShard()
		w.pass(second)
		w.hide(successor, 500*ms)
		w.pass(200 * ms)
		w.promote(successor, second)
		shard.Repoint(follower)
		if w.pass(2 * second); w.counts.Lost > 0 {
			w.checker.Failf(check.ReadYourWrites, "a session was told of a loss, though nothing was written")
		}
		w.setup.Writes = 0.2
		w.pass(second)
	}}, 30)
}
