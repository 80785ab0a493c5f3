package sim

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

func TestAWokenPrimarysKeyIsRefusedJustWhileEitherKeeperReachesIt(t *testing.T) {
	t.Parallel()
	setup := func(l *virtual.Loop) Setup {
		setup := watched(l)
		setup.NoScouts, setup.OriginLimit, setup.Nodes, setup.Shards = false, 1000, 3, []pgmodel.Kind{pgmodel.Async}
		return setup
	}
	keepsPromises(t, Scenario{"a woken primary stops", setup, func(w *World) {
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
		w.cutFromMembers([]*node{w.keeper(w.IntN(2))}, []*pgmodel.Member{old}, 8*second)
		old.Resume()
		w.pass(3 * second)

		reads := func(d time.Duration, served bool) {
			for end := w.Now() + d; w.Now() < end && w.checker.Violation == nil; w.pass(20 * ms) {
				q := &request{Read: check.Read{Key: written}, mode: cache.Bounded, wait: second}
				q.answered = func(answer cache.Answer) {
					if w.judge(q, answer); served == (answer.Status == cache.Refused) {
						w.checker.Failf(check.Recovery, "the key was served: %t %s", !served, answer.Reason)
					}
				}
				w.ask(virtual.Pick(w.Loop, w.holders(written)...), q)
			}
			w.pass(100 * ms)
		}
		reads(second, false)
		old.Crash()
		w.pass(600 * ms)
		reads(200*ms, true)
		w.pass(second)
		old.Start()
		w.promoted(heir, 0)
		w.rouseClients()
	}}, 20)
}
