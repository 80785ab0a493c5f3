package cache

import (
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
)

// LostKeepers reports whether there is a shard none of whose keepers is heard.
func (c *Cache) LostKeepers(now clock.Instant) bool {
	return slices.ContainsFunc(*c.shards.Load(), func(s *shard) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.keepers.Silent(now)
	})
}
