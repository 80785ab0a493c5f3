package cache

import (
	"maps"
	"sync/atomic"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// backlog counts a shard's waiting reads, in all and by table. It is changed under the shard's lock, and read without.
type backlog struct {
	all atomic.Int64
	// byTable is replaced when a table gets its first waiting read. tables is how many of its counts are above zero.
	byTable atomic.Pointer[map[string]*tableBacklog]
	tables  atomic.Int64
}

// tableBacklog counts one table's waiting reads.
type tableBacklog struct {
	atomic.Int64
	// gated says that the shard's gate is for this table too, and shed that it has refused one of its reads since the last review.
	gated, shed atomic.Bool
	// Only review touches these. reviewed is the count at the last one.
	reviewed int64
	calm     int
}

// review decides which tables the shard's gate is for. A table comes behind it as the shard does: when the node is strained,
// and its own backlog stands above its share of the room. So a locked table's gate is not in the way of the others.
func (b *backlog) review(room int64, strained bool) {
	counts := b.byTable.Load()
	if counts == nil {
		return
	}
	for _, t := range *counts {
		waiters := t.Load()
		if t.calm++; t.shed.Swap(false) || strained && min(waiters, t.reviewed)*b.tables.Load() > room {
			t.calm = 0
			t.gated.Store(true)
		} else if t.calm >= calmReviews {
			t.gated.Store(false)
		}
		t.reviewed = waiters
	}
}

// Load returns how many reads wait.
func (b *backlog) Load() int64 { return b.all.Load() }

// add counts more or fewer reads of a key.
func (b *backlog) add(key string, reads int) {
	if reads == 0 {
		return
	}
	count := b.countFor(key)
	if count == nil {
		table, _ := keyspace.TableName(key)
		count = new(tableBacklog)
		grown := map[string]*tableBacklog{table: count}
		if old := b.byTable.Load(); old != nil {
			maps.Copy(grown, *old)
		}
		b.byTable.Store(&grown)
	}
	b.all.Add(int64(reads))
	switch count.Add(int64(reads)) {
	case 0:
		b.tables.Add(-1)
	case int64(reads):
		b.tables.Add(1)
	}
}

// hasPlace reports whether a table has less than half of an even share of the room, or of all that wait if those are more.
// Other tables, which may be locked, cannot take that from it.
func (b *backlog) hasPlace(t *tableBacklog, room int64) bool {
	return t == nil || 2*t.Load()*b.tables.Load() < max(room, b.Load())
}

// passes reports whether a gate with this room lets all of a table's reads by.
func (b *backlog) passes(t *tableBacklog, room int64) bool {
	return b.hasPlace(t, room) || !t.gated.Load()
}

// passing returns how many reads of such tables wait. Some table must have had a waiting read.
func (b *backlog) passing(room int64) (reads int64) {
	for _, t := range *b.byTable.Load() {
		if b.passes(t, room) {
			reads += t.Load()
		}
	}
	return reads
}

func (b *backlog) countFor(key string) *tableBacklog {
	if counts := b.byTable.Load(); counts != nil {
		table, _ := keyspace.TableName(key)
		return (*counts)[table]
	}
	return nil
}
