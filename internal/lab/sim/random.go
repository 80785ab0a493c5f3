package sim

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// Random draws a small cluster, a few kinds of fault, and then overlapping faults of those kinds.
// With few kinds at a time, the rare meetings of any two or three come up far more often.
var Random = randomAmong(faultKinds)

func randomAmong(all []faultKind) Scenario {
	return Scenario{Name: "random", Setup: randomSetup, Play: func(w *World) {
		w.playFaults(w.some(all, 3, 5, 8, len(all)), virtual.Pick(w.Loop, 300*ms, time.Second), 5*time.Second)
	}}
}

// Endurance lasts long enough for logs to be trimmed, nodes forgotten and senders to time out.
var Endurance = Scenario{Name: "endurance", Setup: randomSetup, Play: func(w *World) {
	w.longest = 25 * time.Second
	w.playFaults(faultKinds, 3*time.Second, time.Minute)
}}

func randomSetup(l *virtual.Loop) Setup {
	s := Setup{
		Nodes: virtual.Pick(l, 1, 2, 3, 3, 4), Buckets: 4, Keys: virtual.Pick(l, 4, 12, 40),
		OriginLimit: virtual.Pick(l, 20, 60, 200), StoreBytes: virtual.Pick[int64](l, 1<<10, 2<<10, 16<<10),
		Clients: 2 + l.IntN(4), Think: virtual.Pick(l, 15*ms, 40*ms, 150*ms),
		Writes: virtual.Pick(l, 0.02, 0.15, 0.4), Strict: virtual.Pick(l, 0, 0.05, 0.3), Concurrent: virtual.Pick(l, 0, 0.1, 0.4),
	}
	s.InterlockOff = l.Chance(0.15)
	for range 1 + l.IntN(2) {
		s.Shards = append(s.Shards, virtual.Pick(l, pgmodel.Quorum, pgmodel.Quorum, pgmodel.Quorum, pgmodel.Quorum,
			pgmodel.Async, pgmodel.Async, pgmodel.Solo, pgmodel.Undeclared, pgmodel.Wildcard))
	}
	return s
}

// playFaults starts faults up to gap apart, for a while.
func (w *World) playFaults(kinds []faultKind, gap, d time.Duration) {
	for end := w.Now() + d; w.Now() < end && w.checker.Violation == nil; {
		shard := virtual.Pick(w.Loop, w.store.Shards...)
		virtual.Pick(w.Loop, kinds...)(w, target{
			node: virtual.Pick(w.Loop, w.nodes...), shard: shard, member: virtual.Pick(w.Loop, shard.Members...),
			d: w.span(),
		})
		w.pass(w.Between(0, virtual.Pick(w.Loop, gap/20, gap, gap)))
	}
}

// span draws a duration that is short, or near the tier's timeouts, or past the staleness bound.
func (w *World) span() time.Duration {
	return w.Between(0, virtual.Pick(w.Loop, 100*ms, 1500*ms, 4*time.Second, w.longest))
}

// target is what a fault may hit, and for how long.
type target struct {
	node   *node
	shard  *pgmodel.Shard
	member *pgmodel.Member
	d      time.Duration
}

type faultKind func(*World, target)

var faultKinds = slices.Concat(nodeFaults, networkFaults, memberFaults, dataFaults, interlockFaults)

var nodeFaults = []faultKind{
	func(w *World, t target) { w.killNode(t.node, t.d) },
	func(w *World, t target) { w.pauseNode(t.node, t.d) },
	func(w *World, t target) { w.restartNode(t.node, t.d) },
	func(w *World, t target) { w.cutFromEtcd(t.node, t.d) },
	func(w *World, t target) { w.stopEtcd(t.d) },
	func(w *World, t target) { w.troubleEtcd(virtual.Pick(w.Loop, 0.02, 0.1, 0.3), t.d) },
	func(w *World, t target) { w.delay(string(t.node.id)+"'s watch", &t.node.watchDelay, w.span(), t.d) },
	func(w *World, _ target) {
		if len(w.nodes) < w.setup.Nodes+2 {
			w.addNode()
		}
	},
}

var networkFaults = []faultKind{
	func(w *World, t target) { w.badWeather(virtual.Pick(w.Loop, 0.02, 0.1, 0.3), t.d) },
	func(w *World, t target) { w.cutFromNodes(t.node, w.Chance(0.7), w.Chance(0.7), t.d) },
	func(w *World, t target) { w.cutFromMembers([]*node{t.node}, t.shard.Members, t.d) },
	func(w *World, t target) { w.cutFromMembers([]*node{t.node}, []*pgmodel.Member{t.member}, t.d) },
	func(w *World, t target) { w.cutFromMembers(w.nodes, []*pgmodel.Member{t.member}, t.d) },
	func(w *World, t target) { w.slowQueries(t.node, t.member, w.span()/2, t.d) },
	func(w *World, t target) {
		for _, m := range t.shard.Members {
			w.endSessions(t.node, m, t.d/4)
		}
	},
	func(w *World, t target) { w.stampede(t.shard, t.d) },
}

var memberFaults = slices.Concat(serverFaults, rackFaults, streamFaults, primaryFaults)

