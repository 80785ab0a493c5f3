package cache

import (
	"github.com/freshet/freshet/internal/cache/room"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

// ReviewRoom says whether the node's memory suits a map's copies. It should be called about once a second. Calls must not overlap.
func (c *Cache) ReviewRoom(now clock.Instant, m *placement.Map) placement.Advice {
	var counts room.Counts
	for _, s := range *c.shards.Load() {
		refused := s.counts.refused.Load() + s.counts.shed.Load()
		counts.Reads += s.counts.hits.Load() + s.counts.waited.Load() + refused
		counts.Unserved += s.counts.fills.Load() + refused
		counts.Copied += s.counts.copies.Load()
	}
	return c.room.Review(now, m, counts)
}
