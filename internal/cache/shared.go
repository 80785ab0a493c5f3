package cache

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// The cluster remembers one misplaced row for each shard and table, and every node then refuses that table's absences.
// The nodes that hold the row's key look into it as if they had seen it written, and say when it has gone.

// recordPace is how long after a table's last change but one its record may be ended or replaced.
// Each change rewrites the whole record of owners, and a busy copy would never stop.
const recordPace = 10 * time.Second

// adoption is what a node has made of the cluster's record for a shard and table.
type adoption struct {
	// key is the last row that it took up or told of.
	key string
	// number is the record's, which the node first saw at changed. The one before came at earlier.
	number           uint64
	changed, earlier clock.Instant
}

// adoptMisplaced starts to look into the remembered rows that are new to this node.
func (c *Cache) adoptMisplaced(now clock.Instant) {
	l := c.knowledge.Layout()
	for _, m := range l.Owners.Misplaced {
		at := shardTable{m.Shard, m.Table}
		a := c.adopted[at]
		if a.number != m.Number {
			a.number, a.changed, a.earlier = m.Number, now, a.changed
		}
		if m.Key == "" && c.inquiries[at] == nil && !c.holds(m.Shard, a.key) {
			a.key = ""
		} else if m.Key != "" && a.key != m.Key && l.Slots.Set.Has(keyspace.SlotOf([]byte(m.Key))) {
			c.withShard(m.Shard, func(s *shard) {
				if s.feed.Suspect(now, m) {
					a.key = m.Key
				}
			})
		}
		c.adopted[at] = a
	}
}

func (c *Cache) holds(id keyspace.Shard, key string) (held bool) {
	c.withShard(id, func(s *shard) { held = s.feed.Holds(key) })
	return held
}

// shareMisplaced tells the cluster of the rows that this node has found, and of a remembered one that it has seen go.
// It never tells of an adopted row anew, or two nodes that see it go at different times would take turns for ever.
func (c *Cache) shareMisplaced(now clock.Instant, found map[shardTable]origin.Misplaced) {
	var news []origin.Misplaced
	known := map[shardTable]origin.Misplaced{}
	tell := func(at shardTable, m origin.Misplaced) {
		m.Shard, m.Table, m.Number = at.shard, at.table, known[at].Number+1
		if news = append(news, m); m.Key != "" {
			a := c.adopted[at]
			a.key = m.Key
			c.adopted[at] = a
		}
		known[at] = m
	}
	for _, m := range c.knowledge.Layout().Owners.Misplaced {
		at := shardTable{m.Shard, m.Table}
		known[at] = m
		a := c.adopted[at]
		due := a.earlier == 0 || now.Sub(a.earlier) >= recordPace
		if due && m.Key != "" && a.key == m.Key && found[at].Key != m.Key && !c.holds(m.Shard, m.Key) {
			tell(at, found[at])
		}
	}
	for at, m := range found {
		if was := known[at]; was.Key == "" && c.adopted[at].key != m.Key || was.Lingers && !m.Lingers {
			tell(at, m)
		}
	}
	if len(news) > 0 {
		c.knowledge.Recall(origin.Owners{Misplaced: news})
	}
}
