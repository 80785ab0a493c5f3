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
	byTable atomic.Pointer[map[string]*atomic.Int64]
	tables  atomic.Int64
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
		count = new(atomic.Int64)
		grown := map[string]*atomic.Int64{table: count}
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

// ifAllWereLike returns how many reads would wait if each table that has any had as many as the key's.
func (b *backlog) ifAllWereLike(key string) int64 {
	if count := b.countFor(key); count != nil {
		return count.Load() * b.tables.Load()
	}
	return 0
}

func (b *backlog) countFor(key string) *atomic.Int64 {
	if counts := b.byTable.Load(); counts != nil {
		table, _ := keyspace.TableName(key)
		return (*counts)[table]
	}
	return nil
}
