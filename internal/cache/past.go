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

// RecallRemains takes all that the cluster has on record of emptied and removed shards.
func (c *Cache) RecallRemains(all []protocol.Remains) { c.knowledge.RecallRemains(all) }

// Present returns the account of a shard that is in the store, and whether the node is sure if it is emptied.
func (c *Cache) Present(id keyspace.Shard) (_ protocol.Remains, sure bool) {
	return c.knowledge.Layout().Present(id)
}

// Removed returns the accounts of the shards that the node saw leave.
func (c *Cache) Removed() []protocol.Remains { return c.knowledge.Layout().Removed() }
