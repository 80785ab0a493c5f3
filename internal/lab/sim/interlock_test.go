package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// watched is an asynchronous shard with many writes and strict reads, whose keepers stay the same.
func watched(l *virtual.Loop) Setup {
	setup := writing(pgmodel.Async)(l)
	setup.Registered, setup.Strict = true, 0.4
	return setup
}

// promote fails over to one replica, and leaves the other members as they are until d has passed.
func (w *World) promote(m *pgmodel.Member, d time.Duration) {
	shard := m.Shard()
	if !shard.Promote(m, false) {
		w.checker.Failf(check.Recovery, "%s cannot be promoted", m.Name)
	}
	w.last(d, func() { w.promoted(m, 0) }, "%s is promoted, and the others do not know", m.Name)
	// A deposed primary that took writes would be noticed by those alone.
	w.obedient = true
}

// splitKeepers has one keeper lose a member, and reports that keeper.
func (w *World) splitKeepers(m *pgmodel.Member, d time.Duration) *node {
	blind := w.keeper(w.IntN(2))
	w.cutFromMembers([]*node{blind}, []*pgmodel.Member{m}, d)
	w.cutFromNodes(blind, true, true, d)
	return blind
}

// promoteHidden promotes a replica that no node reaches, while the old primary goes on answering.
func (w *World) promoteHidden(meanwhile func(primary, successor *pgmodel.Member)) {
	_, primary, successor, _ := w.firstShard()
	w.pass(second)
	w.hide(successor, 7*second)
	w.pass(w.Between(0, second))
	meanwhile(primary, successor)
	w.pass(w.Between(100*ms, second))
	w.promote(successor, 5*second)
}

// forgetFailover has etcd go back to before a failover whose old primary still runs, and hides the new one.
func (w *World) forgetFailover(stopNodes bool) {
	shard, _, successor, _ := w.firstShard()
	w.pass(second)
	restore := w.snapshotEtcd(shard)
	w.promote(successor, 9*second)
	w.pass(2 * second)
	w.hide(successor, 6*second)
	for _, n := range w.nodes {
		if stopNodes {
			w.killNode(n, w.Between(ms, 300*ms))
		}
	}
	if !restore() {
		w.checker.Failf(check.Recovery, "the record has not changed, or some node has not heard of that")
	}
	if !stopNodes {
		w.pass(w.Between(500*ms, second))
		for _, n := range w.nodes {
			w.killNode(n, w.Between(ms, 300*ms))
		}
	}
}

// watchBudgets fails a run in which the keepers together are ever ready to spend more than the limit, whether or not they are asked to.
func (w *World) watchBudgets(d time.Duration) {
	rates, until := map[placement.NodeID]int{}, w.Now()+d
	w.network.watch = func(from, _ placement.NodeID, message protocol.Message) {
		if message.Report != nil {
			rates[from] = message.Report.Budget.Rate
		}
	}
	w.Until(5*ms, func() bool {
		sum := 0
		for _, n := range w.nodes {
			n.process.runners[0].step()
			sum += rates[n.id]
		}
		if sum > w.setup.OriginLimit {
			w.checker.Failf(check.OriginLimit, "the keepers would spend %d reads a second", sum)
		}
		return w.Now() >= until
	})
}

func twoNodes(kind pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := watched(l)
		setup.Nodes, setup.Shards[0] = 2, kind
		return setup
	}
}

// divideLocks leaves the first node with only the primary and the second with only the replicas. It returns the first.
func (w *World) divideLocks() *node {
	_, primary, a, b := w.firstShard()
	w.pass(second)
	w.cutFromNodes(w.nodes[0], true, true, 6*second)
	w.cutFromMembers(w.nodes[:1], []*pgmodel.Member{a, b}, 6*second)
	w.cutFromMembers(w.nodes[1:], []*pgmodel.Member{primary}, 6*second)
	w.watchBudgets(6 * second)
	w.pass(w.Between(3*second, 4*second))
	return w.nodes[0]
}

