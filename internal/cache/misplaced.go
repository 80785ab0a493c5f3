package cache

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/wal"
)

// inquiryInterval bounds the reads that CheckPlacement makes, for each table of a shard.
const inquiryInterval = time.Second

// inquiry asks a bucket's owner for a row that another shard has streamed.
type inquiry struct {
	key   string
	asked clock.Instant
	// answer is set once, by whichever goroutine answers the read.
	answer atomic.Pointer[Answer]
	// answered is when an answer of Absent was first seen, and judged says that it has been weighed.
	answered clock.Instant
	judged   bool
	// lacking is the last such key that its owner did not have.
	lacking string
	// excused says that the shard has been told of the answer.
	excused bool
}

type shardTable struct {
	shard keyspace.Shard
	table string
}

func (q *inquiry) Answer(answer Answer) { q.answer.Store(&answer) }

// CheckPlacement looks into rows that a shard streams although it does not own their bucket. If the owner has such a
// row too, it is a copy. If not, the routing may be wrong, and the table's other rows as hard to find.
// So none of them is reported absent until that row has gone, or one that came with it or after it has turned out to be a copy.
// A row that its owner has just deleted is no sign of that, since a copy lags. It puts only its own key in doubt, for as long as it stays,
// unless there are more such rows than the shard can name.
// A row that was written during its bucket's release counts until it has gone, whatever the owner has.
// Calls must not overlap, and should come several times a second.
func (c *Cache) CheckPlacement(now clock.Instant) (news []string) {
	inquiries, misplaced, lingering := map[shardTable]*inquiry{}, map[string]string{}, map[string]string{}
	found, lingered := map[shardTable]origin.Misplaced{}, c.knowledge.Layout().Lingering
	before, watched := c.knowledge.Layout().Misplaced, map[shardTable]round{}
	c.adoptMisplaced(now)
	for _, s := range *c.shards.Load() {
		var rows, stranded map[string][]string
		crowded := map[string]bool{}
		c.withShard(s.id, func(s *shard) {
			rows, stranded = s.feed.Unclaimed(), s.feed.Stranded()
			for table := range rows {
				crowded[table] = s.feed.Crowded(table)
			}
		})
		for table, keys := range rows {
			at := shardTable{s.id, table}
			unexplained := crowded[table]
			keys = slices.DeleteFunc(keys, func(key string) bool {
				deleted, _ := c.ownersFeed(now, key)
				if deleted || lingered[key] != "" {
					late := origin.Misplaced{Shard: s.id, Table: table, Key: key, Lingers: true}
					lingering[key], found[at] = late.Problem(), cmp.Or(found[at], late)
				} else {
					unexplained = true
				}
				return deleted && !crowded[table]
			})
			if len(keys) == 0 {
				continue
			}
			q := c.pursue(now, s.id, c.inquiries[at], keys, crowded[table])
			if inquiries[at] = q; !unexplained {
				q.lacking = ""
			} else if q.lacking != "" {
				found[at] = origin.Misplaced{Shard: s.id, Table: table, Key: q.lacking}
				misplaced[table] = found[at].Problem()
			}
		}
		for table, keys := range stranded {
			at := shardTable{s.id, table}
			found[at] = origin.Misplaced{Shard: s.id, Table: table, Key: keys[0], Stranded: true}
			misplaced[table] = found[at].Problem()
			if watched[at] = c.watched[at]; watched[at].turn == 0 {
				news = append(news, misplaced[table])
			}
			watched[at] = c.watch(now, s.id, watched[at], keys)
		}
	}
	c.inquiries, c.watched = inquiries, watched
	c.shareMisplaced(now, found)
	for _, m := range c.knowledge.Layout().Owners.Misplaced {
		if m.Key != "" && !m.Lingers && c.shard(m.Shard) != nil {
			misplaced[m.Table] = cmp.Or(misplaced[m.Table], m.Problem())
		}
	}
	if !maps.Equal(c.knowledge.Layout().Lingering, lingering) {
		c.knowledge.Change(func(l *fresh.Layout) { l.Lingering = lingering })
	}
	if !maps.Equal(before, misplaced) {
		for table, why := range misplaced {
			if before[table] == "" && !slices.Contains(news, why) {
				news = append(news, why)
			}
		}
		c.knowledge.Change(func(l *fresh.Layout) {
			for table, why := range l.Misplaced {
				if why != before[table] { // A release has set it meanwhile.
					misplaced[table] = why
				}
			}
			l.Misplaced = misplaced
		})
	}
	return news
}

