package node

import (
	"runtime/debug"
	"runtime/metrics"
	"slices"
)

// heapBytes is the least that Go may use, of the 300 MB that a node needs besides its entries. Those are
// outside the heap. It leaves room for the program itself, and for a collector that falls behind.
// See journal/node-memory.md for who gets how much.
const heapBytes = 128 << 20

// otherBytes allows for what the limit counts besides objects: stacks, fragments and the collector's tables.
const otherBytes = 40 << 20

// operatorsLimit is GOMEMLIMIT, or practically none.
var operatorsLimit = debug.SetMemoryLimit(-1)

// heapBound has the collector run early rather than let garbage take the node past its memory.
type heapBound struct {
	// live holds the last sizes of the live heap. Their least leaves out the garbage of a burst.
	live [20]int64
	next int
}

// adjust keeps the limit above what is really in use, or the collector would never stop.
func (h *heapBound) adjust() {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	h.live[h.next], h.next = int64(sample[0].Value.Uint64()), (h.next+1)%len(h.live)
	debug.SetMemoryLimit(min(operatorsLimit, max(heapBytes, slices.Min(h.live[:])*3/2+otherBytes)))
}
