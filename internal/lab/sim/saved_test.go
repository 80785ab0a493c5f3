package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
)

// reloading has a scenario's nodes keep saving and loading, with enough keys that some outlast a file.
func reloading(s Scenario) Scenario {
	return Scenario{s.Name, func(l *virtual.Loop) Setup {
		setup := s.Setup(l)
		setup.Saving, setup.Keys, setup.Writes = Reloads, max(setup.Keys, 40), min(setup.Writes, 0.1)
		return setup
	}, s.Play}
}

// savers have more keys than their clients soon rewrite, so that a wrong row would last.
func savers(how Saving, kinds ...pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := busy(virtual.Pick(l, kinds...))(l)
		setup.Keys, setup.Nodes, setup.Saving, setup.SteadyScouts = 40, virtual.Pick(l, 1, 3), how, true
		return setup
	}
}

// whileAllAreDown kills all nodes once they have saved, and starts them when something has happened.
func whileAllAreDown(happen func(*World, *pgmodel.Shard)) func(*World) {
	return func(w *World) {
		w.pass(1500 * ms)
		w.checker.NodesAway, w.checker.NodesForget = true, true
		for _, n := range w.nodes {
			w.kill(n)
		}
		happen(w, w.store.Shards[0])
		for _, n := range w.nodes {
			w.start(n)
		}
		w.pass(5 * second)
	}
}

// savedHistories are the ways in which a saved row can be wrong.
var savedHistories = []history{
	{rule: flaw.SavedChanged, breaks: stale, Scenario: Scenario{"rows change while the nodes are down", savers(SoundDisks, everyKind...),
		whileAllAreDown(func(w *World, _ *pgmodel.Shard) { w.pass(second) })}},
	{rule: flaw.SavedFeed, breaks: stale, Scenario: Scenario{"rows change while a slow disk is read", savers(Reloads, everyKind...),
		func(w *World) { w.pass(6 * second) }}},
	{rule: flaw.SavedTable, breaks: stale, Scenario: Scenario{"the table is altered while the nodes are down", savers(SoundDisks, everyKind...),
		whileAllAreDown(func(w *World, shard *pgmodel.Shard) {
			w.rewriteTable(shard, false)
			w.pass(second)
		})}},
	{rule: flaw.SavedLandmark, breaks: stale, Scenario: Scenario{"a restored shard writes past the place", savers(SoundDisks, pgmodel.Solo, pgmodel.Async), func(w *World) {
		restore := w.store.Shards[0].Snapshot()
		whileAllAreDown(func(w *World, shard *pgmodel.Shard) {
			if restore() {
				for _, m := range shard.Members {
					m.Start()
				}
			}
			for range 300 {
				shard.Primary.WriteElsewhere()
				w.pass(5 * ms)
			}
		})(w)
	}}},
	{rule: flaw.SavedBreak, breaks: stale, Scenario: Scenario{"the feed skips a gap while a slow disk is read", func(l *virtual.Loop) Setup {
		setup := savers(Reloads, pgmodel.Quorum)(l)
		setup.NoScouts = true
		return setup
	}, func(w *World) {
		for range 3 {
			w.pass(2 * second)
			w.breakStreams(w.store.Shards[0].Members...)
		}
		w.pass(3 * second)
	}}},
	{rule: flaw.SavedUntracked, breaks: stale, Scenario: Scenario{"a node saves after a truncation", savers(Reloads, everyKind...), func(w *World) {
		w.pass(second)
		w.writeHugely(w.store.Shards[0], second)
		w.rewriteTable(w.store.Shards[0], true)
		w.pass(5 * second)
	}}},
	{rule: flaw.SavedLate, breaks: stale, Scenario: Scenario{"a shard is restored to the middle of a save", savers(SoundDisks, pgmodel.Solo), func(w *World) {
		w.pass(second)
		shard, p := w.store.Shards[0], w.nodes[0].process
		finish := p.beginSave(rowsOwner)
		w.pass(100 * ms)
		restore := shard.Snapshot()
		w.pass(500 * ms)
		finish()
		w.checker.NodesAway, w.checker.NodesForget = true, true
		for _, n := range w.nodes {
			w.killNode(n, 500*ms)
		}
		if restore() {
			shard.Primary.Start()
		}
		w.pass(5 * second)
	}}},
	{rule: flaw.SavedDrops, breaks: stale, Scenario: Scenario{"an operator drops wrong rows while their node is down", func(l *virtual.Loop) Setup {
		setup := savers(SoundDisks, pgmodel.Quorum)(l)
		setup.Nodes = 3
		return setup
	}, func(w *World) {
		w.pass(second)
		n := w.nodes[0]
		for _, key := range w.store.Keys {
			n.process.store.Update(key.Name, func(old memory.Meta, found bool) (memory.Meta, []byte, memory.Action) {
				if old.Absent = true; !found {
					return old, nil, memory.Keep
				}
				return old, nil, memory.Write
			})
		}
		n.process.beginSave(rowsOwner)()
		w.killNode(n, second)
		other := w.nodes[1].process
		if !other.cache.Drop(other.now(), 0, w.store.Tables[0].Name) {
			w.files = nil // The operator was told that it failed.
		}
		w.pass(5 * second)
	}}},
}

