package cache

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/protocol"
)

// pressed is a node with one shard, whose guard fills some keys a second.
type pressed struct {
	*lateFeed
	heard
	// Tick is called once in gap.
	gap   time.Duration
	fills int
	// The feed's proofs are lag old.
	lag time.Duration
	// Each letter of offered is a table that offer misses.
	offered string

	lastKey int
	// unfilled are the keys that were let wait.
	unfilled []*Read
	shed     map[read.Cause]int
}

func newPressed(gap time.Duration, fills int) *pressed {
	return &pressed{lateFeed: newLateFeed(), gap: gap, fills: fills, offered: "t", lastKey: 10}
}

func (p *pressed) newRead(waiting int) *Read {
	p.lastKey++
	return &Read{Key: []byte("t:" + strconv.Itoa(p.lastKey)), Arrived: p.now, Waiting: waiting, Asker: read.Asker{Client: 1}}
}

// offer makes a greedy client's misses for a while, and returns how many were shed.
func (p *pressed) offer(perSecond int, d time.Duration) (shed int) {
	p.shed = map[read.Cause]int{}
	for range d / p.gap {
		p.now = p.now.Add(p.gap)
		p.hear(&protocol.Feed{From: 100, To: 100, Horizon: p.now.Add(-p.lag)}, nil)
		for range time.Duration(perSecond) * p.gap / time.Second {
			r, answer := p.newRead(greedy), new(Answer)
			if r.Key[0] = p.offered[p.lastKey%len(p.offered)]; p.Try(r, answer) {
				shed++
				p.shed[answer.Cause]++
			} else {
				p.Await(p.now, r, p.now.Add(time.Second), &p.heard)
				p.unfilled = append(p.unfilled, r)
			}
		}
		first := max(0, len(p.unfilled)-int(time.Duration(p.fills)*p.gap/time.Second))
		for _, r := range slices.Backward(p.unfilled[first:]) {
			p.Receive(p.now, "n", protocol.Message{Registration: p.shard(0).keepers.Registration,
				Result: &protocol.Result{Outcome: origin.Absent, OwnHorizon: p.now, Entry: protocol.Entry{Key: string(r.Key), Absent: true,
					Epoch: 1, System: 1, Timeline: 1, Fingerprint: 1, Booted: p.report.Incarnation.Booted, Lower: 100, Upper: 100}}})
		}
		p.unfilled = p.unfilled[:first]
		p.Tick(p.now)
	}
	return shed
}

// greedy is how many reads a greedy client has waiting.
const greedy = 5000

const onTime, late = 10 * time.Millisecond, 50 * time.Millisecond

func TestALateNodeLetsWaitLittleMoreThanItsShardAnswers(t *testing.T) {
	p := newPressed(late, 200)
	p.offer(3000, 3*time.Second)
	before := p.Status(p.now)[0]
	shed := p.offer(3000, 2*time.Second)
	after := p.Status(p.now)[0]
	if shed < 5200 || p.shed[read.Overload] != shed || after.Refused-before.Refused < uint64(shed) {
		t.Errorf("of 6,000 misses %v were shed, and the status counts %d refusals", p.shed, after.Refused-before.Refused)
	}
	if answered := after.Waited - before.Waited; answered < 380 {
		t.Errorf("%d reads were answered, with fills for 400", answered)
	}

	p.gap = onTime
	p.offer(100, time.Second)
	if shed := p.offer(100, time.Second); shed > 0 || p.pressure.gated.Load() {
		t.Errorf("a second after the overload the gate is still there, and has shed %d", shed)
	}
}

func TestALateNodeWithManyShardsLetsMoreReadsWaitUnlessItsFeedsLag(t *testing.T) {
	for lag, want := range map[time.Duration]int64{0: heavyLoad, time.Second: leastAllowance} {
		p := newPressed(late, 10_000)
		p.lag = lag
		p.offer(20_000, 3*time.Second)
		lagging := feedsLag(p.now, *p.shards.Load())
		if few, many := 4*p.pressure.share(4, lagging), 64*p.pressure.share(64, lagging); few != leastAllowance || many != want {
			t.Errorf("with proofs %v old, four gates would have room for %d reads, and 64 for %d", lag, few, many)
		}
	}
}

