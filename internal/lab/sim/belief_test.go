package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
)

func (w *World) rouseClients() {
	w.quiet = false
	for _, c := range w.clients {
		c.think()
	}
}

// awaitOnly makes a replica the only synchronous one. No write is in flight until the keepers have seen that.
func (w *World) awaitOnly(m *pgmodel.Member) {
	w.quiet = true
	w.pass(100 * ms)
	m.Shard().Await(m)
	w.pass(300 * ms)
	w.rouseClients()
}

// beliefs are histories in which a member answers truthfully, and still must not be believed.
var beliefs = []history{
	{rule: flaw.Secure, breaks: []check.Promise{check.Answers}, Scenario: Scenario{"only the asynchronous replica has a commit", evicting(pgmodel.Quorum), func(w *World) {
		shard, primary, a, b := w.firstShard()
		if w.Chance(0.5) {
			a = b
		}
		w.awaitOnly(a)
		w.delay(a.Name+"'s log", &a.ReceiveDelay, w.span()/4, second)
		w.pass(w.Between(0, second))
		w.separateMember(a, 2*second)
		w.pass(w.Between(0, second))
		primary.Crash()
		w.pass(w.Between(0, 3*second))
		if !shard.Promote(a, true) {
			w.checker.Failf(check.Recovery, "the synchronous replica cannot be promoted")
		}
		shard.NameMembers()
		w.promoted(a, 500*ms)
	}}},
	{rule: flaw.Mark, breaks: stale, Scenario: Scenario{"a lost replica is marked out while the other lags", evicting(pgmodel.Quorum), func(w *World) {
		shard, primary, a, b := w.firstShard()
		w.separateMember(b, 5*second)
		w.pass(second)
		w.crashMember(a, 3*second)
		shard.Await(primary, b)
		w.pass(300 * ms)
		if w.Chance(0.5) {
			w.hide(primary, 3*second) // Its own answers would cover its commits.
		}
		w.markOut(a, 3*second)
		w.last(4*second, shard.NameMembers, "the list leaves %s out", a.Name)
	}}},
	{rule: flaw.Rival, breaks: stale, Scenario: Scenario{"the old primary is reinstated beside the promoted replica", writing(pgmodel.Async), func(w *World) {
		shard, primary, a, _ := w.firstShard()
		primary.Pause()
		w.pass(50 * ms)
		shard.Promote(a, false)
		w.pass(w.Between(500*ms, 3*second))
		a.Pause()
		w.pass(10 * ms) // for its last acknowledgements to arrive
		shard.ReinstateUnheard(primary)
		a.Resume()
		primary.Resume()
		w.promoted(primary, 4*second)
	}}},
	{rule: flaw.Verify, breaks: stale, Scenario: Scenario{"a replica that a restore left ahead comes back to new keepers", evicting(pgmodel.Quorum), func(w *World) {
		shard, primary, a, b := w.firstShard()
		w.quiet = true
		w.pass(200 * ms)
		restore := shard.Snapshot(b)
		for range 50 + w.IntN(200) {
			primary.Write(w.store.Keys, func(pgmodel.Receipt) {})
			w.pass(5 * ms)
		}
		restore()
		primary.Start()
		a.Start()
		for _, n := range w.nodes {
			w.killNode(n, w.Between(0, 300*ms))
		}
		w.pass(second)
		w.rouseClients()
		w.pass(w.Between(500*ms, 3*second))
		b.Start()
		w.delay(a.Name+"'s replay", &a.ApplyDelay, virtual.Pick(w.Loop, 0, 2*second), 3*second)
		w.last(3*second, func() { shard.Rejoin(b) }, "%s has another log", b.Name)
	}}},
}

func TestBeliefs(t *testing.T) {
	t.Parallel()
	for _, h := range beliefs {
		t.Run(h.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, h.Scenario, 60)
		})
	}
}

func TestReadsGoOnWhileTheSynchronousReplicaIsOutOfReach(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"out of reach", evicting(pgmodel.Quorum), func(w *World) {
		_, _, a, _ := w.firstShard()
		w.awaitOnly(a)
		w.cutFromMembers(w.nodes, []*pgmodel.Member{a}, 8*second)
		w.pass(5 * second)
		before := w.counts
		w.pass(2 * second)
		if refused, served := w.counts.Refused-before.Refused, w.counts.Hits+w.counts.Waited-before.Hits-before.Waited; refused > served/25 {
			w.checker.Failf(check.Recovery, "%d reads were refused, and %d served", refused, served)
		}
	}}, 20)
}

// Nobody can tell how far that replica is, so changed keys are refused until it is back. No answer may be taken back by its promotion.
func TestASynchronousReplicaOutOfReachThatThePrimaryCannotMeasure(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"out of reach, without a slot", evicting(pgmodel.Quorum), func(w *World) {
		shard, primary, a, _ := w.firstShard()
		a.Slotless = true
		w.awaitOnly(a)
		w.cutFromMembers(w.nodes, []*pgmodel.Member{a}, 8*second)
		w.pass(w.Between(0, 5*second))
		w.delay(a.Name+"'s log", &a.ReceiveDelay, second, 2*second)
		w.pass(w.Between(0, 2*second))
		if w.Chance(0.5) {
			primary.Crash()
			if !shard.Promote(a, true) {
				w.checker.Failf(check.Recovery, "the synchronous replica cannot be promoted")
			}
			shard.NameMembers()
			w.promoted(a, 500*ms)
		}
	}}, 40)
}

var oneSynchronousReplica = Scenario{"one synchronous replica", writing(pgmodel.Quorum), func(w *World) {
	_, _, a, b := w.firstShard()
	a = virtual.Pick(w.Loop, a, b)
	a.Slotless = w.Chance(0.5)
	w.awaitOnly(a)
	lag := func(w *World, t target) { w.delay(a.Name+"'s log", &a.ReceiveDelay, w.span()/4, t.d) }
	cut := func(w *World, t target) { w.separateMember(t.member, t.d) }
	w.playFaults(slices.Concat(nodeFaults, networkFaults, dataFaults, slices.Repeat([]faultKind{lag, cut}, 8)), 500*ms, 5*second)
}}

func TestOneSynchronousReplicaAmidOtherFaults(t *testing.T) {
	t.Parallel()
	keepsPromises(t, oneSynchronousReplica, 200)
}
