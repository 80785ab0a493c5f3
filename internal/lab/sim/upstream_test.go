package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// A replica's answer does not say whom it follows. In these histories that matters.

func TestAnUnlistedStandbyDoesNotVouchForATwinsFollower(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"the primary has one connection", watched, func(w *World) {
		shard, old, _, heir := w.firstShard()
		w.pass(second)
		w.quiet = true
		w.pass(200 * ms)
		w.restartAsStandby(old, virtual.Pick(w.Loop, 200*ms, 600*ms))
		w.promote(heir, 5*second)
		w.addReplica(shard, 5*second)
		w.rouseClients()
		w.pass(150 * ms)
		if w.Chance(0.5) {
			w.hide(old, 5*second)
		}
		if w.Chance(0.5) {
			w.killNodes(10 * ms)
		}
		w.pass(second)
		for range 300 {
			old.WriteElsewhere()
			w.pass(5 * ms)
		}
	}}, 30)
}

func TestReplicasWithoutNamesDoNotStopAShardBesideADeadPrimary(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"nameless", writing(pgmodel.Async, pgmodel.Wildcard), func(w *World) {
		for _, m := range w.store.Shards[0].Members {
			m.Nameless = true
		}
		w.pass(second)
		defer w.losePrimary()()
		w.pass(3 * second)
		w.awaitCalm()
		w.await(recoveryTime, w.unhealthy)
		w.resumes(recoveryTime)
	}}, 20)
}

func TestANamedMemberThatFollowsAHiddenPrimaryDoesNotElectItsTwin(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"a failover is undone beside a twin", watched, func(w *World) {
		shard, _, heir, third := w.firstShard()
		w.quiet = true
		w.pass(second)
		w.failOverToTwins(200*ms, 7*second)
		shard.Repoint(third)
		w.rouseClients()
		w.pass(1500 * ms)
		w.quiet = true
		w.pass(200 * ms)
		w.hide(heir, 4*second)
		// The keepers hear of this promotion, and can name it only once it has been undone.
		w.stopEtcd(400 * ms)
		w.promoteBeside(third, 300*ms)
		w.pass(250 * ms)
		w.hide(third, 300*ms)
		w.pass(300 * ms)
		w.rouseClients()
	}}, 20)
}

func TestARestoredRecordDoesNotPassOverThePrimaryThatAllFollow(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"it had lost once", watched, func(w *World) {
		shard, old, heir, _ := w.firstShard()
		w.pass(second)
		w.quiet = true
		w.pass(200 * ms)
		w.promote(heir, 0)
		w.rouseClients()
		w.pass(2 * second)
		record := w.entries[0].record
		rival := record.History
		rival.Forks = slices.Clone(rival.Forks)
		rival.Forks[0].LSN += 64 // the old primary's own second promotion
		w.killNodes(second)
		w.pass(800 * ms)
		w.doubt(shard, record.Name(old.Name, rival))
	}}, 10)
}

func TestARestoredRecordDoesNotHoldAPromotionWhoseTwinItPassedOver(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"another replica was promoted there in vain", watched, func(w *World) {
		shard, _, heir, vain := w.firstShard()
		w.pass(second)
		w.quiet = true
		w.pass(200 * ms)
		w.killNodes(second)
		w.promote(heir, 0)
		w.pass(100 * ms)
		heir.Probe(new(pgmodel.Connection), origin.Question{}, func(sample origin.Sample, _ error) {
			w.doubt(shard, w.entries[0].record.PassOver(protocol.Primary{Server: vain.Name, History: sample.History}))
		})
		w.pass(second)
		w.rouseClients()
	}}, 10)
}
