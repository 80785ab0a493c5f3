package sim

import (
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
)

const second = time.Second

// history is a sequence of events that breaks a promise once one rule is removed. The seed
// varies only its timing and the clients' choices.
type history struct {
	Scenario
	rule   flaw.Flaw
	breaks []check.Promise
}

var stale = []check.Promise{check.ReadYourWrites, check.BoundedStaleness, check.StrictReads, check.Answers}

// busy is three nodes whose clients keep writing and reading a few keys.
func busy(shards ...pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		return Setup{
			Shards: shards, Nodes: 3, Buckets: 4, Keys: 12, OriginLimit: 200, StoreBytes: 16 << 10,
			Clients: 4, Think: 15 * ms, Writes: virtual.Pick(l, 0.02, 0.2), Strict: 0.1,
		}
	}
}

// evicting is busy with more keys than fit.
func evicting(shards ...pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := busy(shards...)(l)
		setup.Keys, setup.StoreBytes, setup.Writes = 24, 1<<10, 0.3
		return setup
	}
}

// alone is busy with one node, which has no other keeper to turn to.
func alone(shards ...pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := busy(shards...)(l)
		setup.Nodes = 1
		return setup
	}
}

// promoteSource switches over to the replica that is being streamed from.
func (w *World) promoteSource() *pgmodel.Member {
	shard, _, source, other := w.firstShard()
	if len(source.Streams()) == 0 {
		source = other
	}
	for !shard.Promote(source, true) {
		w.Run(ms)
	}
	w.promoted(source, 10*ms)
	w.pass(700 * ms)
	return source
}

func (w *World) firstShard() (shard *pgmodel.Shard, primary, a, b *pgmodel.Member) {
	shard = w.store.Shards[0]
	return shard, shard.Members[0], shard.Members[1], shard.Members[2]
}

