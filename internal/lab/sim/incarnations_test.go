package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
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

// undoFailover promotes a replica while the primary is paused, and later rewinds all to that primary.
func (w *World) undoFailover() {
	shard, primary, a, b := w.firstShard()
	primary.Pause()
	w.pass(50 * ms)
	if !shard.Promote(a, true) {
		a, b = b, a
		shard.Promote(a, true)
	}
	shard.Repoint(b)
	w.pass(w.Between(500*ms, 3*second))
	shard.TakeBack(primary)
	primary.Resume()
	if w.Chance(0.3) {
		w.checker.NodesForget = true
		for _, n := range w.nodes {
			w.killNode(n, w.Between(0, 300*ms))
		}
	}
	w.pass(4 * second)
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
	{rule: flaw.Incarnation, breaks: ownWrites, Scenario: Scenario{"a shard is restored from a snapshot", writing(everyKind...), func(w *World) {
		w.restore(w.store.Shards[0])
		w.hideNews()
		w.pass(4 * second)
	}}},
	{rule: flaw.Incarnation, breaks: ownWrites, Scenario: Scenario{"nodes restart with a restored shard", writing(pgmodel.Solo, pgmodel.Async), func(w *World) {
		w.checker.NodesForget = true
		w.restore(w.store.Shards[0])
		for _, n := range w.nodes {
			w.killNode(n, w.Between(0, 300*ms))
		}
		w.pass(4 * second)
	}}},
	{rule: flaw.Incarnation, breaks: ownWrites, Scenario: Scenario{"two promotions pick one timeline number", writing(pgmodel.Async), func(w *World) {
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
	{rule: flaw.Undone, breaks: ownWrites, Scenario: Scenario{"a failover is undone in favour of the old primary", writing(pgmodel.Quorum), (*World).undoFailover}},
	{rule: flaw.Continuity, breaks: stale, Scenario: Scenario{"a restore loses only what no probe of the primary saw", writing(pgmodel.Solo, pgmodel.Quorum), func(w *World) {
		w.checker.NodesForget = true // or rather, they never knew
		shard, unseen := w.store.Shards[0], w.Between(ms, 100*ms)
		if len(shard.Members) > 1 {
			unseen = w.Between(100*ms, second)
			w.cutFromMembers(w.nodes, []*pgmodel.Member{shard.Primary}, unseen+50*ms)
			w.pass(50 * ms)
		}
		restore := shard.Snapshot()
		w.pass(unseen)
		if restore() {
			for _, m := range shard.Members {
				w.last(w.Between(0, 200*ms), m.Start, "%s is restored from a snapshot", m.Name)
			}
		}
		w.pass(5 * second)
	}}},
	{rule: flaw.Dial, breaks: []check.Promise{check.StrictReads, check.ReadYourWrites}, Scenario: Scenario{"a lone address moves to a promoted standby", func(l *virtual.Loop) Setup {
		setup := writing(pgmodel.Async)(l)
		setup.Endpoint, setup.InterlockOff = true, l.Chance(0.5) // With it, the standby waits for a keeper that has dialed.
		return setup
	}, func(w *World) {
		w.pass(w.Between(0, second))
		w.hideNews()
		w.failOver(w.store.Shards[0], false, 0, 3*second)
		w.pass(4 * second)
	}}},
	{rule: flaw.MovedLoss, breaks: ownWrites, Scenario: Scenario{"a node hears of a move but not of the failover before it", func(l *virtual.Loop) Setup {
		setup := busy(pgmodel.Async, pgmodel.Quorum)(l)
		setup.InterlockOff = l.Chance(0.5) // With it, the release waits for a keeper that has seen the failover.
		return setup
	}, func(w *World) {
		shard, primary, _, _ := w.firstShard()
		w.separateMember(primary, 400*ms)
		w.pass(200 * ms)
		w.cutFromMembers(w.nodes, shard.Members, 4*second)
		w.failOver(shard, false, 0, 100*ms)
		// A node that still remembers the old owner's claim serves neither. One that restarts has only the new one's,
		// which it serves on the operator's word.
		w.store.Confirming = true
		for _, n := range w.nodes {
			if w.Chance(0.8) {
				w.killNode(n, w.Between(0, 100*ms))
			}
		}
		w.pass(100 * ms)
		w.moveRange(w.store.Keys[0], w.store.Shards[1], false)
	}}},
}

func TestLosses(t *testing.T) {
	t.Parallel()
	for _, h := range losses {
		t.Run(h.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, h.Scenario, 100)
		})
	}
}

var restarts = Scenario{"restarts", writing(everyKind...), func(w *World) {
	restart := func(w *World, t target) { w.crashMember(t.shard.Primary, t.d/10) }
	w.playFaults(slices.Concat(nodeFaults, networkFaults, slices.Repeat([]faultKind{restart}, 8)), 500*ms, 5*second)
}}

// Nothing is lost here, so every alarm is needless. The budget allows a few, for tokens with no record after a restart that nodes may have missed.
func TestRestartsLoseNothing(t *testing.T) {
	t.Parallel()
	keepsPromises(t, restarts, 200)
}

func TestTokensThatNameNoIncarnationKeepThePromises(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"no incarnation", func(l *virtual.Loop) Setup {
		setup := Random.Setup(l)
		setup.Unnamed = true
		return setup
	}, func(w *World) {
		w.checker.ExcuseTwins = true
		Random.Play(w)
	}}, 400)
}

