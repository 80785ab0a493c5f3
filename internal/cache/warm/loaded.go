package warm

import (
	"maps"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// loadWait is how long copying waits for saved rows that are making no progress.
const loadWait = 3 * time.Second

// loads lets a node with saved rows load those first, and copy only what has changed since.
type loads struct {
	// progress has when each shard that is being loaded last got on.
	progress map[keyspace.Shard]clock.Instant
	// lost has the slots that the node has at some time lacked, since the first load began.
	lost keyspace.SlotSet
	// done is nil until a whole file has been loaded. It is immutable, since messages share it.
	done *protocol.Loaded
}

// Loading notes that a shard's saved rows have been found, or that more of them have been loaded.
func (w *Warmer) Loading(now clock.Instant, shard keyspace.Shard) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.loads.progress == nil {
		w.loads.progress = map[keyspace.Shard]clock.Instant{}
		w.loads.hold(w.held)
	}
	w.loads.progress[shard] = now
}

// Loaded notes the end of a shard's saved rows. Through is zero unless the node now has all that have stayed the same since, in those slots.
func (w *Warmer) Loaded(shard keyspace.Shard, slots *keyspace.SlotSet, through wal.LSN) {
	w.mu.Lock()
	defer w.mu.Unlock()
	l := &w.loads
	if delete(l.progress, shard); through == 0 {
		return
	}
	done := protocol.Loaded{Slots: *slots}
	if l.done != nil {
		done.Through = slices.Clone(l.done.Through)
		for i := range done.Slots {
			done.Slots[i] &= l.done.Slots[i]
		}
	}
	done.Through = append(done.Through, make([]wal.LSN, max(0, int(shard)+1-len(done.Through)))...)
	done.Through[shard], l.done = through, &done
}

func (l *loads) hold(held keyspace.SlotSet) {
	for i := 0; l.progress != nil && i < len(held); i++ {
		l.lost[i] |= ^held[i]
	}
}

// kept returns what the node has loaded and still holds, or nil.
func (l *loads) kept() *protocol.Loaded {
	if l.done == nil {
		return nil
	}
	kept := *l.done
	for i := range kept.Slots {
		kept.Slots[i] &^= l.lost[i]
	}
	return &kept
}

// awaitsLoads reports whether copying should wait. With nobody to copy from, the node is as warm as it can get, and loads while it serves.
func (w *Warmer) awaitsLoads(now clock.Instant) bool {
	progressing := func(at clock.Instant) bool { return now.Sub(at) < loadWait }
	isHolder := func(n placement.Node) bool { return n.ID != w.Self && n.State != placement.Joining }
	return slices.ContainsFunc(slices.Collect(maps.Values(w.loads.progress)), progressing) && slices.ContainsFunc(w.placement.Nodes, isHolder)
}

// wasLoaded reports whether the node that asks has had an entry from its own disk.
func (w *Warmer) wasLoaded(theirs *protocol.Loaded, ref memory.Ref) bool {
	if theirs == nil {
		return false
	}
	meta := ref.Meta()
	route := w.Knowledge.Layout().Route(meta.Bucket)
	return route != nil && theirs.Covers(route.Shard, ref.Slot(), meta.Upper)
}
