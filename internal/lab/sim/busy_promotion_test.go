package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// A server that has just been promoted is busy, so its replica may show the new timeline before it does.
func TestAStreamOutlivesThePromotionOfASourceThatAnswersLate(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"a busy promotion", func(l *virtual.Loop) Setup {
		setup := busy(pgmodel.Quorum)(l)
		setup.Clients, setup.Nodes, setup.InterlockOff, setup.Unsealed = 1, 3, false, false
		return setup
	}, func(w *World) {
		shard := w.store.Shards[0]
		w.pass(3 * second)
		streamed, other := w.streamedReplica()
		before := slices.Clone(streamed.Streams())
		w.pauseMember(shard.Primary, 4*second)
		w.pass(second)
		for _, n := range w.nodes {
			w.slowQueries(n, streamed, 300*ms, 2*second)
		}
		w.pass(w.Between(0, 300*ms))
		if !shard.Promote(streamed, true) {
			return
		}
		shard.Repoint(other)
		w.pass(1500 * ms)
		if len(before) == 1 && !slices.Contains(streamed.Streams(), before[0]) {
			w.checker.Failf(check.Recovery, "the stream of the promoted replica was closed")
		}
		w.promoted(streamed, 2*second)
	}}, 20)
}
