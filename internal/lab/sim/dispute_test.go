package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

func TestAWokenPrimaryStopsTheKeyOfItsLostWriteAndNoOther(t *testing.T) {
	t.Parallel()
	setup := func(l *virtual.Loop) Setup {
		setup := watched(l)
		setup.NoScouts, setup.OriginLimit = false, 1000
		return setup
	}
	keepsPromises(t, Scenario{"a primary wakes with a lost write", setup, func(w *World) {
		shard, old, heir, other := w.firstShard()
		w.pass(second)
		w.quiet = true
		w.pass(second)
		w.separateMember(heir, second)
		w.separateMember(other, second)
		written := w.store.Keys[0]
		w.write(written)
		w.pass(500 * ms)
		old.Pause()
		shard.Promote(heir, false)
		shard.Repoint(other)
		w.pass(4 * second)
		old.Resume()
		w.pass(3 * second)

		served := map[bool]int{}
		for _, key := range w.store.Keys {
			for _, mode := range []cache.Mode{cache.Bounded, cache.Strict} {
				w.readOnce(w.pickNode(key), key, mode, func(_ *request, answer cache.Answer) {
					if answer.Status == cache.Found || answer.Status == cache.Absent {
						served[key == written]++
					}
				})
			}
		}
		if w.pass(2 * second); served[true] > 0 || served[false] < len(w.store.Keys) {
			w.checker.Failf(check.Recovery, "%d reads of the written key were served, and %d of others", served[true], served[false])
		}
		w.promoted(heir, 0)
		w.rouseClients()
	}}, 40)
}