func TestSavedRowsAmongRandomFaults(t *testing.T) {
	t.Parallel()
	keepsPromises(t, RandomRestarts, 300)
}

func TestSavedListsAmongRandomFaults(t *testing.T) {
	t.Parallel()
	keepsPromises(t, RandomRestarts.WithLookups(), 100)
}

func TestSavedRowsAnswerTicketsAmongRandomFaults(t *testing.T) {
	t.Parallel()
	keepsPromises(t, RandomRestarts.WithTickets(), 100)
}

func TestSavedRowsAreNeverWrong(t *testing.T) {
	t.Parallel()
	for _, h := range savedHistories {
		t.Run(string(h.rule), func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, h.Scenario, 40)
		})
	}
}

// Restores, twins, rollbacks and undone failovers leave files of logs that are gone, or that come back.
func TestFilesOfOtherLogsAreNeverLoaded(t *testing.T) {
	t.Parallel()
	for _, h := range slices.Concat(losses, recoveries, lookbacks, answeringTwins) {
		t.Run(h.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, reloading(h.Scenario), 20)
		})
	}
}

const longRecovery = 70 * second

// harmlessOutages leave the rows good.
var harmlessOutages = map[string]func(*World, *pgmodel.Shard){
	"nothing happens":     func(*World, *pgmodel.Shard) {},
	"the primary crashes": func(w *World, shard *pgmodel.Shard) { w.crashMember(shard.Primary, 100*ms) },
	"the members take over a minute to return": func(w *World, shard *pgmodel.Shard) {
		for _, m := range shard.Members {
			w.crashMember(m, longRecovery)
		}
	},
	"the shard fails over": func(w *World, shard *pgmodel.Shard) {
		w.crashMember(shard.Primary, 100*ms)
		w.failOver(shard, true, 10*ms, 100*ms)
	},
}

func TestNodesThatAllRestartServeTheirRowsWithNoFill(t *testing.T) {
	t.Parallel()
	for name, outage := range harmlessOutages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			setup := func(l *virtual.Loop) Setup {
				setup := savers(SoundDisks, pgmodel.Quorum)(l)
				setup.Clients = 0
				return setup
			}
			failures, _ := sweep(Scenario{name, setup, func(w *World) {
				kept := w.store.Keys[1:]
				for range 10 {
					w.store.Shards[0].Primary.Write(w.store.Keys[:1], func(pgmodel.Receipt) {})
					for _, key := range kept {
						for _, n := range w.holders(key) {
							w.readOnce(n, key, cache.Bounded, func(*request, cache.Answer) {})
						}
					}
					w.pass(300 * ms)
				}
				whileAllAreDown(func(w *World, shard *pgmodel.Shard) {
					outage(w, shard)
					w.pass(second)
				})(w)
				if !w.store.Shards[0].Primary.Up() {
					w.pass(longRecovery)
				}
				for _, key := range kept {
					for _, n := range w.holders(key) {
						if e := n.explain(key); !e.Served {
							w.checker.Failf(check.Recovery, "%s lacks %s: %s", n.id, key.Name, e.Reason)
						}
					}
				}
			}}, 1, 30, 30)
			for _, f := range failures {
				t.Errorf("seed %d: %v", f.seed, f.Violation)
			}
		})
	}
}
