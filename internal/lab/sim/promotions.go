package sim

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// Promotions keeps failing over, mostly with no operator, while the lists, the set-up and etcd change.
var Promotions = Scenario{Name: "promotions", Setup: func(l *virtual.Loop) Setup {
	setup := randomSetup(l)
	for i := range setup.Shards {
		setup.Shards[i] = virtual.Pick(l, pgmodel.Async, pgmodel.Async, pgmodel.Async, pgmodel.Undeclared, pgmodel.Quorum, pgmodel.Wildcard)
	}
	setup.Unsealed, setup.Strict = l.Chance(0.15), virtual.Pick(l, 0.05, 0.3)
	return setup
}, Play: func(w *World) {
	if w.setup.Unsealed {
		for _, shard := range w.store.Shards {
			w.setUp(shard, w.span())
		}
	}
	w.obedient = w.Chance(0.5)
	kinds := slices.Concat(w.some(interlockFaults, 2, 4, len(interlockFaults)), w.some(nodeFaults, 0, 1, 3), w.some(faultKinds, 0, 2, 5))
	kinds = append(kinds, func(w *World, t target) { w.failOver(t.shard, w.Chance(0.3), 0, t.d) })
	w.playFaults(kinds, virtual.Pick(w.Loop, 300*ms, time.Second, 2*time.Second), 7*time.Second)
}}

// some draws one of the counts, and so many of the kinds.
func (w *World) some(kinds []faultKind, counts ...int) []faultKind {
	kinds = slices.Clone(kinds)
	w.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	return kinds[:virtual.Pick(w.Loop, counts...)]
}

// mostServers bounds a shard's growth.
const mostServers = 5

var interlockFaults = []faultKind{
	func(w *World, t target) { w.unlist(t.member, t.d) },
	func(w *World, t target) { w.disown(t.shard, t.d) },
	func(w *World, t target) {
		if len(t.shard.Members) > 1 && len(t.shard.Members) < mostServers {
			w.promoteSoon(w.addReplica(t.shard, t.d), t.d)
		}
	},
	func(w *World, t target) {
		if virtual.Pick(w.Loop, w.markOut, w.unlist)(t.member, t.d) {
			w.promoteSoon(t.member, t.d)
		}
	},
	func(w *World, t target) {
		if virtual.Pick(w.Loop, w.markOut, w.unlist)(t.member, t.d+ms) {
			w.promoteBeside(t.member, t.d)
		}
	},
	func(w *World, t target) {
		w.hide(t.member, t.d+ms)
		w.promoteBeside(t.member, t.d)
	},
	func(w *World, t target) {
		w.hide(t.member, time.Second+t.d)
		w.promoteSoon(t.member, time.Second)
	},
	// The keepers each see one side of a failover.
	func(w *World, t target) {
		w.cutFromMembers([]*node{t.node}, []*pgmodel.Member{t.member}, time.Second+t.d)
		w.cutFromMembers([]*node{virtual.Pick(w.Loop, w.nodes...)}, []*pgmodel.Member{t.shard.Primary}, w.span())
		w.promoteSoon(t.member, time.Second)
	},
	func(w *World, t target) {
		w.hide(t.shard.Primary, t.d)
		w.failOver(t.shard, false, w.Between(0, t.d), w.span())
	},
	func(w *World, t target) { w.restartAsStandby(t.shard.Primary, t.d/4) },
	func(w *World, t target) {
		if old := t.shard.Primary; t.shard.Promote(t.member, false) {
			w.promoted(t.member, time.Second+t.d)
			w.restartAsStandby(old, t.d/4)
		}
	},
	func(w *World, t target) { w.prepare(t.shard, t.d) },
	func(w *World, t target) { w.setUp(t.shard, 0) },
	func(w *World, t target) { w.dropTriggers(t.shard, t.d) },
	func(w *World, t target) { w.restoreEtcd(t.shard, time.Second+t.d, w.Chance(0.5)) },
	func(w *World, t target) { w.order(t.shard.Primary) },
	func(w *World, t target) { w.redeclare(t.shard) },
}

// hide cuts a member off from every node, even those to come.
func (w *World) hide(m *pgmodel.Member, d time.Duration) {
	w.cut([]path{{member: m}}, d, "%s is out of every node's reach", m.Name)
}

// promoteSoon promotes one replica within d, if the operator is then willing. The old primary goes on for a while.
func (w *World) promoteSoon(m *pgmodel.Member, d time.Duration) {
	w.last(w.Between(0, d), func() {
		if m.Shard().Promote(m, false) {
			w.promoted(m, w.span())
		}
	}, "%s is to be promoted", m.Name)
}

// promoteBeside promotes a replica beside the primary, and rewinds it after d. No keeper must be able to admit it until then.
func (w *World) promoteBeside(m *pgmodel.Member, d time.Duration) {
	if shard := m.Shard(); w.entries[shard.Number].record.Server != m.Name && shard.PromoteBeside(m) {
		w.last(d, func() { shard.Rejoin(m) }, "%s is promoted beside the primary", m.Name)
	}
}

func (w *World) restartAsStandby(m *pgmodel.Member, d time.Duration) {
	standing := w.Between(0, 500*ms)
	m.Crash()
	w.After(d, func() { m.RestartAsStandby(standing) })
	w.last(d+standing, func() {}, "%s crashes, and starts as a standby", m.Name)
}

// prepare has a client's transaction wait for d between the two phases of its commit.
func (w *World) prepare(shard *pgmodel.Shard, d time.Duration) {
	prepared := shard.Primary.Prepare()
	if prepared == nil {
		return
	}
	end, c := w.begin("shard %d has a prepared transaction", shard.Number), virtual.Pick(w.Loop, w.clients...)
	w.After(d, func() {
		w.Until(10*ms, func() bool {
			over := prepared.Commit(w.store.Keys, func(receipt pgmodel.Receipt) { c.committed(receipt, false) })
			if over {
				end()
			}
			return over
		})
	})
}

// setUp runs the set-up after d, and again if a failover loses it.
func (w *World) setUp(shard *pgmodel.Shard, d time.Duration) {
	if w.setup.InterlockOff {
		return
	}
	end, ran := w.begin("shard %d is to be set up", shard.Number), false
	w.After(d, func() {
		w.Until(100*ms, func() bool {
			if !ran || !shard.Primary.Sealed() {
				ran = shard.Primary.SetUp(true)
			}
			done := ran && !slices.ContainsFunc(shard.Members, func(m *pgmodel.Member) bool { return !m.Sealed() })
			if done {
				end()
			}
			return done
		})
	})
}

// dropTriggers leaves a shard without the interlock for d.
func (w *World) dropTriggers(shard *pgmodel.Shard, d time.Duration) {
	if !w.misled && !w.setup.InterlockOff && shard.Primary.SetUp(false) {
		w.forgetful = true
		w.logf("shard %d's triggers are dropped", shard.Number)
		w.setUp(shard, d)
	}
}

// restoreEtcd takes a shard's record back after d, perhaps while no node runs.
func (w *World) restoreEtcd(shard *pgmodel.Shard, d time.Duration, stopNodes bool) {
	restore := w.snapshotEtcd(shard)
	w.last(d, func() {
		if stopNodes {
			for _, n := range w.nodes {
				w.killNode(n, w.Between(ms, 500*ms))
			}
		}
		restore()
	}, "etcd has a snapshot")
}
