package cache

import (
	"unsafe"

	"github.com/freshet/freshet/internal/cache/follow"
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

// These are the cache's side of package saved.

// BeginSave takes the place of each shard, by number. A shard that has none has a nil, and the reason.
func (c *Cache) BeginSave() (savings []*follow.Saving, whyNot []string) {
	shards := *c.shards.Load()
	before := c.knowledge.Change(func(*fresh.Layout) {}).Generation
	savings, whyNot = make([]*follow.Saving, len(shards)), make([]string, len(shards))
	for i, s := range shards {
		s.mu.Lock()
		savings[i], whyNot[i] = s.keepers.BeginSave(before)
		s.mu.Unlock()
	}
	return savings, whyNot
}

// ScanSaved visits those entries of one small piece of the memory that were true at their shard's place, as memory.Scan does.
func (c *Cache) ScanSaved(savings []*follow.Saving, at memory.Cursor, visit func(keyspace.Shard, *follow.SavedRow)) (next memory.Cursor, done bool) {
	var row follow.SavedRow
	var meta memory.Meta
	return c.memory.Scan(at, func(key []byte, ref memory.Ref) {
		ref.ReadMeta(&meta)
		_, v := c.knowledge.Locate(ref.Slot(), key, &meta)
		if v == nil || int(v.Shard) >= len(savings) || savings[v.Shard] == nil {
			return
		}
		if epoch, picked := savings[v.Shard].Pick(v, key, &meta); picked {
			row = follow.SavedRow{Key: unsafe.String(unsafe.SliceData(key), len(key)), Row: ref.Stored(), Bucket: meta.Bucket, Epoch: epoch,
				Absent: meta.Absent, TooLarge: meta.TooLarge, Wanted: ref.Wanted()}
			visit(v.Shard, &row)
		}
	})
}

// Parts is as memory.Parts.
func (c *Cache) Parts() int { return c.memory.Parts() }

// SaveHolds is as follow.Shard.Holds.
func (c *Cache) SaveHolds(id keyspace.Shard, saving *follow.Saving) (holds bool) {
	c.withShard(id, func(s *shard) { holds = s.feed.Holds(saving) })
	return holds
}

// BeginLoad starts to catch up on a shard's saved rows. EndLoad must follow.
func (c *Cache) BeginLoad(now clock.Instant, id keyspace.Shard, saved *follow.Saved) {
	c.warmer.Loading(now, id)
	c.withShard(id, func(s *shard) { s.keepers.BeginLoad(now, saved) })
}

// TakeSaved offers rows as follow.Keepers.TakeSaved does, and returns how many were taken. It holds the shard's lock for a few at a time.
func (c *Cache) TakeSaved(now clock.Instant, id keyspace.Shard, rows []follow.SavedRow, tally *follow.Tally) (count int, abandoned string) {
	for taken := true; taken && count < len(rows); {
		group := rows[count:min(count+memory.PrefetchKeys, len(rows))]
		var keys [memory.PrefetchKeys]string
		for i := range group {
			keys[i] = group[i].Key
		}
		c.memory.PrefetchMissing(keys[:len(group)])
		taken, abandoned = false, "the shard has left the configuration"
		c.withShard(id, func(s *shard) { taken, abandoned = s.keepers.TakeSaved(now, group, tally) })
		if taken {
			count += len(group)
		}
	}
	if count > 0 {
		c.warmer.Loading(now, id)
	}
	return count, abandoned
}

// EndLoad ends a shard's load. If the whole file was read, other nodes need to send only what has changed since.
func (c *Cache) EndLoad(id keyspace.Shard, saved *follow.Saved, whole bool) {
	var through wal.LSN
	c.withShard(id, func(s *shard) {
		if s.feed.EndLoad() && whole {
			through = saved.Through
		}
	})
	c.warmer.Loaded(id, &saved.Slots, through)
}

// Copied counts the entries that other nodes have sent to warm this one.
func (c *Cache) Copied() uint64 { return c.warmer.Copied.Load() }