// disturb plans a few faults of the network, or pauses of nodes.
func (w *World) disturb(shard *pgmodel.Shard) {
	pause := func(w *World, t target) { w.pauseNode(t.node, t.d) }
	for range 4 {
		w.After(w.Between(500*ms, 4*second), func() {
			virtual.Pick(w.Loop, append(networkFaults[:6:6], pause)...)(w, target{
				node: virtual.Pick(w.Loop, w.nodes...), shard: shard, member: virtual.Pick(w.Loop, shard.Members...), d: w.span(),
			})
		})
	}
}

var disturbedUndoing = Scenario{"undone", writing(pgmodel.Quorum), func(w *World) {
	w.checker.NodesForget = true // one that is cut off may never hear of the failover
	w.disturb(w.store.Shards[0])
	w.undoFailover()
}}

func TestAnUndoneFailoverAmidOtherFaults(t *testing.T) {
	t.Parallel()
	keepsPromises(t, disturbedUndoing, 200)
}

var disturbedRestore = Scenario{"restore", writing(everyKind...), func(w *World) {
	shard := w.store.Shards[0]
	w.disturb(shard)
	w.restore(shard)
	w.pass(5 * second)
}}

func TestARestoreAmidOtherFaults(t *testing.T) {
	t.Parallel()
	keepsPromises(t, disturbedRestore, 200)
}

var movingAddresses = Scenario{"addresses", func(l *virtual.Loop) Setup {
	setup := randomSetup(l)
	setup.Endpoint, setup.Shards = true, []pgmodel.Kind{pgmodel.Async}
	return setup
}, func(w *World) {
	// New connections must reach the new primary, so these leave the paths to the members alone.
	kinds := slices.Concat(nodeFaults, networkFaults[1:2], dataFaults[:2])
	w.After(w.Between(0, 3*second), func() { w.failOver(w.store.Shards[0], false, 0, w.span()) })
	w.playFaults(kinds, virtual.Pick(w.Loop, 300*ms, second), 5*second)
}}

func TestRandomFaultsWhileAddressesMove(t *testing.T) {
	t.Parallel()
	keepsPromises(t, movingAddresses, 200)
}

func TestRandomFaultsWhileSharedAddressesMove(t *testing.T) {
	t.Parallel()
	keepsPromisesWithin(t, budgetOf("TestRandomFaultsWhileAddressesMove"), Scenario{"shared addresses", func(l *virtual.Loop) Setup {
		setup := movingAddresses.Setup(l)
		setup.SharedAddress = true
		return setup
	}, movingAddresses.Play}, 100)
}