var serverFaults = []faultKind{
	func(w *World, t target) { w.crashMember(t.member, t.d) },
	func(w *World, t target) { w.pauseMember(t.member, t.d) },
	func(w *World, t target) { w.separateMember(t.member, t.d) },
	func(w *World, t target) { w.delay(t.member.Name+"'s replay", &t.member.ApplyDelay, w.span(), t.d) },
	func(w *World, t target) { w.delay(t.member.Name+"'s log", &t.member.ReceiveDelay, w.span()/4, t.d) },
	func(w *World, t target) {
		w.delay(t.member.Name+"'s shard's decoding", &t.shard.StreamDelay, w.span(), t.d)
	},
	func(w *World, t target) {
		w.delay(t.member.Name+"'s shard's showing of commits", &t.shard.ShowDelay, w.span()/20, t.d)
	},
	// Only lag that outlasts a fill's own horizon sends fills to the primary, which may be slow to show commits.
	func(w *World, t target) {
		w.delayReplicas(t.shard, w.Between(1500*ms, 4*time.Second), 2*time.Second+t.d)
		w.delay(t.member.Name+"'s shard's showing of commits", &t.shard.ShowDelay, w.span()/10, 2*time.Second+t.d)
	},
	func(w *World, t target) { w.markOut(t.member, t.d) },
	func(w *World, t target) {
		w.begin("%s is rebuilt from a backup", t.member.Name)()
		t.shard.Replace(t.member, w.IntN(50))
	},
}

// Members that share a rack fail together, and one may come back from an older disk.
var rackFaults = []faultKind{
	func(w *World, t target) {
		w.separateMember(virtual.Pick(w.Loop, t.shard.Members...), 2*t.d)
		w.After(w.Between(0, t.d/2), func() {
			w.crashMember(t.shard.Primary, t.d)
			w.begin("%s is rebuilt from a backup", t.member.Name)()
			t.shard.Replace(t.member, w.IntN(1000))
		})
	},
}

var streamFaults = []faultKind{
	func(w *World, t target) { w.breakStreams(t.member) },
	func(w *World, t target) { w.breakStreams(t.shard.Members...) },
}

var primaryFaults = []faultKind{
	// Failovers matter most, so they come three times: with the old primary dead, frozen and alive.
	func(w *World, t target) {
		if old := t.shard.Primary; w.Chance(0.3) {
			old.FlushPartOfRecord()
		}
		w.After(2*ms, func() { w.crashMember(t.shard.Primary, t.d) })
		w.failOver(t.shard, w.Chance(0.5), w.Between(3*ms, 3*ms+t.d), w.span())
	},
	func(w *World, t target) {
		w.pauseMember(t.shard.Primary, t.d)
		w.failOver(t.shard, w.Chance(0.5), w.Between(0, t.d), w.span())
	},
	func(w *World, t target) {
		if w.Chance(0.5) {
			w.separateMember(t.shard.Primary, t.d)
		}
		w.failOver(t.shard, w.Chance(0.5), w.Between(0, t.d/2), w.span())
	},
	// A primary that restarts, or whose waits are cancelled, shows commits that no replica has.
	func(w *World, t target) {
		m := t.shard.Primary
		w.separateMember(m, t.d)
		w.last(t.d/3, virtual.Pick(w.Loop, m.CancelWaits, func() { w.crashMember(m, 10*ms) }), "%s is about to stop waiting", m.Name)
	},
}

var dataFaults = []faultKind{
	func(w *World, t target) { w.rewriteTable(t.shard, false) },
	func(w *World, t target) { w.rewriteTable(t.shard, true) },
	func(w *World, t target) { w.moveRange(virtual.Pick(w.Loop, w.store.Keys...), t.shard, false) },
	func(w *World, t target) { w.moveRange(virtual.Pick(w.Loop, w.store.Keys...), t.shard, true) },
	// One replica shows a catalog change long before the primary does, and the primary's keeper hears only the other.
	func(w *World, t target) {
		w.delay(t.member.Name+"'s replay", &t.member.ApplyDelay, w.span(), t.d)
		w.cutFromMembers([]*node{t.node}, []*pgmodel.Member{virtual.Pick(w.Loop, t.shard.Members...)}, t.d)
		w.delay(t.member.Name+"'s shard's showing of commits", &t.shard.ShowDelay, 300*ms, t.d)
		for range 4 {
			w.After(w.Between(0, t.d), func() { w.rewriteTable(t.shard, false) })
		}
	},
	func(w *World, t target) { w.straddle(t.shard, t.d) },
	func(w *World, t target) { w.writeHugely(t.shard, t.d) },
	func(w *World, t target) { w.undoDDL(t.shard) },
	func(w *World, t target) { w.writeInBulk(t.shard) },
	func(w *World, t target) { w.forgeTokens(t.d) },
	func(_ *World, t target) { t.shard.Primary.FlushPartOfRecord() },
	func(_ *World, t target) { t.shard.Primary.WriteElsewhere() },
	func(w *World, t target) {
		w.begin("%s's wall clock jumps", t.member.Name)()
		t.member.Clock.Offset += t.d
	},
}