// round is how far a node has got in looking for a table's stranded rows on their shard.
type round struct {
	turn  int
	asked clock.Instant
}

// watch looks for the next of the keys on their shard, when that is due.
func (c *Cache) watch(now clock.Instant, id keyspace.Shard, r round, keys []string) round {
	if r.turn > 0 && now.Sub(r.asked) < inquiryInterval {
		return r
	}
	c.askIfStillThere(now, id, keys[r.turn%len(keys)])
	return round{r.turn + 1, now}
}

// pursue takes the answer to the last inquiry, if any, and starts the next when it is due. It goes through the keys from the newest.
func (c *Cache) pursue(now clock.Instant, id keyspace.Shard, last *inquiry, keys []string, crowded bool) *inquiry {
	next := &inquiry{key: keys[len(keys)-1], asked: now}
	if last != nil {
		answer := last.answer.Load()
		switch {
		case answer == nil:
		case answer.Status == Absent && crowded:
			last.lacking, last.judged = last.key, true
		case answer.Status == Absent:
			c.judgeAbsence(now, last)
		case answer.Status != Found:
		case !last.excused:
			last.excused = true
			c.withShard(id, func(s *shard) { s.feed.Excuse(last.key) })
		case !slices.Contains(keys, last.lacking):
			last.lacking = ""
		}
		if answer == nil || answer.Status == Absent && !last.judged || now.Sub(last.asked) < inquiryInterval {
			return last
		}
		if i := slices.Index(keys, last.key); i > 0 {
			next.key = keys[i-1]
		}
		if next.lacking = last.lacking; answer.Status != Found {
			c.askIfStillThere(now, id, last.key)
		}
	}
	c.dispatch(now, &waiter{Read: Read{Key: []byte(next.key), Mode: Strict, Arrived: now}, caller: next, deadline: now.Add(inquiryInterval)})
	return next
}

// judgeAbsence counts a row as lacking, once the owner's feed has had time to bring a deletion of it, and has not.
func (c *Cache) judgeAbsence(now clock.Instant, q *inquiry) {
	q.answered = cmp.Or(q.answered, now)
	deleted, horizon := c.ownersFeed(now, q.key)
	deleted = deleted || c.knowledge.Layout().Lingering[q.key] != ""
	if q.judged = deleted || horizon >= q.answered || now.Sub(q.answered) >= inquiryInterval; q.judged && !deleted {
		q.lacking = q.key
	}
}

// ownersFeed reports whether a key's owner has just deleted it, and the horizon of that knowledge.
func (c *Cache) ownersFeed(now clock.Instant, key string) (deleted bool, horizon clock.Instant) {
	l := c.knowledge.Layout()
	bucket, err := l.Bucket(key)
	if r := l.Route(bucket); err == nil && r != nil {
		c.withShard(r.Shard, func(s *shard) { deleted, horizon = s.feed.JustDeleted(now, key), s.feed.View().Horizon })
	}
	return deleted, horizon
}

// askIfStillThere looks for a row on the shard that streamed it. The result goes to follow.Shard.Vacated.
func (c *Cache) askIfStillThere(now clock.Instant, id keyspace.Shard, key string) {
	c.withShard(id, func(s *shard) {
		if guard := s.keepers.Guard; guard != nil {
			s.keepers.Send(guard, protocol.Message{Want: &protocol.Want{Sent: now, Key: key, Need: wal.Never, Wait: inquiryInterval, Heard: guard.Heard}})
		}
	})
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
