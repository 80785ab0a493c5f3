package cache

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// Split returns the shards of which a keeper hears two primaries.
func (c *Cache) Split(now clock.Instant) (split []keyspace.Shard) {
	for _, s := range *c.shards.Load() {
		s.mu.Lock()
		if s.keepers.TwoPrimaries(now) {
			split = append(split, s.id)
		}
		s.mu.Unlock()
	}
	return split
}
