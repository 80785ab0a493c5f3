package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/protocol"
)

// These histories make every read a fill, and ask who gets the permits when there are too few.

// crowd is some clients that together make calls at a rate, each for keys that nobody else wants.
type crowd struct {
	clients, keys, perSecond int
	background               bool
	// A call has failed if any of its keys was refused, and is late if it failed or took over 10 ms.
	calls, failed, late int
}

func (c *crowd) share(of int) float64 { return float64(of) / float64(c.calls) }

// scarce runs crowds against shards for 6 s, and counts the calls of the last 5.
func scarce(t *testing.T, shards, limit int, meanwhile func(*World), crowds ...*crowd) {
	t.Helper()
	result := Scenario{"scarce", func(*virtual.Loop) Setup {
		setup := Setup{Nodes: 3, Registered: true, Buckets: 4, Keys: 24_000, OriginLimit: limit, StoreBytes: 8 << 20, Clients: 1, Think: 50 * ms, Writes: 1}
		for range shards {
			setup.Shards = append(setup.Shards, pgmodel.Quorum)
		}
		return setup
	}, func(w *World) {
		w.network.latency = ms / 5
		w.bypass([]keyspace.Shard{0, 1, 2, 3}[:shards]...)
		w.pass(3 * second)
		w.quiet = true
		meanwhile(w)
		began, keys, first := w.Now(), w.store.Keys, 1
		for _, c := range crowds {
			base := first
			first += c.clients
			arrive := func() {
				call := &crowdCall{world: w, began: w.Now(), missing: c.keys, tally: c}
				if w.Now() < began+second {
					call.tally = new(crowd)
				}
				asker := read.Asker{Client: read.Client(base + w.IntN(c.clients)), Background: c.background}
				if c.keys > 1 {
					asker.Lot = read.Lot(1 + w.IntN(65535))
				}
				for range c.keys {
					if len(keys) == 0 {
						keys = w.store.Keys
					}
					call.ask(keys[0], asker)
					keys = keys[1:]
				}
			}
			// The times are random, and each second has its exact number.
			for i := range 6 * c.perSecond {
				w.After(time.Duration(i/c.perSecond)*second+w.Between(0, second), arrive)
			}
		}
		w.pass(8 * second)
		w.bypass()
		w.store.Keys = w.store.Keys[:0] // a recheck of them all would take longer than the run
	}}.Run(1, nil)
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	for _, c := range crowds {
		t.Logf("%d clients, %v calls a second of %d keys: %.1f%% failed, %.1f%% late", c.clients, c.perSecond, c.keys, 100*c.share(c.failed), 100*c.share(c.late))
	}
}

type crowdCall struct {
	world   *World
	began   virtual.Time
	tally   *crowd
	missing int
	failed  bool
}

type crowdRead struct {
	*crowdCall
	key *pgmodel.Key
}

// ask goes to a holder that is not the first keeper, which a history may stop.
func (c *crowdCall) ask(key *pgmodel.Key, asker read.Asker) {
	holders := c.world.holders(key)
	p := holders[0].process
	if holders[0] == c.world.keeper(0) {
		p = holders[1].process
	}
	p.cache.Await(p.now(), &cache.Read{Key: []byte(key.Name), Arrived: p.now(), Asker: asker}, p.now().Add(second), crowdRead{c, key})
}

func (r crowdRead) Answer(answer cache.Answer) {
	r.world.judge(&request{Read: check.Read{Key: r.key, Began: r.began}}, answer)
	r.failed = r.failed || answer.Status == cache.Refused
	if r.missing--; r.missing > 0 {
		return
	}
	if r.tally.calls++; r.failed {
		r.tally.failed++
	}
	if r.failed || r.world.Now()-r.began > 10*ms {
		r.tally.late++
	}
}

func calm(*World) {}

func TestAShortageFailsFewMultiGetsWholeRatherThanManyInPart(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ shards, clients int }{"one client": {1, 1}, "many clients": {1, 100}, "four shards": {4, 100}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			calls := &crowd{clients: c.clients, keys: 50, perSecond: 88}
			if scarce(t, c.shards, 4000/c.shards, calm, calls); calls.share(calls.failed) > 0.15 {
				t.Error("more than 15% failed")
			}
		})
	}
}

