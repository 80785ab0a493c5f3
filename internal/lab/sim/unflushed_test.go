package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

// alterAsynchronously changes the catalog again and again. The primary shows each change well before it flushes it.
// A durable commit follows, unless the primary has crashed.
func (w *World) alterAsynchronously(shard *pgmodel.Shard, crashes float64) {
	for range 6 {
		shard.Primary.AlterAsynchronously(w.Between(0, 600*ms))
		if w.pass(w.Between(50*ms, 400*ms)); w.Chance(crashes) {
			w.crashMember(shard.Primary, 50*ms)
			w.pass(second)
		}
		shard.Primary.Write(w.store.Keys[:1], func(pgmodel.Receipt) {})
		w.pass(w.Between(100*ms, 500*ms))
	}
}

func TestACatalogChangeShowsBeforeItIsFlushed(t *testing.T) {
	t.Parallel()
	for _, kind := range []pgmodel.Kind{pgmodel.Solo, pgmodel.Async, pgmodel.Quorum} {
		t.Run(string(kind), func(t *testing.T) {
			keepsPromises(t, Scenario{"asynchronous DDL", reading(kind), func(w *World) {
				w.pass(second)
				if w.Chance(0.7) {
					w.pauseNode(w.keeper(w.IntN(2)), w.Between(0, 3*second))
				}
				w.alterAsynchronously(w.store.Shards[0], 0)
			}}, 100)
		})
	}
}

func TestACrashTakesBackACatalogChangeThatHasShown(t *testing.T) {
	t.Parallel()
	for _, kind := range []pgmodel.Kind{pgmodel.Solo, pgmodel.Async, pgmodel.Quorum} {
		t.Run(string(kind), func(t *testing.T) {
			keepsPromises(t, Scenario{"lost DDL", reading(kind), func(w *World) {
				w.pass(second)
				w.alterAsynchronously(w.store.Shards[0], 0.4)
			}}, 100)
		})
	}
}

// These once served a fill of a commit that a crash discarded.
func TestSeedsOfAnUnflushedFill(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{17704912, 17877310} {
		if result := runSeed(longMigration(pgmodel.Quorum), seed); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}
