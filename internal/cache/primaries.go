package cache

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/token"
)

// Primaries returns the primary of each shard whose log the node has followed.
func (c *Cache) Primaries(now clock.Instant) (followed []token.Primary) {
	layout := c.knowledge.Layout()
	for _, s := range *c.shards.Load() {
		v := layout.View(s.id)
		if v == nil || v.History.Timeline == 0 {
			continue
		}
		proved := v.Lineage.Current != 0 && now < v.Horizon.Add(v.Usable())
		followed = append(followed, token.Primary{Shard: s.id, Incarnation: v.Lineage.Current, Timeline: v.History.Timeline, Proved: proved})
	}
	return followed
}