var histories = []history{
	{rule: flaw.Unannounced, breaks: stale, Scenario: Scenario{"a primary shows DDL before its sign", busy(pgmodel.Solo), func(w *World) {
		w.delay("showing", &w.store.Shards[0].ShowDelay, 300*ms, second)
		w.undoDDL(w.store.Shards[0])
	}}},
	{rule: flaw.Gap, breaks: stale, Scenario: Scenario{"rows change while both streams are lost", busy(pgmodel.Quorum), func(w *World) {
		w.breakStreams(w.store.Shards[0].Members...)
		w.store.Shards[0].Primary.Write(w.store.Keys, func(pgmodel.Receipt) {})
	}}},
	{rule: flaw.Filter, breaks: stale, Scenario: Scenario{"a commit names its keys by a filter", busy(pgmodel.Quorum), func(w *World) {
		w.writeHugely(w.store.Shards[0], 3*second)
	}}},
	{rule: flaw.Plain, breaks: stale, Scenario: Scenario{"a write is open across a change of the catalog", busy(pgmodel.Quorum), func(w *World) {
		w.straddle(w.store.Shards[0], second)
	}}},
	{rule: flaw.Straddle, breaks: stale, Scenario: Scenario{"a write is open while its table is published", busy(pgmodel.Quorum), func(w *World) {
		w.straddle(w.store.Shards[0], 2*second)
	}}},
	{rule: flaw.Misread, breaks: stale, Scenario: Scenario{"a write is decoded before the keeper hears of a new key", busy(pgmodel.Solo), func(w *World) {
		w.alterSlowly(w.store.Shards[0])
	}}},
	{rule: flaw.Registration, breaks: stale, Scenario: Scenario{"a slot moves away from a node and back", busy(pgmodel.Quorum), func(w *World) {
		n := w.addNode()
		w.pass(3 * second)
		w.kill(n)
		w.deregister(n)
		w.pass(2500 * ms)
		w.start(n)
	}}},
	{rule: flaw.Fence, breaks: stale, Scenario: Scenario{"a fill arrives after a newer row was evicted", evicting(pgmodel.Quorum), func(w *World) {
		w.badWeather(0.1, 3*second)
	}}},
	{rule: flaw.UpperBound, breaks: []check.Promise{check.ReadYourWrites}, Scenario: Scenario{"a fill sees past its lower bound", evicting(pgmodel.Solo), func(w *World) {
		w.delay("decoding", &w.store.Shards[0].StreamDelay, 300*ms, 3*second)
	}}},
	{rule: flaw.Durability, breaks: []check.Promise{check.Answers}, Scenario: Scenario{"a primary shows a commit that no replica has", alone(pgmodel.Quorum), func(w *World) {
		primary := w.promoteSource()
		w.separateMember(primary, second)
		w.pass(100 * ms)
		virtual.Pick(w.Loop, primary.CancelWaits, func() { w.crashMember(primary, 10*ms) })()
	}}},
	{rule: flaw.Fork, breaks: stale, Scenario: Scenario{"a promotion erases cached rows", busy(pgmodel.Async), func(w *World) {
		shard, primary, _, b := w.firstShard()
		w.separateMember(b, 500*ms)
		w.pass(400 * ms)
		w.crashMember(primary, second)
		shard.Promote(b, false)
		w.promoted(b, 500*ms)
		w.pass(4 * second)
	}}},
	{rule: flaw.Visibility, breaks: stale, Scenario: Scenario{"a primary streams a commit before it shows it", func(l *virtual.Loop) Setup {
		setup := evicting(pgmodel.Solo)(l)
		setup.Think, setup.OriginLimit = 3*ms, 2000
		return setup
	}, func(w *World) { w.pass(2 * second) }}},
	{rule: flaw.Confirm, breaks: []check.Promise{check.Harmless}, Scenario: Scenario{"a streamed replica is promoted and accepts any standby", busy(pgmodel.Wildcard), func(w *World) {
		shard, primary, _, _ := w.firstShard()
		w.crashMember(primary, second)
		w.failOver(shard, true, 100*ms, second)
	}}},
	{rule: flaw.SyncNames, breaks: stale, Scenario: Scenario{"a spare replaces a replica that keeps answering", busy(pgmodel.Quorum), func(w *World) {
		shard, primary, a, b := w.firstShard()
		shard.SwapInSpare(b, 500*ms)
		w.pass(second)
		w.separateMember(a, 3*second)
		if w.Chance(0.5) {
			w.hide(primary, 3*second) // Its own answers would cover its commits.
		}
		w.last(3*second, func() { shard.Rejoin(b) }, "the spare is in")
	}}},
	{rule: flaw.CatchUp, breaks: stale, Scenario: Scenario{"a replica comes back without what it had acknowledged", busy(pgmodel.Quorum), func(w *World) {
		shard, primary, a, b := w.firstShard()
		w.separateMember(a, 4*second)
		w.pass(500 * ms)
		w.crashMember(primary, 3*second)
		shard.Replace(b, 1000)
	}}},
	{rule: flaw.Zombie, breaks: stale, Scenario: Scenario{"a deposed primary keeps answering and streaming", alone(pgmodel.Quorum), func(w *World) {
		zombie := w.promoteSource()
		w.failOver(zombie.Shard(), true, 0, 3*second)
		for range 300 {
			w.pass(10 * ms)
			zombie.WriteElsewhere()
			zombie.CancelWaits()
		}
	}}},
	{rule: flaw.Fingerprint, breaks: stale, Scenario: Scenario{"rows change with no event in the stream", busy(pgmodel.Quorum), func(w *World) {
		for range 5 {
			w.rewriteTable(w.store.Shards[0], false)
			w.pass(w.Between(0, 400*ms))
		}
	}}},
	{rule: flaw.TableCutoff, breaks: stale, Scenario: Scenario{"a table is altered and truncated", busy(pgmodel.Quorum), func(w *World) {
		for i := range 4 {
			w.rewriteTable(w.store.Shards[0], i%2 == 1)
			w.pass(w.Between(0, 400*ms))
		}
	}}},
	{rule: flaw.Prune, breaks: []check.Promise{check.ReadYourWrites}, Scenario: Scenario{"one node drops a position that another has not reached", busy(pgmodel.Quorum), func(w *World) {
		w.slowQueries(w.nodes[0], w.store.Shards[0].Primary, 1250*ms, 3*second)
		w.cutFromNodes(w.nodes[2], true, true, 1500*ms)
	}}},
	{rule: flaw.Ownership, breaks: stale, Scenario: Scenario{"a range leaves a lagging shard", busy(pgmodel.Quorum, pgmodel.Quorum), func(w *World) {
		w.delay("decoding", &w.store.Shards[0].StreamDelay, second, 2*second)
		w.pass(200 * ms)
		w.moveRange(w.store.Keys[0], w.store.Shards[1], true)
	}}},
	{rule: flaw.Epoch, breaks: []check.Promise{check.ReadYourWrites}, Scenario: Scenario{"a node has not heard of a move", busy(pgmodel.Quorum, pgmodel.Quorum), func(w *World) {
		n := virtual.Pick(w.Loop, w.nodes...)
		w.cutFromNodes(n, true, true, 1500*ms)
		// The new owner or etcd would tell it, and it would then refuse the key whatever the token says.
		for _, shard := range w.store.Shards {
			w.cutFromMembers([]*node{n}, shard.Members, 1500*ms)
		}
		n.ownersLateUntil = w.Now() + 1500*ms
		w.moveRange(w.store.Keys[0], w.store.Shards[1], false)
	}}},
	{rule: flaw.Horizon, breaks: []check.Promise{check.BoundedStaleness}, Scenario: Scenario{"a node is cut off from the store and the others", busy(pgmodel.Quorum), func(w *World) {
		w.cutFromMembers(w.nodes[:1], w.store.Shards[0].Members, 4*second)
		w.delay("decoding", &w.store.Shards[0].StreamDelay, 3*second, 4*second)
	}}},
	{rule: flaw.Token, breaks: []check.Promise{check.ReadYourWrites}, Scenario: Scenario{"a session reads its write under lag", busy(pgmodel.Quorum), func(w *World) {
		w.delay("decoding", &w.store.Shards[0].StreamDelay, second, 2*second)
	}}},
	{rule: flaw.Limit, breaks: []check.Promise{check.OriginLimit}, Scenario: Scenario{"a stampede meets a bypass", evicting(pgmodel.Quorum), func(w *World) {
		w.stampede(w.store.Shards[0], 2*second)
	}}},
	{rule: flaw.Handover, breaks: []check.Promise{check.OriginLimit}, Scenario: Scenario{"the guard loses its lock and does not know", func(l *virtual.Loop) Setup {
		setup := busy(pgmodel.Solo)(l)
		setup.Nodes, setup.Keys = 2, 200
		return setup
	}, func(w *World) {
		shard := w.store.Shards[0]
		w.stampede(shard, 3*second)
		w.cutFromNodes(w.nodes[0], true, true, 3*second)
		w.pass(w.Between(second, 1500*ms))
		w.endSessions(virtual.Pick(w.Loop, w.nodes...), shard.Primary, 400*ms)
	}}},
}

