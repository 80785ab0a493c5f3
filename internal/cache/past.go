package cache

import (
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// RecallPasts takes what earlier nodes had seen of each shard. It must come before the first Configure.
func (c *Cache) RecallPasts(pasts []protocol.Past) { c.pasts = pasts }

// Past returns what the node has seen of a shard, and whether a keeper has lately brought that up to date.
func (c *Cache) Past(now clock.Instant, id keyspace.Shard) (past protocol.Past, current bool) {
	c.withShard(id, func(s *shard) { past, current = s.keepers.Past(), s.keepers.InTouch(now) })
	return past, current
}
