package cache

import (
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
)

// inquiryInterval bounds the reads that CheckPlacement makes, for each table of a shard.
const inquiryInterval = time.Second

// inquiry asks a bucket's owner for a row that another shard has streamed.
type inquiry struct {
	key   string
	asked clock.Instant
	// answer is set once, by whichever goroutine answers the read.
	answer atomic.Pointer[Answer]
	// lacking is the last such key that its owner did not have.
	lacking string
}

type shardTable struct {
	shard keyspace.Shard
	table string
}

func (q *inquiry) Answer(answer Answer) { q.answer.Store(&answer) }

// CheckPlacement looks into rows that a shard streams although it has never owned their bucket. If
// the owner has such a row too, it is a copy. If not, the routing is wrong, and the table's other
// rows may be as hard to find. So none of them is reported absent until that row has gone, or a newer
// one has turned out to be a copy. Calls must not overlap, and should come several times a second.
func (c *Cache) CheckPlacement(now clock.Instant) (found []string) {
	inquiries, misplaced := map[shardTable]*inquiry{}, map[string]string{}
	for _, s := range *c.shards.Load() {
		var rows map[string]string
		c.withShard(s.id, func(s *shard) { rows = s.feed.Unclaimed() })
		for table, key := range rows {
			at := shardTable{s.id, table}
			q := c.pursue(now, s.id, c.inquiries[at], key)
			if inquiries[at] = q; q.lacking != "" {
				misplaced[table] = fmt.Sprintf("shard %d has %q, and routing looks for it on a shard that does not, so no row of %s is known to be absent; "+
					"correct routing, or put the row in its place", s.id, q.lacking, table)
			}
		}
	}
	c.inquiries = inquiries
	if before := c.knowledge.Layout().Misplaced; !maps.Equal(before, misplaced) {
		c.knowledge.Change(func(l *fresh.Layout) { l.Misplaced = misplaced })
		for table, why := range misplaced {
			if before[table] == "" {
				found = append(found, why)
			}
		}
	}
	return found
}

// pursue takes the answer to the last inquiry, if any, and starts the next when it is due.
func (c *Cache) pursue(now clock.Instant, id keyspace.Shard, last *inquiry, key string) *inquiry {
	next := &inquiry{key: key, asked: now}
	if last != nil {
		switch answer := last.answer.Load(); {
		case answer == nil:
			return last
		case answer.Status == Absent:
			last.lacking = last.key
		case answer.Status == Found:
			last.lacking = ""
			c.withShard(id, func(s *shard) { s.feed.Excuse(last.key) })
		}
		if now.Sub(last.asked) < inquiryInterval {
			return last
		}
		next.lacking = last.lacking
	}
	c.dispatch(now, &waiter{Read: Read{Key: []byte(key), Mode: Strict, Arrived: now}, caller: next, deadline: now.Add(inquiryInterval)})
	return next
}

// neverAbsent is the caller of a read whose table has misplaced rows.
type neverAbsent struct {
	Caller
	why string
}

func (n neverAbsent) Answer(answer Answer) {
	if answer.Status == Absent {
		answer = Answer{Status: Refused, Reason: n.why, Cause: read.ShardProblem}
	}
	n.Caller.Answer(answer)
}
