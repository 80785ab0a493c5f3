package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/clock"
)

func TestMissesGoOnWhileNoReplicaReceivesTheLog(t *testing.T) {
	t.Parallel()
	for _, kind := range []pgmodel.Kind{pgmodel.Quorum, pgmodel.Undeclared} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			setup := func(l *virtual.Loop) Setup {
				setup := evicting(kind)(l)
				setup.OriginLimit, setup.SteadyScouts, setup.NoScouts = 1000, true, false
				return setup
			}
			var reads, served int
			for seed := range uint64(20) {
				result := Scenario{Setup: setup, Play: func(w *World) {
					shard, primary, a, b := w.firstShard()
					w.pass(2 * second)
					w.separateMember(a, 8*second)
					w.separateMember(b, 8*second)
					w.pass(20 * ms)
					w.quiet = true
					if w.pass(3 * second); w.Chance(0.5) {
						primary.CancelWaits()
					}
					w.bypass(0) // Every read is to be a miss.
					w.readAround(nil, cache.Bounded, 100*ms, 3*second, func(_ *request, answer cache.Answer) {
						if reads++; answer.Status != cache.Refused {
							served++
						}
					})
					w.pass(3 * second)
					w.bypass()
					w.rouseClients()
					if w.pass(second); w.Chance(0.5) {
						w.crashMember(primary, 3*second)
						w.pass(1200 * ms)
						for _, m := range []*pgmodel.Member{a, b} {
							if shard.Promote(m, true) {
								w.promoted(m, 0)
								break
							}
						}
					}
					w.pass(3 * second)
				}}.Run(seed, nil)
				if result.Violation != nil {
					t.Errorf("seed %d: %v", seed, result.Violation)
				}
			}
			// The rest are of keys that waiting commits have changed.
			if served < reads*3/4 {
				t.Errorf("%d of %d reads were served", served, reads)
			}
		})
	}
}

// steadilyScouted has steady scouts, and an origin limit that is never in the way.
func steadilyScouted(kind pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := busy(kind)(l)
		setup.Keys, setup.Writes, setup.OriginLimit, setup.SteadyScouts = 48, 0.2, 1000, true
		return setup
	}
}

// endScouts breaks the connection of every keeper's scout.
func (w *World) endScouts() {
	for _, n := range w.nodes {
		for _, r := range n.process.runners {
			r.handle(func(now clock.Instant) { r.keeper.ScoutEnded(now, r.scout) })
		}
	}
}

func missesGoOnAfter(t *testing.T, kind pgmodel.Kind, fault func(*World)) {
	t.Helper()
	if err := missesAfter(t, kind, fault); err != nil {
		t.Error(err)
	}
}

// missesAfter plays a fault that lasts for 4 to 8 s more, and leaves the clients quiet. It complains unless most misses are served meanwhile.
// The primary may then die, so that a row which should not have been served is taken back.
func missesAfter(t *testing.T, kind pgmodel.Kind, fault func(*World)) error {
	t.Helper()
	var reads, served atomic.Int64
	keepsPromises(t, Scenario{t.Name(), steadilyScouted(kind), func(w *World) {
		shard, primary, _, _ := w.firstShard()
		w.pass(2 * second)
		if fault(w); w.Chance(0.5) {
			primary.CancelWaits()
		}
		w.bypass(0)
		w.readAround(nil, cache.Bounded, 60*ms, 3*second, func(_ *request, answer cache.Answer) {
			if reads.Add(1); answer.Status != cache.Refused {
				served.Add(1)
			}
		})
		w.pass(4 * second)
		w.bypass()
		w.rouseClients()
		if w.pass(3 * second); w.Chance(0.5) {
			w.crashMember(primary, 4*second)
			w.failOver(shard, true, 1200*ms, second)
		}
		w.pass(3 * second)
	}}, 8)
	// The rest are of keys that the last commits have changed.
	if served.Load() < reads.Load()*2/3 {
		return fmt.Errorf("%d of %d reads were served", served.Load(), reads.Load())
	}
	return nil
}

// loseAwaitedReplica has commits wait for the one that has no stream, and takes that away. The clients are left quiet.
func (w *World) loseAwaitedReplica(d time.Duration) {
	shard, _, lost, other := w.firstShard()
	if len(lost.Streams()) > 0 {
		lost = other
	}
	w.awaitOnly(lost)
	w.crashMember(lost, d)
	w.After(d+second, shard.NameMembers)
	w.pass(200 * ms)
	w.quiet = true
}

func TestMissesGoOnWhileACommitWaitsForLongerThanTheLogIsKept(t *testing.T) {
	t.Parallel()
	missesGoOnAfter(t, pgmodel.Quorum, func(w *World) {
		w.loseAwaitedReplica(29 * second)
		w.pass(24 * second)
	})
}

func TestMissesGoOnWithStreamsThatBeganAfterAWaitingCommit(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "R901", missesAfter(t, pgmodel.Quorum, func(w *World) {
		shard := w.store.Shards[0]
		w.loseAwaitedReplica(14 * second)
		w.pass(2 * second)
		w.breakStreams(shard.Primary)
		w.pass(3 * second)
		w.breakStreams(shard.Members[1:]...)
		w.pass(3 * second)
	}))
}

func TestMissesGoOnAfterAKeeperThatSawLessOfTheReplicasRestartsItsScout(t *testing.T) {
	t.Parallel()
	missesGoOnAfter(t, pgmodel.Undeclared, func(w *World) {
		shard, primary, a, b := w.firstShard()
		w.cutFromMembers([]*node{w.keeper(1)}, shard.Members[1:], second)
		w.pass(50 * ms)
		w.quiet = true
		primary.Write(w.store.Keys[:1], func(pgmodel.Receipt) {})
		w.pass(300 * ms)
		w.crashMember(a, 24*second)
		w.crashMember(b, 24*second)
		primary.Write(w.store.Keys[1:2], func(pgmodel.Receipt) {})
		w.pass(14 * second)
		w.endScouts()
		w.pass(2 * second)
	})
}

func TestScoutsThatHaveWorkedForLongAreReplacedAtOnce(t *testing.T) {
	t.Parallel()
	missesGoOnAfter(t, pgmodel.Undeclared, func(w *World) {
		_, _, a, b := w.firstShard()
		const ends, gap = 6, 6 * second // A sixth pause in a row would outlast the reads.
		w.separateMember(a, ends*gap+9*second)
		w.separateMember(b, ends*gap+9*second)
		w.pass(20 * ms)
		w.quiet = true
		for range ends {
			w.pass(gap)
			w.endScouts()
		}
		w.pass(second)
	})
}

func TestMissesGoOnWhenAKeeperThatLostItsStreamTakesTheShares(t *testing.T) {
	t.Parallel()
	missesGoOnAfter(t, pgmodel.Undeclared, func(w *World) {
		_, primary, a, b := w.firstShard()
		w.quiet = true
		w.pass(300 * ms)
		w.crashMember(a, 10*second)
		w.crashMember(b, 10*second)
		primary.Write(w.store.Keys[:1], func(pgmodel.Receipt) {})
		w.pass(1500 * ms)
		primary.Locks.ReleaseAll()
		w.cutFromMembers([]*node{w.keeper(1)}, []*pgmodel.Member{primary}, 600*ms)
		w.pass(1500 * ms)
	})
}
