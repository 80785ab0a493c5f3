package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// lapses are ordinary faults, which a node cannot at first tell from a rollback.
var lapses = map[string]func(*World){
	"both keepers are killed": func(w *World) {
		for _, n := range []*node{w.keeper(0), w.keeper(1)} {
			w.killNode(n, 9*second)
		}
	},
	"a keeper is killed": func(w *World) { w.killNode(w.keeper(w.IntN(2)), 9*second) },
	"both keepers lose the store": func(w *World) {
		w.cutFromMembers([]*node{w.keeper(0), w.keeper(1)}, w.store.Shards[0].Members, 5*second)
	},
	"all nodes lose the store": func(w *World) {
		w.breakStreams(w.store.Shards[0].Members...)
		w.cutFromMembers(w.nodes, w.store.Shards[0].Members, 4*second)
	},
	"both keepers are left with a deposed primary": func(w *World) {
		if w.store.Shards[0].Kind == pgmodel.Quorum {
			w.deposeOutOfSight()
		}
	},
	"a node joins": func(w *World) { w.addNode() },
}

func (w *World) deposeOutOfSight() {
	shard := w.store.Shards[0]
	w.cutFromMembers([]*node{w.keeper(0), w.keeper(1)}, shard.Members[1:], 4*second)
	w.failOver(shard, true, w.Between(0, second), 4*second)
}

func (n *node) explain(key *pgmodel.Key) cache.Explanation {
	return n.process.cache.Explain(n.process.now(), key.Name)
}

// outlives plays a fault as soon as all nodes are fresh and hold a row. Those that survive must keep it.
func outlives(fault func(*World)) func(*World) {
	return func(w *World) {
		shard := w.store.Shards[0]
		key := w.store.Keys[1+slices.IndexFunc(w.store.Keys[1:], shard.Primary.Has)]
		until, cached := w.Now()+10*second, w.Chance(0.3)
		w.Until(virtual.Pick(w.Loop, 30*ms, 300*ms, 3*second), func() bool {
			if shard.Primary.WriteElsewhere(); cached {
				w.write(w.store.Keys[0])
			}
			return w.Now() >= until
		})
		for slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.process.cache.Serving(n.process.now()) }) && w.Now() < until {
			w.Run(ms)
		}
		for slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.explain(key).Served }) && w.Now() < until {
			for _, n := range w.nodes {
				q := &request{Read: check.Read{Key: key}, mode: cache.Bounded}
				q.answered = func(answer cache.Answer) { w.judge(q, answer) }
				w.ask(n, q)
			}
			w.Run(10 * ms)
		}
		holders := slices.Clone(w.nodes)
		fault(w)
		w.pass(8 * second)
		w.write(w.store.Keys[0])
		w.pass(500 * ms)
		for _, n := range holders {
			if n.process != nil && !n.explain(key).Served {
				w.checker.Failf(check.Recovery, "%s lost %s: %s", n.id, key.Name, n.explain(key).Reason)
			}
		}
	}
}

func TestARowThatWasJustFilledOutlivesALapse(t *testing.T) {
	t.Parallel()
	for name, fault := range lapses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, Scenario{name, func(l *virtual.Loop) Setup {
				setup := fourHolders(virtual.Pick(l, everyKind...))(l)
				setup.SurveyDelay = virtual.Pick(l, 0, 1700*ms)
				return setup
			}, outlives(fault)}, 40)
		})
	}
}

func TestRowsOutliveAPrimarysRestartWithoutScouts(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"the primary restarts", func(l *virtual.Loop) Setup {
		setup := fourHolders(virtual.Pick(l, pgmodel.Async, pgmodel.Quorum))(l)
		setup.NoScouts = true
		return setup
	}, outlives(func(w *World) {
		w.pass(w.Between(0, second))
		w.crashMember(w.store.Shards[0].Primary, w.Between(100*ms, 3*second))
	})}, 60)
}

func TestRowsOutliveAFailoverThatDiscardsTheirLandmark(t *testing.T) {
	t.Parallel()
	expectDrop(t, Scenario{Setup: fourHolders(pgmodel.Async), Play: outlives((*World).deposeOutOfSight)})
}

func TestRowsOutliveAFailoverThatIsAnnouncedLongBeforeItIsSeen(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"the old primary answers until the order", fourHolders(pgmodel.Quorum), outlives(func(w *World) {
		shard, old, _, successor := w.firstShard()
		w.cutFromMembers(w.nodes, shard.Members[1:], 4*second)
		old.WriteElsewhere()
		w.pass(200 * ms)
		w.promote(successor, 4*second)
		w.order(successor)
	})}, 40)
}

func TestRowsOutliveAFailoverWhileNoMemberIsInReach(t *testing.T) {
	t.Parallel()
	expectDrop(t, Scenario{Setup: fourHolders(pgmodel.Quorum), Play: outlives(func(w *World) {
		shard, old, _, successor := w.firstShard()
		w.cutFromMembers(w.nodes, shard.Members, 4*second)
		old.WriteElsewhere()
		w.pass(2 * second)
		w.promote(successor, 2*second)
		w.order(successor)
	})})
}

func TestRowsOutliveACrashOfAllMembers(t *testing.T) {
	t.Parallel()
	expectDrop(t, Scenario{Setup: fourHolders(pgmodel.Quorum), Play: outlives(func(w *World) {
		for _, m := range w.store.Shards[0].Members {
			w.crashMember(m, second)
		}
	})})
}

// expectDrop excuses only the loss of a row that was right.
func expectDrop(t *testing.T, s Scenario) {
	t.Helper()
	var dropped error
	failures, _ := sweep(s, 1, 10, 10)
	for _, f := range failures {
		if dropped = f.Violation; !strings.Contains(dropped.Error(), "so a read would fill it") {
			t.Fatalf("seed %d: %v", f.seed, dropped)
		}
	}
	knownbug.Expect(t, "K3", dropped)
}

func fourHolders(kind pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := busy(kind)(l)
		setup.Clients, setup.Nodes, setup.Copies, setup.SteadyScouts = 0, 4, 5, true
		return setup
	}
}
