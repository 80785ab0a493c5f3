package cache

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/protocol"
)

// Drop drops some tables' entries of a shard, here at once and on every other node that hears of it from the shard's
// keepers. It does nothing, and reports so, unless the node has lately heard from one of them.
func (c *Cache) Drop(now clock.Instant, id keyspace.Shard, tables ...string) (begun bool) {
	c.withShard(id, func(s *shard) {
		// A node that is out of touch may not know of the last drop, and would only repeat it.
		if begun = s.keepers.InTouch(now); begun {
			s.keepers.Drop(now, protocol.Asked, tables...)
		}
	})
	return begun
}

// LastDrops returns the drops of a shard that this node knows of. It may have missed some unless it is in touch with a keeper.
func (c *Cache) LastDrops(now clock.Instant, id keyspace.Shard) (drops protocol.Drops, inTouch bool) {
	c.withShard(id, func(s *shard) { drops, inTouch = s.feed.Drops(), s.keepers.InTouch(now) })
	return drops, inTouch
}

// TakeDrops carries out the drops that the cluster has recorded, unless the node has done so already.
func (c *Cache) TakeDrops(now clock.Instant, drops map[keyspace.Shard]protocol.Drops) {
	for id, tables := range drops {
		c.withShard(id, func(s *shard) { s.keepers.TakeDrops(now, tables) })
	}
}

// DropsSpread reports whether a keeper has passed all this node's drops of a shard on to the other nodes.
func (c *Cache) DropsSpread(id keyspace.Shard) (spread bool) {
	c.withShard(id, func(s *shard) { spread = s.keepers.DropsSpread() })
	return spread
}

// dropMismatched drops the table of an entry that was wrong.
func (c *Cache) dropMismatched(now clock.Instant, wrong *protocol.Entry) {
	table, _ := keyspace.TableName(wrong.Key)
	c.withShard(wrong.Shard, func(s *shard) {
		// A drop since then has dealt with it. Nodes that find the same fault together must count once.
		if s.feed.Drops().Of(table).Count == wrong.Drops {
			s.keepers.Drop(now, protocol.Mismatch, table)
		}
	})
}
