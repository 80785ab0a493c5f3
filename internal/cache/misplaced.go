package cache

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache/follow"
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/wal"
)

const (
	// inquiryInterval bounds the reads that CheckPlacement makes, for each table of a shard.
	inquiryInterval = time.Second
	// Every row is held until its owner's feed has covered this long after it, in case that brings its deletion.
	deletionWait = 2 * time.Second
	// sampleSize is how many of the other rows are then kept, for each table of a shard. If routing is wrong, any of them shows it.
	sampleSize = 16
)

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
// unless rows come faster than the shard can hold them.
// Calls must not overlap, and should come several times a second.
func (c *Cache) CheckPlacement(now clock.Instant) (news []string) {
	inquiries, misplaced, lingering := map[shardTable]*inquiry{}, map[string]string{}, map[string]string{}
	found, lingered := map[shardTable]origin.Misplaced{}, c.knowledge.Layout().Lingering
	c.adoptMisplaced(now)
	for _, s := range *c.shards.Load() {
		var strays map[string][]follow.StrayRow
		c.withShard(s.id, func(s *shard) { strays = s.feed.Unclaimed() })
		for table, rows := range strays {
			at := shardTable{s.id, table}
			crowded := slices.ContainsFunc(rows, func(r follow.StrayRow) bool { return r.Crowded })
			late, unexplained := c.sift(now, s.id, rows)
			for _, key := range late {
				m := origin.Misplaced{Shard: s.id, Table: table, Key: key, Lingers: true}
				if lingering[key], found[at] = lingered[key], cmp.Or(found[at], m); lingering[key] == "" {
					lingering[key] = m.Problem()
				}
			}
			keys := unexplained
			if len(keys) == 0 {
				keys = late
			}
			q := c.pursue(now, s.id, c.inquiries[at], keys, crowded)
			if inquiries[at] = q; len(unexplained) == 0 && !crowded {
				q.lacking = ""
			} else if q.lacking != "" {
				found[at] = origin.Misplaced{Shard: s.id, Table: table, Key: q.lacking}
				misplaced[table] = found[at].Problem()
			}
		}
	}
	c.inquiries = inquiries
	c.shareMisplaced(now, found)
	for _, m := range c.knowledge.Layout().Owners.Misplaced {
		if m.Key != "" && !m.Lingers && c.shard(m.Shard) != nil {
			misplaced[m.Table] = cmp.Or(misplaced[m.Table], m.Problem())
		}
	}
	if !maps.Equal(lingered, lingering) {
		c.knowledge.Change(func(l *fresh.Layout) {
			for key, why := range l.Lingering {
				if lingered[key] == "" { // A release has added it meanwhile.
					lingering[key] = why
				}
			}
			l.Lingering = lingering
		})
	}
	if before := c.knowledge.Layout().Misplaced; !maps.Equal(before, misplaced) {
		c.knowledge.Change(func(l *fresh.Layout) { l.Misplaced = misplaced })
		for table, why := range misplaced {
			if before[table] == "" {
				news = append(news, why)
			}
		}
	}
	return news
}

// sift returns the keys of the rows that put only their own key in doubt, and of a sample of the others. The shard forgets the rest.
func (c *Cache) sift(now clock.Instant, id keyspace.Shard, rows []follow.StrayRow) (late, unexplained []string) {
	lingered := c.knowledge.Layout().Lingering
	var surplus []follow.StrayRow
	for _, r := range slices.Backward(rows) {
		switch deleted, horizon := c.ownersFeed(now, r.Key); {
		case deleted || lingered[r.Key] != "":
			late = append(late, r.Key)
		case len(unexplained) < sampleSize || horizon.Sub(r.Heard) < deletionWait:
			unexplained = append(unexplained, r.Key)
		default:
			surplus = append(surplus, r)
		}
	}
	c.withShard(id, func(s *shard) { s.feed.Forget(surplus) })
	slices.Reverse(late)
	slices.Reverse(unexplained)
	return late, unexplained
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