func TestALateNodeNarrowsItsGatesOnlyIfMostOfItsFeedsLag(t *testing.T) {
	const shards = 64
	for _, c := range []struct {
		gap          time.Duration
		laggingFeeds int
		want         int64
	}{
		{late, 0, usualRoom},
		{late, shards / 2, usualRoom},
		{late, shards/2 + 1, leastRoom},
		{onTime, shards, usualRoom},
	} {
		f := newLateFeed()
		f.Configure(f.now, Config{Map: placement.New([]placement.Node{{ID: "n", State: placement.Active}}),
			Spec: config.Spec{Shards: make([]config.Shard, shards)}})
		for range 2 * time.Second / c.gap {
			f.now = f.now.Add(c.gap)
			for i, s := range *f.shards.Load() {
				// Each shard sheds some reads, and answers enough for a wide gate.
				s.counts.shed.Add(1)
				s.counts.waited.Add(1000)
				published := *s.feed.Published.Load()
				published.Horizon = f.now
				if i < c.laggingFeeds {
					published.Horizon = f.now.Add(-time.Second)
				}
				s.feed.Published.Store(&published)
			}
			f.reviewPressure(f.now, true)
		}
		if room := f.shard(shards - 1).gate.Load().room; room != c.want {
			t.Errorf("with ticks %v apart and %d lagging feeds, a gate has room for %d, want %d", c.gap, c.laggingFeeds, room, c.want)
		}
	}
}

func TestAFullGateAdmitsAKeyThatAnotherNodeHolds(t *testing.T) {
	p := newPressed(late, 200)
	p.offer(3000, 3*time.Second)
	for s := p.shard(0); s.waiters.Load() < s.gate.Load().room; {
		p.Await(p.now, p.newRead(greedy), p.now.Add(time.Second), &p.heard)
	}
	r := p.newRead(greedy)
	p.Receive(p.now, "n", protocol.Message{Hints: &protocol.Hints{Keys: []string{string(r.Key)}}})
	if p.Try(r, new(Answer)) {
		t.Error("it is refused")
	}
}

func TestNoReadIsShedWithoutBothABacklogAndAStrain(t *testing.T) {
	for name, test := range map[string]struct {
		gap   time.Duration
		fills int
		d     time.Duration
	}{
		"a node with time for its backlog":       {onTime, 200, 3 * time.Second},
		"a late node whose shard keeps up":       {late, 3000, 3 * time.Second},
		"a late node that has yet to refuse one": {late, 0, 900 * time.Millisecond},
	} {
		if shed := newPressed(test.gap, test.fills).offer(3000, test.d); shed > 0 {
			t.Errorf("%s shed %d reads", name, shed)
		}
	}
}

func TestANewGateAdmitsAModestClientBehindAnothersBacklog(t *testing.T) {
	p := newPressed(late, 200)
	if p.offer(3000, 1300*time.Millisecond) == 0 {
		t.Fatal("there is no gate yet")
	}
	for waiting, client := range map[int]read.Client{greedy: 0, 100: 1} {
		if p.Await(p.now, p.newRead(waiting), p.now.Add(time.Second), &p.heard); p.wanted.Asker.Client != client {
			t.Errorf("the guard is told that a client with %d waiting reads is number %d", waiting, p.wanted.Asker.Client)
		}
	}
	if p.Try(p.newRead(100), new(Answer)) {
		t.Errorf("it is refused, with %d waiting", p.shard(0).waiters.Load())
	}
}

func TestAFullGateCostsNoAllocationAndAdmitsTheModestAndTheHot(t *testing.T) {
	p := newPressed(late, 200)
	p.offer(3000, 3*time.Second)
	var answer Answer
	r := p.newRead(greedy)
	for !p.Try(r, &answer) {
		p.Await(p.now, r, p.now.Add(time.Second), &p.heard)
		r = p.newRead(greedy)
	}
	if p.Try(r, &answer) {
		t.Error("a key that has missed twice gets no more room than one that missed once")
	}
	if p.Try(p.newRead(0), &answer) {
		t.Error("a client with no other waiting read is refused")
	}

	reads := make([]*Read, 101)
	for i := range reads {
		reads[i] = p.newRead(greedy)
	}
	p.shard(0).mu.Lock() // a refusal that needed it would hang
	defer p.shard(0).mu.Unlock()
	if allocations := testing.AllocsPerRun(100, func() {
		if !p.Try(reads[0], &answer) || answer.Status != Refused {
			t.Error("a read was not refused")
		}
		reads = reads[1:]
	}); allocations > 0 {
		t.Errorf("a refusal made %v allocations", allocations)
	}
}

