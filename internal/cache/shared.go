package cache

import (
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// The cluster remembers one misplaced row for each shard and table, and every node then refuses that table's absences.
// The nodes that hold the row's key look into it as if they had seen it written, and say when it has gone.

// adoptMisplaced starts to look into the remembered rows that are new to this node.
func (c *Cache) adoptMisplaced(now clock.Instant) {
	l := c.knowledge.Layout()
	for _, m := range l.Owners.Misplaced {
		at := shardTable{m.Shard, m.Table}
		if m.Key == "" && c.inquiries[at] == nil {
			delete(c.adopted, at)
		} else if m.Key != "" && c.adopted[at] != m.Key && l.Slots.Set.Has(keyspace.SlotOf([]byte(m.Key))) {
			c.withShard(m.Shard, func(s *shard) {
				if s.feed.Suspect(now, m.Key) {
					c.adopted[at] = m.Key
				}
			})
		}
	}
}

// shareMisplaced tells the cluster what the inquiries have found, given the rows that the shards are still thought to have.
// It never tells of an adopted row, or two nodes that see it go at different times would take turns for ever.
func (c *Cache) shareMisplaced(held map[shardTable][]string) {
	var news []origin.Misplaced
	known := map[shardTable]origin.Misplaced{}
	for _, m := range c.knowledge.Layout().Owners.Misplaced {
		at := shardTable{m.Shard, m.Table}
		known[at] = m
		if q := c.inquiries[at]; m.Key != "" && c.adopted[at] == m.Key && !slices.Contains(held[at], m.Key) && (q == nil || q.lacking == "") {
			m.Key, m.Number = "", m.Number+1
			news = append(news, m)
		}
	}
	for at, q := range c.inquiries {
		if q.lacking != "" && known[at].Key == "" && c.adopted[at] != q.lacking {
			c.adopted[at] = q.lacking
			news = append(news, origin.Misplaced{Shard: at.shard, Table: at.table, Key: q.lacking, Number: known[at].Number + 1})
		}
	}
	if len(news) > 0 {
		c.knowledge.Recall(origin.Owners{Misplaced: news})
	}
}
