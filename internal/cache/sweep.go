package cache

import (
	"bytes"
	"sync/atomic"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// sweepPieces is how much of the memory one tick scans, about half a millisecond's worth.
const sweepPieces = 24

// sweep removes the entries that filters have outdated. Until it has, every hit must ask those
// filters. One pass serves all that the node had when it began.
//
// It also removes the entries of slots that the node has given up. Eviction would take long to find
// that nobody reads those any more, and would meanwhile drop rows that are read.
type sweep struct {
	// slotsLost asks for a pass. It alone may be touched outside Tick.
	slotsLost atomic.Bool

	running bool
	cursor  memory.Cursor
	filters map[keyspace.Shard][]*fresh.Filtered
}

// stepSweep does a little of the work, and reports whether more is left.
func (c *Cache) stepSweep() bool {
	w, l := &c.sweep, c.knowledge.Layout()
	if !w.running && !w.begin(l) {
		return false
	}
	outdated := func(key []byte, slot keyspace.Slot, meta *memory.Meta) bool {
		if !l.Slots.Set.Has(slot) {
			return true
		}
		r := l.Route(meta.Bucket)
		return r != nil && fresh.FilterFloor(w.filters[r.Shard], origin.HashKey(key), meta.Lower) != 0
	}
	var doomed [][]byte
	done := false
	for piece := 0; piece < sweepPieces && !done; piece++ {
		w.cursor, done = c.memory.Scan(w.cursor, func(key []byte, entry memory.Ref) {
			if meta := entry.Meta(); outdated(key, entry.Slot(), &meta) {
				doomed = append(doomed, bytes.Clone(key))
			}
		})
	}
	for _, key := range doomed {
		c.memory.Update(string(key), func(old memory.Meta, found bool) (memory.Meta, []byte, memory.Action) {
			if found && outdated(key, keyspace.SlotOf(key), &old) {
				return old, nil, memory.Remove
			}
			return old, nil, memory.Keep
		})
	}
	if done {
		for id, filters := range w.filters {
			c.withShard(id, func(s *shard) { s.feed.Swept(filters) })
		}
		w.running, w.cursor, w.filters = false, 0, nil
	}
	return true
}

func (w *sweep) begin(l *fresh.Layout) bool {
	for id := range keyspace.Shard(len(l.Shards)) {
		if filters := l.View(id).Filters; len(filters) > 0 {
			if w.filters == nil {
				w.filters = map[keyspace.Shard][]*fresh.Filtered{}
			}
			w.filters[id] = filters
		}
	}
	w.running = w.slotsLost.Swap(false) || w.filters != nil
	return w.running
}
