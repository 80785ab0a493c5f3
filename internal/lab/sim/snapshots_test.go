package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/protocol"
)

func TestSnapshotsAmongRandomFaults(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Random.WithSnapshots(), 400)
}

func TestSnapshotsOfListsAmongRandomFaults(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Lists.WithSnapshots(), 100)
}

func TestSnapshotsOfKeysThatMoveUnderLag(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"moves under lag", together(evicting(pgmodel.Quorum, pgmodel.Quorum)), movingUnderLag}, 20)
}

// These scenarios' own tests hold their needless alarms to a budget. Here only those with no excuse fail.
func TestSnapshotsThroughRestoresAndRarerFaults(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{scouting, Promotions, dropping, changingCopies, disturbedUndoing, disturbedRestore, movingAddresses, migrating, RandomRestarts} {
		t.Run(s.Name, func(t *testing.T) {
			failures, total := sweep(s.WithSnapshots().tolerating(check.Unwatched), *firstFlag, cmp.Or(*seedsFlag, 5), 10)
			for _, f := range failures {
				t.Errorf("seed %d: %v", f.seed, f.Violation)
			}
			if t.Logf("%+v", total.Snapshots); total.Snapshots.Reread == 0 {
				t.Error("no snapshot had to read again")
			}
		})
	}
}

// together gives a setup clients that write often, and mostly make snapshots and causal reads.
func together(setup func(*virtual.Loop) Setup) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		s := setup(l)
		s.Clients, s.Think, s.Writes, s.Snapshots = 6, 8*ms, 0.25, 0.45
		return s
	}
}

// movingUnderLag moves buckets to and fro between two shards, one of which reaches the nodes late.
func movingUnderLag(w *World) {
	late := virtual.Pick(w.Loop, w.store.Shards...)
	w.delay("decoding", &late.StreamDelay, w.Between(200*ms, 1500*ms), 8*second)
	w.pass(2 * second)
	for range 3 {
		w.cutFromNodes(virtual.Pick(w.Loop, w.nodes...), true, false, w.Between(0, second))
		w.moveRange(virtual.Pick(w.Loop, w.store.Keys...), virtual.Pick(w.Loop, w.store.Shards...), false)
		w.pass(2 * second)
	}
}

// migratingSlowly has a primary flush DDL well before it shows it.
func migratingSlowly(w *World) {
	shard := w.store.Shards[0]
	w.delay("showing", &shard.ShowDelay, 30*ms, 4*second)
	w.badWeather(0.1, 4*second)
	for range 12 {
		w.rewriteTable(shard, false)
		w.pass(300 * ms)
	}
}

// idleOnTwoShards has a client that takes a step of its own only now and then. No node holds every key.
func idleOnTwoShards(l *virtual.Loop) Setup {
	s := busy(pgmodel.Quorum, pgmodel.Quorum)(l)
	s.Nodes, s.Registered, s.Clients, s.Think, s.Writes = 4, true, 2, 300*ms, 0.2
	return s
}

// splitCommit has one commit write two rows, and moves the first to the other shard. Meanwhile one holder of the second hears nothing of its shard.
func (w *World) splitCommit() (moved, left *pgmodel.Key) {
	moved, left = w.store.Keys[0], w.store.Keys[2]
	w.pass(3 * second)
	deaf := virtual.Pick(w.Loop, w.holders(left)...)
	w.readOnce(deaf, left, read.Bounded, func(*request, cache.Answer) {})
	w.pass(100 * ms)
	w.network.drops = func(to *node, m protocol.Message) bool { return to == deaf && m.Shard == 0 && m.Report != nil }
	w.After(1500*ms, func() { w.network.drops = nil })
	w.store.Shards[0].Primary.Write([]*pgmodel.Key{moved, left}, func(pgmodel.Receipt) { w.counts.Writes++ })
	w.moveRange(moved, w.store.Shards[1], false)
	w.pass(300 * ms)
	return moved, left
}

var (
	torn    = []check.Promise{check.Snapshots}
	acausal = []check.Promise{check.CausalReads}
)

