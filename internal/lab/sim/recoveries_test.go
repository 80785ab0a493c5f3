package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/model/flaw"
)

// recover takes a shard back to how it was a while ago, on a new timeline.
func (w *World) recover(shard *pgmodel.Shard, targeted bool) {
	restore := shard.Snapshot()
	w.pass(w.Between(500*ms, 3*second))
	if restore() {
		shard.Recover(targeted)
		w.promoted(shard.Primary, 200*ms)
	}
}

// recoveries are losses that a quorum's word would excuse, or that a node did not see for itself.
var recoveries = []history{
	{rule: flaw.Excuse, breaks: ownWrites, Scenario: Scenario{"a shard is recovered to a point in time", writing(everyKind...), func(w *World) {
		shard := w.store.Shards[0]
		w.disturb(shard)
		w.recover(shard, true)
		if w.Chance(0.3) {
			w.checker.NodesForget = true
			for _, n := range w.nodes {
				w.killNode(n, w.Between(0, 300*ms))
			}
		}
		w.pass(5 * second)
	}}},
	{rule: flaw.Excuse, breaks: ownWrites, Scenario: Scenario{"a quorum is recovered from an archive that ends early", writing(pgmodel.Quorum), func(w *World) {
		w.recover(w.store.Shards[0], false)
		w.pass(4 * second)
	}}},
	{rule: flaw.Incarnation, breaks: ownWrites, Scenario: Scenario{"a node starts after a restore and a restart", writing(pgmodel.Solo, pgmodel.Async), func(w *World) {
		w.noAccounts = true
		w.hideARestore(func() {
			w.crashMember(w.store.Shards[0].Primary, 10*ms)
			for _, n := range w.nodes {
				w.pass(1500 * ms)
				w.killNode(n, 10*ms)
			}
		})
	}}},
	{rule: flaw.Incarnation, breaks: ownWrites, Scenario: Scenario{"all nodes and the primary restart after a restore", writing(pgmodel.Solo, pgmodel.Async), func(w *World) {
		w.hideARestore(func() {
			w.pass(3 * second)
			for _, n := range w.nodes {
				w.killNode(n, 500*ms)
			}
			w.crashMember(w.store.Shards[0].Primary, 10*ms)
		})
	}}},
	{rule: flaw.Hearsay, breaks: ownWrites, Scenario: Scenario{"nodes restart in turn after a crash", writing(pgmodel.Async), func(w *World) {
		w.noAccounts = true
		w.watchACrash(func() {
			for _, n := range w.nodes {
				w.killNode(n, 10*ms)
				w.pass(4 * second)
			}
		})
	}}},
	{rule: flaw.Accounts, breaks: ownWrites, Scenario: Scenario{"all nodes restart after a crash", writing(pgmodel.Async), func(w *World) {
		w.watchACrash(func() { w.killNodes(500 * ms) })
	}}},
}

// readPastTheRecords leaves the sessions quiet, with tokens that no record vouches for.
func (w *World) readPastTheRecords() {
	primary := w.store.Shards[0].Primary
	w.setup.Writes = 0
	w.pass(100 * ms)
	primary.Write(w.store.Keys[:2], func(pgmodel.Receipt) {})
	primary.WriteElsewhere() // so that no token records that write
	w.pass(300 * ms)
	w.quiet = true
	w.pass(100 * ms)
}

// watchACrash has the sessions return only after some restarts of nodes. Only what those knew tells the crash from a restore.
func (w *World) watchACrash(restart func()) {
	w.readPastTheRecords()
	w.crashMember(w.store.Shards[0].Primary, 10*ms)
	w.pass(4 * second)
	restart()
	w.pass(3 * second)
	w.resumeSessions()
}

// hideARestore has the log grow back after a restore, and the sessions return only after some restarts.
func (w *World) hideARestore(restart func()) {
	shard := w.store.Shards[0]
	w.restore(shard)
	w.quiet = true // The sessions keep their tokens for later.
	for range 100 {
		w.pass(10 * ms)
		for range 10 {
			shard.Primary.WriteElsewhere()
		}
	}
	restart()
	w.pass(1500 * ms)
	w.resumeSessions()
}

func (w *World) resumeSessions() {
	w.quiet = false
	for _, c := range w.clients {
		c.think()
	}
	w.pass(second)
}

func TestRecoveries(t *testing.T) {
	t.Parallel()
	for _, h := range recoveries {
		t.Run(h.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, h.Scenario, 100)
		})
	}
}
