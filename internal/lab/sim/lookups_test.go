package sim

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
)

// migrating has lists edited between changes of the catalog that come faster than probes.
var migrating = Scenario{"migration", writing(everyKind...), func(w *World) {
	shard := w.store.Shards[0]
	w.disturb(shard)
	w.delay("showing", &shard.ShowDelay, virtual.Pick(w.Loop, 0, 30*ms), 5*second)
	w.delayReplicas(shard, virtual.Pick(w.Loop, 0, 100*ms), 5*second)
	for range 40 {
		if w.Chance(0.7) {
			w.attachPartition(shard)
		} else {
			w.rewriteTable(shard, false)
		}
		w.pass(w.Between(ms, virtual.Pick(w.Loop, 60*ms, 300*ms)))
	}
}}

// pollLookups reads look-ups plainly, and far more often than clients do.
func (w *World) pollLookups(d time.Duration) {
	w.poll(d, func(key *pgmodel.Key) bool { return key.Query != nil })
}

func (w *World) poll(d time.Duration, wanted func(*pgmodel.Key) bool) {
	until := w.Now() + d
	w.Until(ms, func() bool {
		if key := virtual.Pick(w.Loop, w.store.Keys...); wanted(key) {
			w.readOnce(w.pickNode(key), key, cache.Bounded, func(*request, cache.Answer) {})
		}
		return w.Now() >= until
	})
}

// listHistories are those that random faults seldom bring about.
var listHistories = []history{
	{rule: flaw.EditBetween, Scenario: Scenario{"a primary shows a fill some of the commits that the feed has yet to bring", writing(pgmodel.Solo), func(w *World) {
		shard := w.store.Shards[0]
		w.delay("showing", &shard.ShowDelay, 200*ms, 3*second)
		w.delay("decoding", &shard.StreamDelay, 200*ms, 3*second)
		w.pollLookups(3 * second)
		w.pass(3 * second)
	}}.WithLookups()},
	{rule: flaw.EditInDoubt, Scenario: Scenario{"an edit follows a commit that the stream lacks", reading(pgmodel.Quorum), func(w *World) {
		shard := w.store.Shards[0]
		w.pollLookups(4 * second)
		for range 4 {
			open := shard.Primary.Begin()
			w.rewriteTable(shard, false)
			if w.pass(500 * ms); open != nil {
				w.Until(ms, func() bool {
					return open.Commit(w.store.Keys, func(pgmodel.Receipt) { w.write(virtual.Pick(w.Loop, w.store.Keys...)) })
				})
			}
			w.pass(500 * ms)
		}
	}}.WithLookups()},
}

func TestHistoriesOfLists(t *testing.T) {
	t.Parallel()
	for _, h := range listHistories {
		t.Run(h.Name, func(t *testing.T) { keepsPromises(t, h.Scenario, 20) })
	}
}

func TestRandomFaultsOfLists(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Lists, 150)
}

func TestRandomFaultsWithLookups(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		Scenario
		seeds uint64
	}{
		{Random, 200}, {scouting, 80}, {Promotions, 40}, {Overload, 10}, {Endurance, 4}, {dropping, 20}, {changingCopies, 20},
		{disturbedUndoing, 20}, {disturbedRestore, 20}, {movingAddresses, 20}, {migrating, 20},
		{Scenario{"rollback", unseenRollback.Setup, unseenRollback.Play}, 20},
	} {
		t.Run(c.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, c.WithLookups(), c.seeds)
		})
	}
}
