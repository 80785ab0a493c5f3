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

// Remove takes a row out of memory.
func (p Proven) Remove(key string) {
	p.memory.Update(key, func(old memory.Meta, _ bool) (memory.Meta, []byte, memory.Action) { return old, nil, memory.Remove })
}

// Rearrange changes the layout.
func (p Proven) Rearrange(change func(*fresh.Layout)) { p.knowledge.Change(change) }

// Prove moves the shard's horizon. Unless it is nil, spoil may change the new view.
func (p Proven) Prove(now clock.Instant, spoil func(*fresh.View)) {
	v := &fresh.View{Log: lineage.Log{History: wal.History{Timeline: 1}, Horizon: now}}
	if spoil != nil {
		spoil(v)
	}
	p.knowledge.Layout().Shards[0].Store(v)
}
