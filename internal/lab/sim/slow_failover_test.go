package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// slowFailover reads the first shard's keys well after a failover that took seconds.
func slowFailover(otherDown bool) Scenario {
	return Scenario{"a slow failover", busy(pgmodel.Async, pgmodel.Solo), func(w *World) {
		shard := w.store.Shards[0]
		if otherDown {
			w.crashMember(w.store.Shards[1].Primary, 14*second)
		}
		w.pass(second)
		w.crashMember(shard.Primary, 6*second)
		w.failOver(shard, true, 4*second, second)
		w.pass(10 * second)
		for _, key := range w.store.Keys {
			w.readOnce(w.pickNode(key), key, cache.Bounded, func(_ *request, answer cache.Answer) {
				if w.store.Owner(key) == shard && answer.Status == cache.Refused {
					w.checker.Failf(check.Recovery, "the promoted shard is refused: %s", answer.Reason)
				}
			})
		}
		w.pass(2 * second)
	}}
}

func TestASlowFailoverEndsWhileAnotherShardIsDown(t *testing.T) {
	t.Parallel()
	keepsPromises(t, slowFailover(false), 10)
	expectBroken(t, "U601", slowFailover(true), symptom{check.Recovery, "while no node followed it"})
}

// failoverWithout has some of a quorum's keepers die just after its primary. Other nodes run throughout.
func failoverWithout(keepers int, noScouts bool) Scenario {
	return Scenario{"a failover without keepers", func(l *virtual.Loop) Setup {
		setup := writing(pgmodel.Quorum)(l)
		setup.Nodes, setup.NoScouts = 4, noScouts
		return setup
	}, func(w *World) {
		shard := w.store.Shards[0]
		w.readPastTheRecords()
		w.crashMember(shard.Primary, 6*second)
		w.pass(300 * ms)
		for _, n := range []*node{w.keeper(0), w.keeper(1)}[:keepers] {
			w.killNode(n, 6*second)
		}
		w.failOver(shard, true, 2*second, second)
		w.pass(8 * second)
		w.resumeSessions()
	}}
}

func TestAQuorumsFailoverGivesNoAlarmThoughBothKeepersDie(t *testing.T) {
	t.Parallel()
	keepsPromises(t, failoverWithout(1, false), 10)
	keepsPromises(t, failoverWithout(2, false), 10)
	t.Run("without scouts", func(t *testing.T) {
		keepsPromises(t, failoverWithout(1, true), 10)
		expectBroken(t, "U602", failoverWithout(2, true), falseLoss)
	})
}