// One late moment makes a gate, and the misses of a locked table then keep it for as long as the lock lasts.
func TestAGateThatOneTableFillsAdmitsTheMissesOfAnother(t *testing.T) {
	for name, c := range map[string]struct {
		// Each letter of locked is a table, whose clients have so many reads waiting.
		locked  string
		waiting int
		// stall is how long the node stands still before they fill the gate.
		stall time.Duration
	}{
		"steadily":                           {"t", greedy, 0},
		"after all its reads have timed out": {"t", greedy, 2 * time.Second},
		"through modest clients":             {"t", 0, 0},
		"together with a second":             {"tv", greedy, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPressed(late, 0)
			p.addTables("u", "v")
			p.offer(300, 1500*time.Millisecond)
			p.gap = onTime
			if p.offer(300, 2*time.Second) == 0 {
				t.Fatal("there is no gate")
			}
			p.now = p.now.Add(c.stall)
			p.offer(0, onTime)
			for i := 0; p.admitted(c.locked[i%len(c.locked)], c.waiting); i++ {
				if i > 1000 {
					t.Fatal("the gate never fills")
				}
			}
			for i := range leastBacklog / 2 / (len(c.locked) + 1) {
				if !p.admitted('u', greedy) {
					t.Fatalf("miss %d is refused, with %d waiting", i, p.shard(0).waiters.Load())
				}
			}
		})
	}
}

func TestTablesThatAreAllOverloadedShareOneGate(t *testing.T) {
	p := newPressed(late, 0)
	tables := []string{"u", "v", "w", "x", "y", "z"}
	p.addTables(tables...)
	p.offered = strings.Join(tables, "")
	p.offer(300, 3500*time.Millisecond)
	p.now = p.now.Add(2 * time.Second)
	p.offer(0, late)
	for i := range 1000 {
		p.admitted(tables[i%len(tables)][0], greedy)
	}
	if waiters, room := p.shard(0).waiters.Load(), p.shard(0).gate.Load().room; waiters < room/2 || waiters > room {
		t.Errorf("%d reads wait in a room for %d", waiters, room)
	}
}

// addTables adds tables that are like t.
func (p *pressed) addTables(names ...string) {
	facts := &p.shard(0).feed.Facts
	catalog := *facts.Catalog
	catalog.Tables = slices.Clone(catalog.Tables)
	p.knowledge.Change(func(l *fresh.Layout) {
		l.Tables = maps.Clone(l.Tables)
		for _, name := range names {
			table := *l.Tables["t"]
			table.Name = name
			l.Tables[name], catalog.Tables = &table, append(catalog.Tables, table)
		}
	})
	facts.Catalog = &catalog
}

// admitted makes a miss of a table, and reports whether it waits.
func (p *pressed) admitted(table byte, waiting int) bool {
	r, before := p.newRead(waiting), p.shard(0).waiters.Load()
	if r.Key[0] = table; !p.Try(r, new(Answer)) {
		p.Await(p.now, r, p.now.Add(time.Second), &p.heard)
	}
	return p.shard(0).waiters.Load() > before
}

func TestAGateThatOneTableFillsAdmitsABurstOfAnother(t *testing.T) {
	p := newPressed(late, 0)
	p.addTables("u")
	p.offer(300, 1500*time.Millisecond)
	p.gap = onTime
	if p.offer(300, 2*time.Second) == 0 {
		t.Fatal("there is no gate")
	}
	for _, gap := range []time.Duration{onTime, late} {
		if p.gap = gap; p.offer(300, time.Second) == 0 {
			t.Fatal("the gate has gone")
		}
		for i := range 2000 {
			if !p.admitted('u', greedy) {
				t.Fatalf("miss %d is refused, with a tick every %v", i, gap)
			}
		}
		p.gap = onTime
		p.offer(300, 2*time.Second)
	}
}

