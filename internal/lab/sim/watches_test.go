package sim

import (
	"cmp"
	"os"
	"sync/atomic"
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// withWatches plays a scenario in front of watchers, whose own connections have troubles too. They must all be current again in the end.
func withWatches(s Scenario, done func(*watchers)) Scenario {
	return Scenario{s.Name + ", with watches", s.Setup, func(w *World) {
		ws := w.watchKeys(6)
		ws.churn, ws.hangUps = virtual.Pick(w.Loop, 0, 0.02, 0.2), virtual.Pick(w.Loop, 0, 0.005, 0.1)
		ws.loss, ws.delay = virtual.Pick(w.Loop, 0, 0, 0.05), virtual.Pick(w.Loop, 0, 0, 100*ms, 2*second)
		s.Play(w)
		w.awaitCalm()
		w.awaitAttended(w.unhealthy)
		const leastLimit = 20 // The clients' misses go first, and may take all of that.
		w.quiet = w.quiet || w.setup.OriginLimit <= leastLimit
		ws.awaitCurrent()
		done(ws)
	}}
}

// hasNoViolation runs a scenario's seeds, or those that the flags ask for.
func hasNoViolation(t *testing.T, s Scenario, seeds uint64) {
	t.Helper()
	if *seedFlag != 0 {
		if violation := s.Run(*seedFlag, os.Stdout).Violation; violation != nil {
			t.Error(violation)
		}
		return
	}
	if testing.Short() || raceDetector {
		seeds = min(seeds, 10)
	}
	failures, _ := sweep(s, *firstFlag, cmp.Or(*seedsFlag, seeds), 10)
	for _, f := range failures {
		t.Errorf("%v\nreplay: go test ./internal/lab/sim -run '^%s$' -seed %d", f.Violation, t.Name(), f.seed)
	}
}

func TestWatchesKeepThePromises(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{Random, Random.WithTickets(), Lists} {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			var values, lapses, losses atomic.Int64
			// A watcher has the needless alarms that any session has, and other tests keep their budgets.
			s = withWatches(s, func(ws *watchers) {
				values.Add(int64(ws.values))
				lapses.Add(int64(ws.lapses))
				losses.Add(int64(ws.losses))
			}).tolerating(check.Unwatched)
			hasNoViolation(t, s, 200)
			t.Logf("%d values, %d lapses, %d losses", values.Load(), lapses.Load(), losses.Load())
			if *seedFlag == 0 && (values.Load() == 0 || lapses.Load() == 0) {
				t.Error("the scenario exercises too little")
			}
		})
	}
}

// undisturbed fails if any watcher lapses, or lacks a value, through something that should be no trouble.
func undisturbed(name string, setup func(*virtual.Loop) Setup, happen func(*World)) Scenario {
	return Scenario{name, setup, func(w *World) {
		w.pass(2 * second)
		ws := w.watchKeys(12)
		w.pass(2 * second)
		before := ws.lapses
		happen(w)
		if w.pass(6 * second); ws.lapses > before {
			w.checker.Failf(check.Recovery, "watchers were told %d times that they were not current", ws.lapses-before)
		}
		ws.awaitCurrent()
	}}
}

func TestWatchesStayCurrentWhileReadsCanBeAnswered(t *testing.T) {
	t.Parallel()
	scouting := func(l *virtual.Loop) Setup {
		setup := busy(pgmodel.Quorum)(l)
		setup.SteadyScouts, setup.Clients, setup.Writes = true, 1, 0.02
		return setup
	}
	for _, s := range []Scenario{
		undisturbed("a quorum", busy(pgmodel.Quorum), func(*World) {}),
		undisturbed("a lone primary", busy(pgmodel.Solo), func(*World) {}),
		undisturbed("a bulk write", busy(pgmodel.Quorum), func(w *World) { w.writeInBulk(w.store.Shards[0]) }),
		undisturbed("a stream that is always 1.5 s late", scouting, func(w *World) {
			w.delay("decoding", &w.store.Shards[0].StreamDelay, 1500*ms, 5*second)
		}),
	} {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			hasNoViolation(t, s, 10)
		})
	}
}

func TestOnlyAWatchedShardIsAskedForTheShortTick(t *testing.T) {
	t.Parallel()
	hasNoViolation(t, Scenario{"one watch and three shards", busy(pgmodel.Quorum, pgmodel.Quorum, pgmodel.Quorum), func(w *World) {
		shardsThatPay := func() int {
			w.pass(4 * second)
			watched := map[keyspace.Shard]bool{}
			w.network.watch = func(_, _ placement.NodeID, m protocol.Message) {
				if m.Poll != nil && m.Poll.Watched {
					watched[m.Shard] = true
				}
			}
			w.pass(second)
			return len(watched)
		}
		ws := w.watchKeys(1)
		during := shardsThatPay()
		ws.awaitCurrent()
		if after := shardsThatPay(); during != 1 || after != 0 {
			w.checker.Failf(check.Recovery, "%d shards had the short tick for one watch, and %d for none", during, after)
		}
	}}, 3)
}

// watchHistory has watchers through one kind of trouble.
func watchHistory(rule flaw.Flaw, name string, setup func(*virtual.Loop) Setup, trouble func(*World, *watchers)) history {
	return history{rule: rule, breaks: stale, Scenario: Scenario{name, setup, func(w *World) {
		ws := w.watchKeys(12)
		w.pass(second)
		trouble(w, ws)
		w.pass(5 * second)
		w.awaitCalm()
		ws.awaitCurrent()
	}}}
}

func cutOneOff(w *World, _ *watchers) { w.cutFromNodes(w.nodes[2], true, true, 4*second) }

// watchHistories are the ways in which a watch can be silently wrong.
var watchHistories = []history{
	watchHistory(flaw.WatchRound, "a node hears of no change, and goes on replying", busy(pgmodel.Quorum), cutOneOff),
	watchHistory(flaw.WatchUncovered, "a node's reads miss, and it goes on renewing the lease", busy(pgmodel.Quorum), cutOneOff),
	watchHistory(flaw.WatchSequence, "replies are lost, and calls are repeated", busy(pgmodel.Quorum), func(_ *World, ws *watchers) { ws.loss = 0.1 }),
	watchHistory(flaw.WatchLease, "replies are slow", busy(pgmodel.Quorum), func(_ *World, ws *watchers) { ws.delay = 3 * second }),
	watchHistory(flaw.WatchToken, "watches move to a node that is behind", busy(pgmodel.Quorum), func(w *World, ws *watchers) {
		ws.hangUps = 0.2
		w.badWeather(0.3, 4*second)
	}),
	watchHistory(flaw.WatchOvertaken, "the feed overtakes a miss's answer", evicting(pgmodel.Quorum), func(w *World, _ *watchers) { w.badWeather(0.1, 4*second) }),
}

func TestWatchHistories(t *testing.T) {
	t.Parallel()
	for _, h := range watchHistories {
		t.Run(h.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, h.Scenario, 20)
		})
	}
}
