package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

// acknowledgedAlone has a quorum's primary lose its replicas, go on with an empty list of standbys, and then freeze.
func acknowledgedAlone(meanwhile func(*World)) Scenario {
	return Scenario{"a write is acknowledged alone", fourHolders(pgmodel.Quorum), func(w *World) {
		shard, primary, _, _ := w.firstShard()
		key := w.store.Keys[slices.IndexFunc(w.store.Keys, primary.Has)]
		readEverywhere := func() {
			for _, n := range w.nodes {
				w.readOnce(n, key, cache.Bounded, func(*request, cache.Answer) {})
			}
			w.pass(second)
		}
		w.pass(3 * second)
		readEverywhere()

		meanwhile(w)
		primary.Stall()
		w.last(6*second, primary.Unstall, "the primary's log stalls")
		shard.Await()
		shard.Kind = pgmodel.Async
		w.write(key)
		w.pass(300 * ms)
		shard.Kind = pgmodel.Quorum
		shard.NameMembers()
		w.pass(300 * ms)
		w.pauseMember(primary, 5*second)
		w.pass(3 * second)
		readEverywhere()
	}}
}

func TestReplicasDoNotWitnessOnceBothKeepersHaveSeenAnEmptyList(t *testing.T) {
	t.Parallel()
	keepsPromises(t, acknowledgedAlone(func(*World) {}), 10)
}

func TestReplicasDoNotWitnessOnceOneKeeperHasSeenAnEmptyList(t *testing.T) {
	t.Parallel()
	pauseKeeper := func(w *World) { w.pauseNode(w.keeper(0), 700*ms) }
	keepsPromises(t, acknowledgedAlone(pauseKeeper), 10)
}
