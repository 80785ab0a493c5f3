package sim

import (
	"math"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/read"
)

// Overload has floods of reads and throttled nodes, among a few other kinds of fault. Reads are then
// shed, passed over and refused in every way that the nodes have, and each answer must still be right.
var Overload = Scenario{Name: "overload", Setup: randomSetup, Play: func(w *World) {
	flood := func(w *World, t target) { w.flood(t.d) }
	kinds := []faultKind{flood, flood,
		func(w *World, t target) { w.flood(t.d); w.stampede(t.shard, t.d) },
		func(w *World, t target) { w.starve(t.node, t.shard, t.d) },
		func(w *World, t target) { w.throttleNode(t.node, w.Between(20*ms, 90*ms), t.d) },
	}
	for range 4 {
		kinds = append(kinds, virtual.Pick(w.Loop, faultKinds...))
	}
	w.playFaults(kinds, 500*ms, 5*time.Second)
}}

// flood adds multi-gets at ten times the origin limit. Meanwhile every read belongs to some client.
func (w *World) flood(d time.Duration) {
	const keys = 10
	until := w.Now() + d
	w.floods++
	if w.Chance(0.3) {
		// This fills one node's room for waiting reads, if the shard is slow.
		n, key := virtual.Pick(w.Loop, w.nodes...), virtual.Pick(w.Loop, w.store.Keys...)
		for range 1500 {
			w.readOnce(n, key, cache.Strict, func(*request, cache.Answer) {})
		}
	}
	w.Until(keys*time.Second/time.Duration(10*w.setup.OriginLimit), func() bool {
		mode := virtual.Pick(w.Loop, cache.Bounded, cache.Strict)
		for range keys {
			key := virtual.Pick(w.Loop, w.store.Keys...)
			w.readOnce(w.pickNode(key), key, mode, func(*request, cache.Answer) {})
		}
		return w.Now() >= until
	})
	w.last(d, func() { w.floods-- }, "reads flood in")
}

// starve floods a throttled node with reads while a shard is bypassed, so that the shard gets a gate.
func (w *World) starve(n *node, shard *pgmodel.Shard, d time.Duration) {
	until := w.Now() + d
	w.flood(d)
	w.stampede(shard, d)
	w.throttleNode(n, 70*ms, d)
	keys := w.store.Keys
	if held := slices.DeleteFunc(slices.Clone(keys), func(key *pgmodel.Key) bool { return !slices.Contains(w.holders(key), n) }); len(held) > 0 {
		keys = held
	}
	w.Until(ms, func() bool {
		w.readOnce(n, virtual.Pick(w.Loop, keys...), virtual.Pick(w.Loop, cache.Bounded, cache.Strict), func(*request, cache.Answer) {})
		return w.Now() >= until
	})
}

// crowd makes a read that of a greedy or a modest client, which may have used up its room to wait.
func (w *World) crowd(r *cache.Read) {
	r.Asker.Client, r.Ordered = read.Client(virtual.Pick(w.Loop, 1, 1, 1, 1, 1, 1, 2, 3+w.IntN(100))), w.Chance(0.2)
	if w.Chance(0.5) {
		r.Asker.Lot = read.Lot(1 + w.IntN(4))
	}
	if w.Chance(0.2) {
		r.Waiting = math.MaxInt32
	}
}

// throttleNode stops a node for a part of every 100 ms, as a CPU quota does.
func (w *World) throttleNode(n *node, part, d time.Duration) {
	until := w.Now() + d
	w.Until(100*ms, func() bool {
		w.pauseNode(n, part)
		return w.Now()+100*ms >= until
	})
	w.last(d, func() {}, "%s is throttled", n.id)
}
