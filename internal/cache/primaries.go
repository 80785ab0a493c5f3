package cache

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/token"
)

// Primaries returns the primary of each shard that has a usable proof, and so no other server that acknowledges writes.
func (c *Cache) Primaries(now clock.Instant) (proved []token.Primary) {
	layout := c.knowledge.Layout()
	for _, s := range *c.shards.Load() {
		v := layout.View(s.id)
		if v != nil && v.Lineage.Current != 0 && now < v.Horizon.Add(v.Usable()) {
			proved = append(proved, token.Primary{Shard: s.id, Incarnation: v.Lineage.Current})
		}
	}
	return proved
}
