package node

import (
	"runtime/debug"
	"runtime/metrics"
	"slices"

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

// budget divides a node's memory setting.
type budget struct {
	rows int64
	// logs are added to what the keepers' logs may hold, and heap, which includes them, to heapBytes.
	logs, heap int64
}

func budgetOf(cfg *config.Node) budget {
	taken := min(int64(max(0, len(cfg.Spec.Shards)-usualShards))*bytesPerShard, cfg.Memory/mostTaken)
	return budget{rows: cfg.Memory - taken, logs: taken / 2, heap: taken}
}

// operatorsLimit is GOMEMLIMIT, or practically none.
var operatorsLimit = debug.SetMemoryLimit(-1)

// heapBound has the collector run early rather than let garbage take the node past its memory.
type heapBound struct {
	// extra is the budget's heap.
	extra int64
	// live holds the last sizes of the live heap. Their least leaves out the garbage of a burst.
	live [20]int64
	next int
}

// adjust keeps the limit above what is really in use, or the collector would never stop.
func (h *heapBound) adjust() {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	h.live[h.next], h.next = int64(sample[0].Value.Uint64()), (h.next+1)%len(h.live)
	debug.SetMemoryLimit(min(operatorsLimit, max(heapBytes+h.extra, slices.Min(h.live[:])*3/2+otherBytes)))
}
