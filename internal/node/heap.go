package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/config"
)

// heapBytes is the least that Go may use, of the 300 MB that a node needs besides its entries. Those are
// outside the heap. It leaves room for the program itself, and for a collector that falls behind.
// See journal/node-memory.md for who gets how much.
const heapBytes = 128 << 20

// otherBytes allows for what the limit counts besides objects: stacks, fragments and the collector's tables.
const otherBytes = 40 << 20

// The 300 MB are enough for a store of usualShards. With each further shard a node keeps more log and makes more garbage,
// and takes bytesPerShard for that out of its memory setting. So among 20 nodes the logs hold 10 s of 625 commits a second.
const (
	usualShards   = 64
	bytesPerShard = 3 << 20
	// mostTaken is the part of the setting that rows may have to do without.
	mostTaken = 8
)

// A node with many rows has many reads, and in a fault its garbage trebles. So it gives the collector
// that same part of its memory past smallNode, up to mostSlack. See journal/room-for-garbage.md.
const smallNode, mostSlack = 1 << 30, 384 << 20

// Watches have leastForWatches of the 300 MB, half of that slack, and what watch_memory takes from the rows. So a node
// with no watches pays nothing for them. They may be charged two thirds of the sum, since the heap's limit is half above what is live.
const leastForWatches = 16 << 20

// budget divides a node's memory setting.
type budget struct {
	rows int64
	// logs are added to what the keepers' logs may hold, and heap, which includes them, to heapBytes.
	logs, heap int64
	// watches is what those may be charged.
	watches int64
}

func budgetOf(cfg *config.Node) budget {
	forShards := min(int64(max(0, len(cfg.Spec.Shards)-usualShards))*bytesPerShard, cfg.Memory/mostTaken)
	slack := min(max(0, cfg.Memory-smallNode)/mostTaken, mostSlack)
	taken := min(forShards+slack, cfg.Memory/mostTaken)
	forWatches := leastForWatches + (taken-forShards)/2 + cfg.WatchMemory
	taken += cfg.WatchMemory
	return budget{rows: cfg.Memory - taken, logs: forShards / 2, heap: taken, watches: forWatches * 2 / 3}
}

// operatorsLimit is GOMEMLIMIT, or practically none.
var operatorsLimit = debug.SetMemoryLimit(-1)

// heapTick is how often the limit follows the live heap.
const heapTick = 100 * time.Millisecond

// boundHeap has the collector use the room that a budget gives it, and run early rather than let garbage take the node past that.
// It runs by itself, since the limit must rise just when the node is too busy for its chores.
func boundHeap(b budget) (stop func()) {
	h := heapBound{room: heapBytes + b.heap}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(int(100 * min(h.room, heapBytes+mostSlack) / heapBytes))
	}
	return repeat(heapTick, func(context.Context) {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		debug.SetMemoryLimit(min(operatorsLimit, h.limit(int64(sample[0].Value.Uint64()))))
	})
}

type heapBound struct {
	room int64
	// live holds the last sizes of the live heap.
	live [20]int64
	next int
}

// limit stays well above what is in use, or the collector would never stop. The least of the last sizes leaves out
// the garbage of a burst. The newest counts too, for less, so that a heap which grows never meets its limit.
func (h *heapBound) limit(live int64) int64 {
	h.live[h.next], h.next = live, (h.next+1)%len(h.live)
	return max(h.room, otherBytes+max(slices.Min(h.live[:])*3/2, live*5/4))
}