func TestAFloodOfMissesLeavesAModestClientAlone(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ flood, modest crowd }{
		"one connection":     {crowd{clients: 1, keys: 1, perSecond: 5000}, crowd{clients: 1, keys: 1, perSecond: 75}},
		"many connections":   {crowd{clients: 20, keys: 1, perSecond: 5000}, crowd{clients: 1, keys: 1, perSecond: 75}},
		"of multi-gets":      {crowd{clients: 1, keys: 100, perSecond: 50}, crowd{clients: 1, keys: 1, perSecond: 75}},
		"beside multi-gets":  {crowd{clients: 1, keys: 1, perSecond: 5000}, crowd{clients: 1, keys: 3, perSecond: 25}},
		"beside many others": {crowd{clients: 1, keys: 1, perSecond: 5000}, crowd{clients: 50, keys: 1, perSecond: 200}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if scarce(t, 1, 1000, calm, &c.flood, &c.modest); c.modest.share(c.modest.failed) > 0.01 {
				t.Error("more than 1% of the modest calls failed")
			}
		})
	}
}

// Each of these connections looks modest, so only the bound on that class leaves anything for others.
func TestAFloodOfNewConnectionsTakesNoMoreThanItsPart(t *testing.T) {
	t.Parallel()
	flood, steady := &crowd{clients: 1 << 30, keys: 1, perSecond: 3000}, &crowd{clients: 1, keys: 1, perSecond: 500}
	if scarce(t, 1, 1000, calm, flood, steady); steady.share(steady.failed) > 0.9 {
		t.Error("the steady client is shut out")
	}
}

// Nodes poll every 100 ms too, so their polls may all meet the keeper stopped, or all running.
func TestAKeeperThatRunsHalfTheTimeIsPassedOver(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{0, 25 * ms, 50 * ms, 75 * ms} {
		for _, load := range []int{200, 800} {
			t.Run(fmt.Sprint(phase, " ", load), func(t *testing.T) {
				t.Parallel()
				misses := &crowd{clients: 1, keys: 1, perSecond: load}
				scarce(t, 1, 1000, func(w *World) {
					w.pass(phase)
					w.throttleNode(w.keeper(0), 50*ms, 7*second)
				}, misses)
				// One share pays for 490 reads a second, so the higher load needs some of the other.
				if load == 200 && misses.share(misses.late) > 0.03 || misses.share(misses.failed) > 0.05 {
					t.Error("too many were late, or failed")
				}
			})
		}
	}
}

// Only one node's link to the first keeper has had hiccups. If that node went on avoiding it, a key
// that is missed both there and elsewhere would be filled by each keeper.
func TestNodesAgreeOnAGuardAfterOneOfThemHeardItLate(t *testing.T) {
	t.Parallel()
	asked := map[string]map[placement.NodeID]bool{}
	scarce(t, 1, 1000, func(w *World) {
		for range 4 {
			w.cut([]path{{from: w.keeper(0), to: w.keeper(1)}}, 120*ms, "a hiccup")
			w.pass(300 * ms)
		}
		w.network.watch = func(_, to placement.NodeID, message protocol.Message) {
			if want := message.Want; want != nil && want.Wait > 0 {
				if asked[want.Key] == nil {
					asked[want.Key] = map[placement.NodeID]bool{}
				}
				asked[want.Key][to] = true
			}
		}
		for _, key := range w.store.Keys[:200] {
			for _, n := range w.holders(key) {
				w.readOnce(n, key, cache.Bounded, func(*request, cache.Answer) {})
			}
			w.pass(5 * ms)
		}
		w.network.watch = nil
	})
	if len(asked) < 200 {
		t.Fatalf("only %d keys were wanted", len(asked))
	}
	for key, guards := range asked {
		if len(guards) > 1 {
			t.Fatalf("%s was wanted of %v", key, guards)
		}
	}
}

func TestAStarvedNodeShedsAndStillFillsAtTheLimit(t *testing.T) {
	t.Parallel()
	play(t, func(*virtual.Loop) Setup {
		return Setup{Shards: []pgmodel.Kind{pgmodel.Quorum}, Nodes: 3, Registered: true, Buckets: 4, Keys: 2000, OriginLimit: 100,
			StoreBytes: 8 << 20, Clients: 4, Think: 20 * ms, Writes: 0.3}
	}, func(w *World) {
		w.pass(3 * second)
		noKeeper := slices.IndexFunc(w.nodes, func(n *node) bool { return n != w.keeper(0) && n != w.keeper(1) })
		w.starve(w.nodes[noKeeper], w.store.Shards[0], 6*second)
		w.pass(3 * second)
		granted, shed := w.granted(), w.shed
		w.pass(3 * second)
		if fills := w.granted() - granted; w.shed-shed < 1000 || fills < 250 {
			t.Errorf("in 3 s, %d reads were shed and %d filled", w.shed-shed, fills)
		}
		w.pass(second)
		shed = w.shed
		if w.pass(second); w.shed != shed {
			t.Error("reads are still shed after the overload")
		}
		w.store.Keys = w.store.Keys[:10] // the check of recovery asks every holder for each
	})
}
