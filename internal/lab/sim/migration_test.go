package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// migrate changes the catalog more often than the keepers probe, so that what they adopt is already out of date.
func (w *World) migrate(shard *pgmodel.Shard) {
	for range 60 {
		if w.Chance(0.2) {
			shard.Primary.AlterAsynchronously(w.Between(0, 100*ms))
		} else {
			w.rewriteTable(shard, false)
		}
		w.pass(w.Between(ms, 60*ms))
	}
}

func longMigration(kind pgmodel.Kind) Scenario {
	return Scenario{"long migration", reading(kind), func(w *World) {
		shard := w.store.Shards[0]
		w.pass(second)
		w.delay("showing", &shard.ShowDelay, virtual.Pick(w.Loop, 0, 30*ms, 300*ms), 5*second)
		for _, m := range shard.Members {
			if m != shard.Primary && w.Chance(0.5) {
				w.delay("replay", &m.ApplyDelay, w.Between(0, 200*ms), 5*second)
			}
		}
		if w.Chance(0.6) {
			w.cutFromNodes(w.keeper(w.IntN(2)), true, false, 5*second)
		}
		if w.migrate(shard); w.Chance(0.3) {
			w.crashMember(shard.Primary, 50*ms)
			w.pass(second)
			w.migrate(shard)
		}
	}}
}

func TestALongMigrationAmidOtherFaults(t *testing.T) {
	t.Parallel()
	for _, kind := range []pgmodel.Kind{pgmodel.Solo, pgmodel.Async, pgmodel.Quorum} {
		t.Run(string(kind), func(t *testing.T) {
			keepsPromises(t, longMigration(kind), 100)
		})
	}
}

func TestALongMigrationThatOnlyThePrimaryStreamsAmidOtherFaults(t *testing.T) {
	t.Parallel()
	for _, kind := range []pgmodel.Kind{pgmodel.Async, pgmodel.Quorum} {
		t.Run(string(kind), func(t *testing.T) {
			keepsPromises(t, Scenario{"borrowed facts", func(l *virtual.Loop) Setup {
				setup := reading(kind)(l)
				setup.Keys, setup.StoreBytes = 12, 1<<10 // so that one holder fills what the other still has
				setup.Strict = 0.1
				return setup
			}, func(w *World) {
				shard, over := w.store.Shards[0], false
				w.Until(20*ms, func() bool {
					for _, m := range shard.Members {
						for _, stream := range m.Streams() {
							if m != shard.Primary {
								stream.Break()
							}
						}
					}
					return over
				})
				w.pass(2 * second)
				// The replicas show one change before the primary, and the next one after it.
				for range 3 {
					w.delay("showing", &shard.ShowDelay, 900*ms, 400*ms)
					w.rewriteTable(shard, false)
					w.pass(w.Between(450*ms, 700*ms))
					w.delayReplicas(shard, w.Between(50*ms, 600*ms), 600*ms)
					w.rewriteTable(shard, false)
					w.pass(second)
				}
				w.delay("showing", &shard.ShowDelay, virtual.Pick(w.Loop, 0, 30*ms, 300*ms), 5*second)
				if w.migrate(shard); w.Chance(0.5) {
					w.crashMember(virtual.Pick(w.Loop, shard.Members...), w.Between(50*ms, 2*second))
					w.migrate(shard)
				}
				over = true
			}}, 50)
		})
	}
}
