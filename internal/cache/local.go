package cache

import (
	"github.com/freshet/freshet/internal/cache/fresh"
)

// Snapshot returns what a local reader needs in order to judge entries. The cache must have a board.
func (c *Cache) Snapshot() *fresh.Snapshot { return c.knowledge.Snapshot() }

// CountLocal notes uses of a key, and hits, that a local reader has reported.
func (c *Cache) CountLocal(key string, uses, hits int) {
	ref, found := c.memory.Peek([]byte(key))
	if !found {
		return
	}
	defer ref.Release()
	for range uses {
		if ref.CountUse() {
			c.siblings.Used([]byte(key))
		}
	}
	if route := c.knowledge.Layout().Route(ref.Meta().Bucket); route != nil {
		if s := c.shard(route.Shard); s != nil {
			s.counts.hits.Add(uint64(hits))
		}
	}
}