var snapshotHistories = []history{
	{rule: flaw.SpanLower, breaks: torn, Scenario: Scenario{"a fill sees past its lower bound", together(evicting(pgmodel.Solo)), func(w *World) {
		w.delay("showing", &w.store.Shards[0].ShowDelay, 20*ms, 3*second)
		w.delay("decoding", &w.store.Shards[0].StreamDelay, 100*ms, 3*second)
		w.pass(3 * second)
	}}},
	{rule: flaw.SpanWithin, breaks: torn, Scenario: Scenario{"a replica shows a fill the commit that it is replaying", together(evicting(pgmodel.Quorum)), func(w *World) {
		w.pass(2 * second)
	}}},
	{rule: flaw.SpanLog, breaks: torn, Scenario: Scenario{"one node has yet to hear of a failover that loses commits", together(busy(pgmodel.Async)), func(w *World) {
		shard := w.store.Shards[0]
		w.separateMember(shard.Primary, second)
		w.pass(100 * ms)
		deaf := virtual.Pick(w.Loop, w.nodes...)
		w.cutFromNodes(deaf, true, false, 2*second)
		w.cutFromMembers([]*node{deaf}, shard.Members, 2*second)
		w.crashMember(shard.Primary, 3*second)
		w.failOver(shard, false, 10*ms, second)
		w.pass(3 * second)
	}}},
	{rule: flaw.SpanCatalog, breaks: torn, Scenario: Scenario{"one node has heard of a migration", together(busy(pgmodel.Solo)), migratingSlowly}},
	{rule: flaw.SpanSolo, breaks: torn, Scenario: Scenario{"a fill shows a migration that its node has not heard of", together(evicting(pgmodel.Solo)), migratingSlowly}},
	{rule: flaw.SpanAhead, breaks: torn, Scenario: Scenario{"a fill shows what the feed has yet to reach", together(evicting(pgmodel.Solo)), migratingSlowly}},
	{rule: flaw.SpanMoves, breaks: torn, Scenario: Scenario{"half of a commit moves to another shard", idleOnTwoShards, func(w *World) {
		x, y := w.splitCommit()
		for c, i := w.clients[0], 0; i < 20; i++ {
			c.snapshot(c.aside(), []*pgmodel.Key{x, y})
			w.pass(40 * ms)
		}
	}}},
	{rule: flaw.Replaced, breaks: torn, Scenario: Scenario{"rows change between rounds", together(busy(pgmodel.Quorum)), func(w *World) {
		w.badWeather(0.1, 3*second)
		w.pass(3 * second)
	}}},
	{rule: flaw.ReplacedSummary, breaks: torn, Scenario: Scenario{"a scout closes a gap with one summary", together(evicting(pgmodel.Quorum)), func(w *World) {
		for range 6 {
			w.breakStreams(w.store.Shards[0].Members...)
			w.pass(500 * ms)
		}
	}}},
	{rule: flaw.CausalKeys, breaks: acausal, Scenario: Scenario{"a session reads a commit's rows on two nodes", together(busy(pgmodel.Quorum)), func(w *World) {
		w.badWeather(0.1, 3*second)
		w.pass(3 * second)
	}}},
	{rule: flaw.CausalMoves, breaks: acausal, Scenario: Scenario{"a session sees a commit's row on the shard that it has moved to", idleOnTwoShards, func(w *World) {
		x, y := w.splitCommit()
		c := w.clients[0]
		for range 20 {
			c.read(c.aside(), read.Causal, x)
			w.pass(20 * ms)
			c.read(c.aside(), read.Causal, y)
			w.pass(20 * ms)
		}
	}}},
}

func TestHistoriesOfSnapshots(t *testing.T) {
	t.Parallel()
	for _, h := range snapshotHistories {
		t.Run(h.Name, func(t *testing.T) { keepsPromises(t, h.Scenario, 20) })
	}
}

// hotRows has rows written 300 times a second while a client makes snapshots of them all. No node holds every row, and nothing fails.
// Either eight rows have commits of their own, or four have one commit, which never changes their large values. No node has those at first.
func hotRows(kind pgmodel.Kind, large bool, counts func(SnapshotCounts)) Scenario {
	setup := func(*virtual.Loop) Setup {
		return Setup{Shards: []pgmodel.Kind{kind}, Nodes: 6, Registered: true, Buckets: 4, Keys: 8, OriginLimit: 4000, StoreBytes: 1 << 20,
			Clients: 1, Think: time.Hour}
	}
	return Scenario{"hot rows", setup, func(w *World) {
		w.pass(2 * second)
		reader, keys, together := w.clients[0], w.store.Keys, 1
		if large {
			keys, together, w.store.LargeRows = keys[:4], 4, true
			w.store.Shards[0].Primary.Write(keys, func(pgmodel.Receipt) {})
			w.pass(200 * ms)
			p := w.nodes[0].process
			p.do(func() { p.cache.Drop(p.now(), 0, pgmodel.TableName) })
			w.pass(second)
		}
		until := w.Now() + 2*second
		for written := range slices.Chunk(keys, together) {
			w.Until(second/300+w.Between(0, ms/10), func() bool {
				w.store.Shards[0].Primary.Write(written, func(pgmodel.Receipt) { w.counts.Writes++ })
				return w.Now() >= until
			})
		}
		w.Until(10*ms, func() bool {
			reader.snapshot(reader.aside(), keys)
			return w.Now() >= until
		})
		w.pass(3 * second)
		counts(w.counts.Snapshots)
	}}
}

func TestNoSnapshotOfHotRowsIsRefused(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		large, kind := seed%2 == 1, []pgmodel.Kind{pgmodel.Quorum, pgmodel.Quorum, pgmodel.Solo, pgmodel.Quorum}[seed/2]
		s := hotRows(kind, large, func(c SnapshotCounts) {
			t.Logf("seed %d, large %t: %+v", seed, large, c)
			if c.Refused > 0 || c.Reread == 0 {
				t.Errorf("seed %d: some must be read again, and none refused", seed)
			}
			// Each read goes to any holder here, so a key may take a round to be kept on each.
			if c.MostRounds > 16 {
				t.Errorf("seed %d: rereads chase the rows", seed)
			}
		})
		if violation := s.Run(seed, nil).Violation; violation != nil {
			t.Error(violation)
		}
	}
}
