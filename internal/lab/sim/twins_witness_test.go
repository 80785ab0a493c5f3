package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

func TestAScoutOnATwinVouchesForNoKeyThatTheOtherHasChanged(t *testing.T) {
	t.Parallel()
	setup := func(l *virtual.Loop) Setup {
		setup := idleQuorum(l)
		setup.InterlockOff, setup.NoScouts, setup.SteadyScouts = true, false, true
		return setup
	}
	keepsPromises(t, Scenario{"the replica follows the hidden one", setup, func(w *World) {
		shard, twin, successor, follower := w.firstShard()
		w.readAround(nil, cache.Bounded, 20*ms, 9*second, ignore)
		w.pass(3 * second)
		w.hide(successor, 6*second)
		w.failOverToTwins(100*ms, 5*second)
		shard.Repoint(follower)
		w.pass(second)
		w.write(w.store.Keys[0])
		for range 30 {
			twin.ForceRecord()
			w.pass(100 * ms)
		}
		w.pass(3 * second)
		w.crashMember(follower, 100*ms)
	}}, 20)
}
