package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/flaw"
	"github.com/freshet/freshet/internal/sim/check"
	"github.com/freshet/freshet/internal/sim/pgmodel"
	"github.com/freshet/freshet/internal/sim/virtual"
)

// writing is busy with many writes, on one of these kinds of shard.
func writing(kinds ...pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := busy(virtual.Pick(l, kinds...))(l)
		setup.Writes = 0.3
		return setup
	}
}

// restore takes a shard back to how it was a while ago, and has it up again within moments.
func (w *World) restore(shard *pgmodel.Shard) {
	restore := shard.Snapshot()
	for range 5 {
		shard.Primary.WriteElsewhere()
	}
	w.pass(w.Between(500*ms, 3*second))
	if restore() {
		for _, m := range shard.Members {
			w.last(w.Between(0, 200*ms), m.Start, "%s is restored from a snapshot", m.Name)
		}
	}
}

// hideNews keeps one node, or none, from hearing of the store for a while.
func (w *World) hideNews() {
	if n, d := virtual.Pick(w.Loop, w.nodes...), w.span(); w.Chance(0.7) {
		w.cutFromNodes(n, true, true, d)
		w.cutFromMembers([]*node{n}, w.store.Shards[0].Members, d)
	}
}

var (
	everyKind = []pgmodel.Kind{pgmodel.Solo, pgmodel.Async, pgmodel.Quorum, pgmodel.Undeclared}
	ownWrites = []check.Promise{check.ReadYourWrites}
)

// losses are histories in which the store loses acknowledged writes, and sessions have to be told.
var losses = []history{
	{rule: flaw.Run, breaks: ownWrites, Scenario: Scenario{"a shard is restored from a snapshot", writing(everyKind...), func(w *World) {
		w.restore(w.store.Shards[0])
		w.hideNews()
		w.pass(4 * second)
	}}},
	{rule: flaw.Run, breaks: ownWrites, Scenario: Scenario{"nodes restart with a restored shard", writing(pgmodel.Solo, pgmodel.Async), func(w *World) {
		w.checker.NodesForget = true
		w.restore(w.store.Shards[0])
		for _, n := range w.nodes {
			w.killNode(n, w.Between(0, 300*ms))
		}
		w.pass(4 * second)
	}}},
	{rule: flaw.Run, breaks: ownWrites, Scenario: Scenario{"two promotions pick one timeline number", writing(pgmodel.Async), func(w *World) {
		shard, primary, a, b := w.firstShard()
		if w.Chance(0.5) {
			w.separateMember(b, second) // and the second forks earlier
		}
		w.pass(50 * ms)
		primary.Crash()
		w.pass(50 * ms)
		shard.Promote(a, false)
		shard.Rejoin(primary)
		w.pass(w.Between(second, 4*second))
		shard.PromoteAgain(b)
		w.hideNews()
		w.promoted(b, w.Between(0, second))
		w.pass(4 * second)
	}}},
	{rule: flaw.MovedLoss, breaks: ownWrites, Scenario: Scenario{"a node hears of a move but not of the failover before it", busy(pgmodel.Async, pgmodel.Quorum), func(w *World) {
		shard, primary, _, _ := w.firstShard()
		w.separateMember(primary, 400*ms)
		w.pass(200 * ms)
		w.cutFromMembers(w.nodes, shard.Members, 2*second)
		w.failOver(shard, false, 0, 100*ms)
		w.pass(100 * ms)
		w.moveRange(w.store.Keys[0], w.store.Shards[1], false)
	}}},
}

func TestLosses(t *testing.T) {
	for _, h := range losses {
		t.Run(h.Name, func(t *testing.T) { keepsPromises(t, h.Scenario, 100) })
	}
}

// Nothing is lost here, so the checker fails any read that is told so.
func TestRestartsLoseNothing(t *testing.T) {
	keepsPromises(t, Scenario{"restarts", writing(everyKind...), func(w *World) {
		restart := func(w *World, t target) { w.crashMember(t.shard.Primary, t.d/10) }
		w.playFaults(slices.Concat(nodeFaults, networkFaults, slices.Repeat([]faultKind{restart}, 8)), 500*ms, 5*second)
	}}, 200)
}

func TestTokensOfTheFirstFormatKeepThePromises(t *testing.T) {
	keepsPromises(t, Scenario{"first format", func(l *virtual.Loop) Setup {
		setup := Random.Setup(l)
		setup.Unnamed = true
		return setup
	}, Random.Play}, 400)
}

func TestARestoreAmidOtherFaults(t *testing.T) {
	keepsPromises(t, Scenario{"restore", writing(everyKind...), func(w *World) {
		shard := w.store.Shards[0]
		pause := func(w *World, t target) { w.pauseNode(t.node, t.d) }
		for range 4 {
			w.After(w.Between(500*ms, 4*second), func() {
				virtual.Pick(w.Loop, append(networkFaults[:6:6], pause)...)(w, target{
					node: virtual.Pick(w.Loop, w.nodes...), shard: shard, member: virtual.Pick(w.Loop, shard.Members...), d: w.span(),
				})
			})
		}
		w.restore(shard)
		w.pass(5 * second)
	}}, 200)
}
