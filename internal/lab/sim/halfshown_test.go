package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
)

// reading is busy with so few writes that the log mostly ends at the last catalog change.
func reading(kind pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := busy(kind)(l)
		setup.Keys, setup.Clients, setup.Think, setup.Writes = 4, 6, 4*ms, 0.002
		return setup
	}
}

// alterSlowly changes the catalog again and again. The primary flushes each change well before it shows it.
func (w *World) alterSlowly(shard *pgmodel.Shard) {
	w.delay("showing", &shard.ShowDelay, 300*ms, 3*second)
	for range 12 {
		w.rewriteTable(shard, false)
		w.pass(w.Between(100*ms, 400*ms))
	}
}

func TestAReplicaShowsACatalogChangeBeforeThePrimaryThatFeedsTheNodes(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"replica first", func(l *virtual.Loop) Setup {
		setup := reading(pgmodel.Undeclared)(l)
		setup.Keys, setup.StoreBytes = 12, 1<<10 // so that one holder fills what the other still has
		return setup
	}, func(w *World) {
		// The other keeper would learn of the change from a replica, and tell the nodes.
		shard := w.store.Shards[0]
		w.cutFromMembers([]*node{w.keeper(w.IntN(2))}, shard.Members, 7*second)
		w.pass(second)
		w.promoteSource()
		w.alterSlowly(shard)
	}}, 200)
}

var halfShown = history{rule: flaw.HalfShown, breaks: []check.Promise{check.ReadYourWrites, check.StrictReads},
	Scenario: Scenario{"the primary's keeper does not hear the replica that shows a change first", reading(pgmodel.Quorum), func(w *World) {
		shard, _, a, b := w.firstShard()
		w.pass(second)
		if len(a.Streams()) == 0 {
			a, b = b, a
		}
		w.delay("replay", &b.ApplyDelay, w.Between(0, 3*second), 5*second)
		if w.Chance(0.7) {
			w.cutFromMembers([]*node{w.keeper(1)}, []*pgmodel.Member{a}, 5*second)
		} else {
			w.slowQueries(w.keeper(1), a, 50*ms, 5*second)
		}
		if w.Chance(0.7) {
			w.cutFromNodes(w.keeper(0), true, false, 5*second)
		}
		w.pass(w.Between(0, second))
		w.alterSlowly(shard)
	}}}

func TestAChangeThatOnlyAnUnheardReplicaShows(t *testing.T) {
	t.Parallel()
	keepsPromises(t, halfShown.Scenario, 200)
}

func TestTwoKeepersReportDifferentFactsAtOnePosition(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"two reports", reading(pgmodel.Solo), func(w *World) {
		shard := w.store.Shards[0]
		w.slowQueries(w.keeper(w.IntN(2)), shard.Primary, virtual.Pick(w.Loop, 10*ms, 50*ms), 3*second)
		w.alterSlowly(shard)
	}}, 200)
}

func TestThePrimaryFillsWithoutAStreamOnceItsReplicasAreMarkedOut(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"no stream and no replica", func(l *virtual.Loop) Setup {
		setup := reading(pgmodel.Undeclared)(l)
		setup.Writes = 0.02
		return setup
	}, func(w *World) {
		shard, primary, a, b := w.firstShard()
		w.straddle(shard, 8*second)
		w.breakStreams(primary, a, b)
		w.delay("showing", &shard.ShowDelay, second, 6*second)
		w.pass(w.Between(500*ms, 2*second))
		w.markOut(a, 5*second)
		w.markOut(b, 5*second)
		w.pass(5 * second)
	}}, 100)
}