// These once broke a promise, or the recovery.
var regressions = []Scenario{
	{"replicas replay late and the primary has flushed a write that it does not show", busy(pgmodel.Quorum), func(w *World) {
		shard := w.store.Shards[0]
		w.delayReplicas(shard, 4*second, 5*second)
		w.delay("showing", &shard.ShowDelay, 50*ms, 5*second)
	}},
	{"replicas replay late and the primary has flushed a catalog change", busy(pgmodel.Quorum), func(w *World) {
		shard := w.store.Shards[0]
		w.delayReplicas(shard, 4*second, 4*second)
		w.pass(2500 * ms)
		w.delay("showing", &shard.ShowDelay, 500*ms, second)
		w.rewriteTable(shard, false)
	}},
	{"a primary that fills for late replicas is deposed or restarts", busy(pgmodel.Quorum), func(w *World) {
		shard, primary, a, _ := w.firstShard()
		w.delayReplicas(shard, 3*second, 6*second)
		w.pass(2 * second)
		if w.Chance(0.5) {
			w.separateMember(primary, 2*second)
			w.After(50*ms, virtual.Pick(w.Loop, primary.CancelWaits, func() { w.crashMember(primary, 10*ms) }))
		}
		w.cutFromMembers(w.nodes, []*pgmodel.Member{a}, 4*second)
		w.failOver(shard, true, 200*ms, 3*second)
		for range 300 {
			w.pass(10 * ms)
			primary.WriteElsewhere()
		}
	}},
	{"a replica is promoted while it creates a slot", alone(pgmodel.Quorum), func(w *World) {
		shard, primary, a, b := w.firstShard()
		w.quiet = true
		w.pauseMember(primary, second)
		w.breakStreams(a, b)
		w.failOver(shard, true, 400*ms, second)
	}},
	{"an idle primary's log ends inside a record", alone(pgmodel.Solo), func(w *World) {
		w.quiet = true
		w.pass(200 * ms)
		w.store.Shards[0].Primary.FlushPartOfRecord()
		w.pass(3 * second)
	}},
	{"a primary flushes a catalog change before it shows it", busy(pgmodel.Solo), func(w *World) {
		shard := w.store.Shards[0]
		w.delay("showing", &shard.ShowDelay, 20*ms, 3*second)
		for range 30 {
			w.rewriteTable(shard, false)
			w.pass(100 * ms)
		}
	}},
	{"a range moves after a failover has lost writes", busy(pgmodel.Async, pgmodel.Quorum), func(w *World) {
		shard, primary, _, _ := w.firstShard()
		w.separateMember(primary, 300*ms)
		w.failOver(shard, false, 200*ms, 100*ms)
		w.pass(200 * ms)
		w.moveRange(w.store.Keys[0], w.store.Shards[1], false)
	}},
	{"two timelines reach one epoch by different moves", alone(pgmodel.Async, pgmodel.Solo), func(w *World) {
		primary := w.promoteSource()
		w.separateMember(primary, second)
		for _, key := range []*pgmodel.Key{w.store.Keys[0], w.store.Keys[2]} {
			w.moveRange(key, w.store.Shards[1], false)
			w.pass(w.Between(0, 20*ms))
		}
		w.failOver(primary.Shard(), false, 300*ms, 500*ms)
	}},
	{"both replicas are marked out and back in", busy(pgmodel.Quorum), func(w *World) {
		_, primary, a, b := w.firstShard()
		w.markOut(a, 2*second)
		w.markOut(b, 2*second)
		w.separateMember(primary, 4*second)
		w.pass(200 * ms)
		primary.CancelWaits()
	}},
}

