package cache

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/protocol"
)

// RecallRemains takes the accounts that the cluster has of the shards. The first call must come before the first Configure.
func (c *Cache) RecallRemains(all []protocol.Remains) { c.knowledge.RecallRemains(all) }

// Present returns the account of a shard that is in the store, and whether it is up to date.
func (c *Cache) Present(now clock.Instant, id keyspace.Shard) (account protocol.Remains, sure bool) {
	var inTouch bool
	c.withShard(id, func(s *shard) { inTouch = s.keepers.InTouch(now) })
	account, sure = c.knowledge.Layout().Present(id)
	return account, sure && inTouch
}

// Removed returns the accounts of the shards that the node saw leave.
func (c *Cache) Removed() []protocol.Remains { return c.knowledge.Layout().Removed() }