var (
	unwatched = append([]check.Promise{check.Interlock}, stale...)
	overspent = []check.Promise{check.OriginLimit}
)

// interlocks are histories in which a server takes writes that some keeper knows nothing of, if the interlock is careless.
var interlocks = []history{
	{rule: flaw.Hold, breaks: unwatched, Scenario: Scenario{"a replica is promoted out of reach", watched, func(w *World) {
		w.promoteHidden(func(_, _ *pgmodel.Member) {})
	}}},
	{rule: flaw.Hold, breaks: unwatched, Scenario: Scenario{"a standby that is not listed is promoted", watched, func(w *World) {
		m := w.addReplica(w.store.Shards[0], 6*second)
		w.pass(w.Between(0, second))
		w.promote(m, 5*second)
	}}},
	{rule: flaw.Hold, breaks: unwatched, Scenario: Scenario{"a marked member is promoted beside the primary", watched, func(w *World) {
		_, _, a, _ := w.firstShard()
		w.markOut(a, 5*second)
		w.pass(w.Between(0, 20*ms))
		w.promoteBeside(a, 4*second)
	}}},
	{rule: flaw.Triggers, breaks: stale, Scenario: Scenario{"the triggers are dropped while a replica is out of reach", watched, func(w *World) {
		w.promoteHidden(func(primary, _ *pgmodel.Member) { w.dropTriggers(primary.Shard(), 6*second) })
	}}},
	{rule: flaw.Prepared, breaks: stale, Scenario: Scenario{"a replica out of reach commits a prepared transaction", watched, func(w *World) {
		w.promoteHidden(func(primary, _ *pgmodel.Member) { w.prepare(primary.Shard(), 1500*ms) })
	}}},
	{rule: flaw.Presumed, breaks: stale, Scenario: Scenario{"a copy's data has left the next timeline admitted", watched, func(w *World) {
		w.promoteHidden(func(primary, _ *pgmodel.Member) {
			w.quiet = true
			w.pass(200 * ms)
			primary.Presume()
		})
		w.rouseClients()
	}}},
	{rule: flaw.LateRead, breaks: stale, Scenario: Scenario{"a keeper that has lost the new primary hears late from etcd", watched, func(w *World) {
		_, _, successor, _ := w.firstShard()
		w.pass(second)
		blind := w.splitKeepers(successor, 5*second)
		w.delay("a watch", &blind.watchDelay, 4*second, 4*second)
		w.promote(successor, 5*second)
	}}},
	{rule: flaw.FormerLists, breaks: stale, Scenario: Scenario{"a new member is promoted before every node lists it", watched, func(w *World) {
		w.pass(second)
		late := w.keeper(1)
		late.etcd.Shut()
		w.last(6*second, late.etcd.Open, "%s is cut off from etcd", late.id)
		w.cutFromNodes(late, true, true, 6*second)
		m := w.addReplica(w.store.Shards[0], 0)
		w.pass(w.Between(0, second))
		w.promote(m, 6*second)
	}}},
	{rule: flaw.Tripwire, breaks: stale, Scenario: Scenario{"etcd is restored while no node runs", watched, func(w *World) { w.forgetFailover(true) }}},
	{rule: flaw.WriteBack, breaks: stale, Scenario: Scenario{"etcd is restored under running nodes", watched, func(w *World) { w.forgetFailover(false) }}},
	{rule: flaw.Apart, breaks: []check.Promise{check.Interlock}, Scenario: Scenario{"a deposed primary commits in sight, and then out of it", watched, func(w *World) {
		_, primary, successor, _ := w.firstShard()
		w.pass(second)
		if w.Chance(0.5) {
			w.splitKeepers(primary, 8*second)
		}
		w.promote(successor, 9*second)
		w.obedient = false
		w.pass(2 * second)
		if w.Chance(0.7) {
			w.hide(primary, 7*second)
		}
		w.pass(3500 * ms)
		// Its writes may be the ones that the operator keeps.
		before := w.counts
		if w.pass(2 * second); w.counts.Hits+w.counts.Waited > before.Hits+before.Waited {
			w.checker.Failf(check.Interlock, "reads are answered beside a second primary")
		}
	}}},
	{rule: flaw.NamedLock, breaks: overspent, Scenario: Scenario{"each keeper has the lock of another primary", twoNodes(pgmodel.Async), func(w *World) {
		_, _, successor, _ := w.firstShard()
		old := w.divideLocks()
		old.etcd.Shut()
		w.last(2*second, old.etcd.Open, "%s is cut off from etcd", old.id)
		w.promote(successor, 2*second)
	}}},
	{rule: flaw.Acks, breaks: overspent, Scenario: Scenario{"one keeper has the primary's lock, and the other a majority", twoNodes(pgmodel.Undeclared), func(w *World) {
		shard := w.store.Shards[0]
		w.redeclare(shard)
		w.divideLocks()
		late := w.nodes[1]
		late.etcd.Shut()
		w.last(2*second, late.etcd.Open, "%s is cut off from etcd", late.id)
		w.redeclare(shard)
	}}},
	{breaks: stale, Scenario: Scenario{"the primary restarts as a standby beside a deposed one that has admitted itself", watched, func(w *World) {
		_, primary, successor, _ := w.firstShard()
		w.pass(second)
		w.restartAsStandby(primary, second)
		w.pass(100 * ms)
		w.promote(successor, 6*second)
		w.obedient = w.Chance(0.5)
		w.pass(2500 * ms)
		w.restartAsStandby(successor, 0)
	}}},
	{breaks: stale, Scenario: Scenario{"a replica follows a deposed primary that has taken the new one's history", watched, func(w *World) {
		_, primary, successor, _ := w.firstShard()
		w.pass(second)
		w.restartAsStandby(primary, w.Between(100*ms, second))
		if w.Chance(0.5) {
			w.hide(primary, 6*second)
		}
		w.pass(50 * ms)
		w.promote(successor, 6*second)
		w.obedient = false
	}}},
	{breaks: stale, Scenario: Scenario{"the primary answers again after its twin was named, with no interlock", func(l *virtual.Loop) Setup {
		setup := watched(l)
		setup.InterlockOff = true
		return setup
	}, func(w *World) {
		_, primary, successor, _ := w.firstShard()
		w.pass(second)
		w.hide(successor, w.Between(3*second, 5*second))
		w.restartAsStandby(primary, 200*ms)
		w.pass(50 * ms)
		w.promote(successor, 7*second)
	}}},
	{breaks: stale, Scenario: Scenario{"a twin first answers while the primary restarts", watched, func(w *World) {
		_, primary, successor, _ := w.firstShard()
		w.pass(second)
		w.restartAsStandby(primary, second)
		w.pass(50 * ms)
		w.promote(successor, 6*second)
		w.pass(500 * ms)
		lost := w.counts.Lost
		w.restartAsStandby(successor, second)
		if w.pass(second); w.counts.Lost > lost {
			w.checker.Failf(check.ReadYourWrites, "a session was told of a loss, though the named primary has kept its log")
		}
	}}},
	{breaks: stale, Scenario: Scenario{"one keeper hears late that an idle new primary has been named", watched, func(w *World) {
		_, _, successor, _ := w.firstShard()
		w.pass(second)
		w.quiet = true
		w.pass(200 * ms)
		w.delay("a watch", &w.keeper(w.IntN(2)).watchDelay, second, second)
		toldAt := map[placement.NodeID]clock.Instant{}
		w.network.watch = func(_, to placement.NodeID, message protocol.Message) {
			switch report := message.Report; {
			case report == nil:
			case report.History.Timeline == 2:
				toldAt[to] = cmp.Or(toldAt[to], w.network.nodes[to].process.now())
			case toldAt[to] != 0 && report.Unanimous > toldAt[to]:
				w.checker.Failf(check.Recovery, "%s is told that the failover has been undone", to)
			}
		}
		w.promote(successor, 2*second)
		w.pass(second)
		w.rouseClients()
	}}},
	{breaks: stale, Scenario: Scenario{"the named primary leaves the list after its twin was passed over", watched, func(w *World) {
		shard, primary, successor, _ := w.firstShard()
		w.pass(second)
		w.restartAsStandby(primary, 200*ms)
		w.pass(50 * ms)
		w.promote(successor, 9*second)
		w.pass(2 * second)
		w.disown(shard, 6*second)
	}}},
	{rule: flaw.Confine, breaks: stale, Scenario: Scenario{"the application goes on writing to a bucket's old shard", busy(pgmodel.Async, pgmodel.Async), func(w *World) {
		w.moveRange(w.store.Keys[0], w.store.Shards[1], false)
		w.pass(3 * second)
	}}},
	{rule: flaw.Drain, breaks: stale, Scenario: Scenario{"a write is open while its bucket moves", busy(pgmodel.Async, pgmodel.Async), func(w *World) {
		open := w.store.Shards[0].Primary.Begin()
		for ; open == nil; open = w.store.Shards[0].Primary.Begin() {
			w.Run(ms)
		}
		w.moveRange(w.store.Keys[0], w.store.Shards[1], false)
		w.pass(w.Between(0, second))
		w.Until(ms, func() bool { return open.Commit(w.store.Keys, func(pgmodel.Receipt) {}) })
	}}},
	{rule: flaw.Unrecorded, breaks: stale, Scenario: Scenario{"a keeper that cannot write the record reaches the new primary", watched, func(w *World) {
		_, _, successor, _ := w.firstShard()
		w.pass(second)
		blind := w.splitKeepers(successor, 5*second)
		for _, n := range slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == blind }) {
			n.etcd.Shut()
			w.last(5*second, n.etcd.Open, "%s is cut off from etcd", n.id)
		}
		w.promote(successor, 5*second)
	}}},
	{rule: flaw.AnyMember, breaks: unwatched, Scenario: Scenario{"two replicas are promoted to one timeline number", watched, func(w *World) {
		_, primary, successor, twin := w.firstShard()
		w.pass(second)
		if w.Chance(0.5) {
			w.separateMember(twin, second) // Otherwise even the forks may be the same.
			w.pass(200 * ms)
		}
		w.crashMember(primary, 6*second)
		w.pass(50 * ms)
		w.promote(successor, 6*second)
		w.obedient = false
		w.pass(second)
		lossless := !primary.Shard().MayHaveLostWrites()
		w.promoteBeside(twin, 4*second)
		if w.pass(4 * second); lossless && w.counts.Lost > 0 {
			w.checker.Failf(check.ReadYourWrites, "a session was told of a loss, though the record tells the two apart")
		}
	}}},
	{rule: flaw.Record, breaks: stale, Scenario: Scenario{"the named primary leaves the list while the deposed one runs", watched, func(w *World) {
		shard, _, successor, _ := w.firstShard()
		w.pass(second)
		w.promote(successor, 9*second)
		w.pass(2 * second)
		w.disown(shard, 6*second)
		for _, n := range w.nodes {
			if w.Chance(0.7) {
				w.killNode(n, w.Between(0, 300*ms))
			}
		}
	}}},
	{rule: flaw.Seal, breaks: stale, Scenario: Scenario{"a replica is lost before the set-up reaches it", func(l *virtual.Loop) Setup {
		setup := watched(l)
		setup.Unsealed = true
		return setup
	}, func(w *World) {
		w.promoteHidden(func(primary, successor *pgmodel.Member) {
			w.separateMember(successor, 2*second)
			w.setUp(primary.Shard(), 0)
		})
	}}},
}

func TestTheInterlock(t *testing.T) {
	t.Parallel()
	for _, h := range interlocks {
		t.Run(h.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, h.Scenario, 30)
		})
	}
}