func TestRegressions(t *testing.T) {
	t.Parallel()
	for _, s := range regressions {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, s, 40)
		})
	}
}

func TestHistories(t *testing.T) {
	t.Parallel()
	for _, h := range histories {
		t.Run(h.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, h.Scenario, 20)
		})
	}
}

// An uncached spelling would never be named by the stream, and so never change.
func TestAnotherSpellingOfAKeyIsRefused(t *testing.T) {
	t.Parallel()
	var got []cache.Status
	result := Scenario{"spelling", busy(pgmodel.Solo), func(w *World) {
		for _, name := range []string{"trips:01", "trips:+1", "trips:1 "} {
			key := &pgmodel.Key{Name: name}
			w.ask(w.holders(key)[0], &request{Read: check.Read{Key: key}, answered: func(a cache.Answer) { got = append(got, a.Status) }})
		}
		w.pass(second)
	}}.Run(1, nil)
	if result.Violation != nil || !slices.Equal(got, []cache.Status{cache.Invalid, cache.Invalid, cache.Invalid}) {
		t.Errorf("got %v, and violation %v", got, result.Violation)
	}
}

func TestTenTimesTramline(t *testing.T) {
	if !*largeFlag {
		t.Skip("640 shards and 200 nodes take minutes and gigabytes; pass -large")
	}
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	keepsPromises(t, Scenario{"large", func(*virtual.Loop) Setup {
		return Setup{
			Shards: slices.Repeat([]pgmodel.Kind{pgmodel.Quorum}, 640), Nodes: 200, Registered: true, Buckets: 1280, Keys: 5120,
			OriginLimit: 100, StoreBytes: 64 << 10, Clients: 200, Think: 20 * ms, Writes: 0.05, Strict: 0.02,
		}
	}, func(w *World) {
		w.killNode(w.nodes[7], second)
		w.pauseNode(w.nodes[8], second)
		w.playFaults(slices.Concat(memberFaults, dataFaults), 30*ms, second)
	}}, 1)
}
