package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

func TestRandomPromotions(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Promotions, 600, openSeed{"accused-replica", 598, accusesAReplicaForGood})
}

// The keepers always have more wants than permits, so any overlap of their rights shows at the members.
func TestRandomPromotionsInAStampede(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"stampede", func(l *virtual.Loop) Setup {
		setup := busy(virtual.Pick(l, pgmodel.Async, pgmodel.Undeclared))(l)
		setup.Nodes, setup.Keys, setup.OriginLimit, setup.Clients, setup.Think = 2+l.IntN(2), 100, 60, 2, 50*ms
		return setup
	}, func(w *World) {
		w.obedient = w.Chance(0.7)
		w.stampede(w.store.Shards[0], 8*second)
		kinds := slices.Concat(w.some(interlockFaults, 2, 5), w.some(nodeFaults, 0, 2), w.some(networkFaults[:7], 2, 4))
		kinds = append(kinds, func(w *World, t target) { w.failOver(t.shard, false, 0, t.d) })
		w.playFaults(kinds, virtual.Pick(w.Loop, 500*ms, 2*second), 7*second)
	}}, 100)
}

func TestRandomPromotionsBehindOneAddress(t *testing.T) {
	t.Parallel()
	keepsPromises(t, behindOneAddress(), 100)
}

func behindOneAddress() Scenario {
	return Scenario{"one address", func(l *virtual.Loop) Setup {
		setup := randomSetup(l)
		setup.Endpoint, setup.Shards = true, []pgmodel.Kind{pgmodel.Async}
		return setup
	}, func(w *World) {
		w.obedient = w.Chance(0.5)
		kinds := slices.Concat(w.some(nodeFaults, 1, 3), networkFaults[:2], []faultKind{
			func(w *World, t target) { w.failOver(t.shard, false, 0, t.d) },
			func(w *World, t target) { w.restartAsStandby(t.shard.Primary, t.d/4) },
			func(w *World, t target) { w.restoreEtcd(t.shard, second+t.d, w.Chance(0.5)) },
			func(w *World, t target) { w.order(t.shard.Primary) },
			func(w *World, t target) { w.promoteBeside(t.member, t.d) },
		})
		w.playFaults(kinds, virtual.Pick(w.Loop, 500*ms, 2*second), 6*second)
	}}
}
