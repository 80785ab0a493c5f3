package cache

import (
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
)

// Proven is a cache of one shard with no feed, for tests that import package watch.
type Proven struct{ *Cache }

// NewProven returns one that holds the slots of the given keys.
func NewProven(entries *memory.Memory, keys ...string) Proven {
	c := provenCache(1)
	c.memory = entries
	c.holdOnly(keys...)
	return Proven{c}
}

// Put stores a row, always at the same position.
func (p Proven) Put(key, row string) { p.put(key, row, 0) }

// Prove moves the shard's horizon.
func (p Proven) Prove(now clock.Instant) {
	p.knowledge.Layout().Shards[0].Store(&fresh.View{Log: lineage.Log{History: wal.History{Timeline: 1}, Horizon: now}})
}
