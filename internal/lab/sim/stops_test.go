package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

var stopFaults = []faultKind{
	func(w *World, t target) { w.crashMember(t.shard.Primary, t.d) },
	// A switchover
	func(w *World, t target) {
		w.stopMember(t.shard.Primary, t.d)
		w.failOver(t.shard, true, w.Between(0, t.d/2), w.span())
	},
	// Maintenance of all machines
	func(w *World, t target) {
		w.killNodes(t.d)
		for _, m := range t.shard.Members {
			w.crashMember(m, w.Between(0, t.d))
		}
	},
}

var cleanStops = Scenario{"clean stops", func(l *virtual.Loop) Setup {
	setup := randomSetup(l)
	setup.CleanStops = virtual.Pick(l, 0.5, 1)
	return setup
}, func(w *World) {
	kinds := slices.Concat(w.some(stopFaults, 1, 3), w.some(faultKinds, 0, 2, 5))
	w.playFaults(kinds, virtual.Pick(w.Loop, 500*ms, 2*second), 6*second)
}}

func TestRandomFaultsAmidCleanStops(t *testing.T) {
	t.Parallel()
	keepsPromises(t, cleanStops, 200)
}

func TestACleanRestartOfServersAndNodesGivesNoAlarm(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"all stop", writing(everyKind...), func(w *World) {
		w.noAccounts = w.Chance(0.5)
		w.readPastTheRecords()
		w.killNodes(second)
		w.pass(w.Between(0, 300*ms))
		for _, m := range w.store.Shards[0].Members {
			w.stopMember(m, w.Between(0, second))
		}
		w.pass(4 * second)
		w.resumeSessions()
	}}, 100)
}

// The copy starts with no recovery, and its log passes the tokens before a node sees it.
func TestAStoppedCopyThatPassesTheTokensUnseenIsReported(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"cold copy", writing(pgmodel.Solo, pgmodel.Async), func(w *World) {
		shard := w.store.Shards[0]
		each := func(step func(*pgmodel.Member)) {
			for _, m := range shard.Members {
				step(m)
			}
		}
		w.noAccounts = w.Chance(0.3)
		each((*pgmodel.Member).Stop)
		restore := shard.Snapshot()
		each((*pgmodel.Member).Start)
		w.pass(w.Between(500*ms, 3*second))
		w.quiet = true
		w.pass(100 * ms)
		if w.Chance(0.5) {
			w.checker.NodesForget = true
			w.killNodes(second)
		} else {
			w.cutFromMembers(w.nodes, shard.Members, second)
		}
		restore()
		each((*pgmodel.Member).Start)
		for range 1000 {
			shard.Primary.WriteElsewhere()
		}
		if w.Chance(0.5) {
			w.stopMember(shard.Primary, 100*ms)
		}
		w.pass(1500 * ms)
		w.resumeSessions()
	}}, 100)
}