func TestATableThatOverloadsANodeComesBehindAnothersGate(t *testing.T) {
	p := newPressed(late, 0)
	p.addTables("u")
	p.offer(3000, 2*time.Second)
	p.offered = "tu"
	p.offer(3000, 3*time.Second) // a second until its first reads time out, and another until those before the gate have
	if waiters, g := p.shard(0).waiters.Load(), p.shard(0).gate.Load(); g == nil || waiters > 2*g.room {
		t.Errorf("%d reads wait behind the gate %+v", waiters, g)
	}
}

func TestATableThatHasAllTheWaitingReadsLeavesRoomForABurstOfAnother(t *testing.T) {
	p := newPressed(onTime, 0)
	p.addTables("u")
	p.offer(0, onTime)
	for p.admitted('t', 0) {
	}
	for i := range 2000 {
		if !p.admitted('u', i) {
			t.Fatalf("miss %d is refused, with %d waiting", i, p.shard(0).waiters.Load())
		}
	}
	for p.admitted('u', 0) || p.admitted('t', 0) {
	}
	if waiters := p.shard(0).waiters.Load(); waiters > maxWaiters*3/2 {
		t.Errorf("%d reads wait", waiters)
	}
}

func TestBurstsOfTwoTablesLeaveRoomForAModestClient(t *testing.T) {
	p := newPressed(onTime, 0)
	p.addTables("u", "v", "w")
	p.offer(0, onTime)
	for _, table := range []byte("ttttttuuuvvvwww") {
		for waiting := 0; p.admitted(table, waiting); waiting++ {
		}
		for _, other := range []byte("tu") {
			if !p.admitted(other, 0) {
				t.Fatalf("a client's only read of %c is refused, with %d waiting", other, p.shard(0).waiters.Load())
			}
		}
	}
}

func TestABurstThatPassesAnotherTablesGateLeavesRoomForItsModestClients(t *testing.T) {
	p := newPressed(late, 0)
	p.addTables("u")
	if p.offer(3000, 2*time.Second) == 0 {
		t.Fatal("there is no gate")
	}
	for i := range 2000 {
		if p.admitted('u', i); i%100 == 0 && !p.admitted('t', 0) {
			t.Fatalf("a client's only read is refused, with %d waiting", p.shard(0).waiters.Load())
		}
	}
}

func TestTablesThatPassAnothersGateAreBoundedAndThenComeBehindIt(t *testing.T) {
	for _, burst := range []int{0, 2 * maxWaiters} {
		p := newPressed(late, 0)
		tables := []string{"u", "v", "w", "x", "y", "z"}
		p.addTables(tables...)
		if p.offer(300, 3500*time.Millisecond) == 0 {
			t.Fatal("there is no gate")
		}
		for i := range burst {
			p.admitted(tables[i%len(tables)][0], greedy)
		}
		if waiters := p.shard(0).waiters.Load(); waiters > maxWaiters*3/2 {
			t.Errorf("%d reads wait after a burst of %d", waiters, burst)
		}
		p.offered = strings.Join(tables, "")
		p.offer(3000, 3*time.Second) // a second until their first reads time out, and another until those before the gate have
		if waiters, g := p.shard(0).waiters.Load(), p.shard(0).gate.Load(); g == nil || waiters > g.room {
			t.Errorf("after a burst of %d, %d reads wait behind the gate %+v", burst, waiters, g)
		}
	}
}

func TestTwoLockedTablesLeaveRoomForTheReadsOfAThird(t *testing.T) {
	p := newPressed(onTime, 0)
	p.addTables("u", "v")
	p.offer(0, onTime)
	for p.admitted('t', 0) && p.admitted('u', 0) {
	}
	for read := range 100 {
		if !p.admitted('v', 0) {
			t.Fatalf("read %d of the third table is refused, with %d waiting", read, p.shard(0).waiters.Load())
		}
	}
}
