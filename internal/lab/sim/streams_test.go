package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// These histories are about a shard's two streams, one from a replica and one from the primary.

func twoStreams(kind pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := busy(kind)(l)
		setup.Registered, setup.Strict, setup.Writes, setup.OriginLimit = true, 0, 0.3, 1000
		return setup
	}
}

// keepsEntries fails a run in which a node loses entries while something happens.
func (w *World) keepsEntries(happen func()) {
	losses := func() (sum uint64) {
		for _, n := range w.nodes {
			sum += n.process.cache.Status(n.process.now())[0].Drops
		}
		return sum
	}
	before := losses()
	if happen(); losses() != before {
		w.checker.Failf(check.Recovery, "entries were lost %d times", losses()-before)
	}
}

func TestLateReplayDoesNotDelayStrictReads(t *testing.T) {
	t.Parallel()
	for _, kind := range []pgmodel.Kind{pgmodel.Quorum, pgmodel.Async} {
		for _, late := range []time.Duration{60 * ms, 400 * ms, 1250 * ms, 4 * second} {
			t.Run(fmt.Sprint(kind, " ", late), func(t *testing.T) {
				t.Parallel()
				keepsPromises(t, Scenario{"late replay", twoStreams(kind), func(w *World) {
					w.network.latency = ms / 10
					w.pass(2 * second)
					w.keepsEntries(func() {
						w.delayReplicas(w.store.Shards[0], late, 6*second)
						w.quiet = true // the clients' fills may stall, so the writes come from here
						until := w.Now() + 6*second
						w.Until(20*ms, func() bool {
							w.store.Shards[0].Primary.Write([]*pgmodel.Key{virtual.Pick(w.Loop, w.store.Keys...)}, func(pgmodel.Receipt) {})
							return w.Now() >= until
						})
						w.pass(100 * ms)
						reads, slow := 0, 0
						w.readAround(nil, cache.Strict, 15*ms, 5*second, func(q *request, _ cache.Answer) {
							if reads++; w.Now()-q.Began > 20*ms {
								slow++
							}
						})
						// The model's members stall in one query of 300, for up to 40 ms, and a read takes several.
						if w.pass(6 * second); slow > reads/20 {
							w.checker.Failf(check.Recovery, "%d of %d reads took over 20 ms", slow, reads)
						}
					})
				}}, 10)
			})
		}
	}
}

func TestThePrimarysKeeperTakesTheWholeLimitWhileReplayIsLate(t *testing.T) {
	t.Parallel()
	const limit = 200
	keepsPromises(t, Scenario{"overload in late replay", bypassed(limit), func(w *World) {
		w.pass(2 * second)
		w.bypass(0)
		w.delayReplicas(w.store.Shards[0], 4*second, 7*second)
		w.readAround(nil, cache.Bounded, second/(3*limit), 6*second, ignore)
		w.pass(3 * second)
		before := w.granted()
		w.pass(2 * second)
		if used := float64(w.granted()-before) / 2 / limit; used < 0.9 {
			w.checker.Failf(check.Recovery, "only %.3f of the limit was used", used)
		}
		w.bypass()
	}}, 10)
}

func TestOneFailoverAfterAnotherLosesNoEntry(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"three failovers", twoStreams(pgmodel.Quorum), func(w *World) {
		shard := w.store.Shards[0]
		w.pass(2 * second)
		w.keepsEntries(func() {
			for range 3 {
				w.crashMember(shard.Primary, second)
				if w.Chance(0.5) {
					shard.AcceptAnyStandby()
				}
				w.failOver(shard, true, 200*ms, 500*ms)
				w.pass(2500 * ms)
				shard.NameMembers()
				w.pass(6 * second)
			}
		})
	}}, 40)
}

func TestRestartsBesideAnOpenTransactionLoseNoEntry(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"replicas restart in turn", twoStreams(pgmodel.Quorum), func(w *World) {
		shard, primary, a, b := w.firstShard()
		w.pass(2 * second)
		open := primary.Begin()
		for ; open == nil; open = primary.Begin() {
			w.pass(ms) // a commit was under way
		}
		w.keepsEntries(func() {
			for _, m := range []*pgmodel.Member{a, b} {
				w.crashMember(m, 300*ms)
				w.pass(3 * second)
			}
			if slots := len(shard.Primary.Streams()); slots != 2 {
				w.checker.Failf(check.Recovery, "the primary has %d streams", slots)
			}
			w.Until(10*ms, func() bool { return open.Commit(w.store.Keys[:1], func(pgmodel.Receipt) {}) })
			w.pass(4 * second)
		})
		if len(a.Streams())+len(b.Streams()) != 1 {
			w.checker.Failf(check.Recovery, "no keeper has gone back to a replica")
		}
	}}, 20)
}

func TestAListThatBecomesAWildcardMakesNoStreamAStandby(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"the list becomes *", twoStreams(pgmodel.Quorum), func(w *World) {
		shard, primary, _, _ := w.firstShard()
		w.pass(second)
		w.separateMember(primary, 2*second)
		w.pass(w.Between(0, 50*ms))
		shard.AcceptAnyStandby()
		w.pass(3 * second)
	}}, 40)
}

func TestACopiedSlotHasNotWaitedForOldWriters(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"a copy beside a writer from before the publication", twoStreams(pgmodel.Quorum), func(w *World) {
		shard, primary, a, b := w.firstShard()
		w.pass(second)
		w.straddle(shard, 5*second)
		w.pass(1500 * ms)
		w.breakStreams(a, b)
		w.pass(second)
		if streams := primary.Streams(); len(streams) == 2 {
			streams[0].Break() // which leaves the copy
		}
	}}, 40)
}
