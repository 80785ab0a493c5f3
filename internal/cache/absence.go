package cache

import (
	"cmp"
	"fmt"

	"sync"
	"time"

	"github.com/freshet/freshet/internal/cache/follow"
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
)

// A key is reported absent only if its owner has no row, and no other shard has one either. The keepers say which of
// a shard's tables and buckets may hold rows that it does not own (origin.Strays). Only for those is that shard asked.

// inquiryRepeat covers a question that was lost, or whose answer was outdated before it could be used.
const inquiryRepeat = 100 * time.Millisecond

// absences holds the reads whose owner has no row, while other shards are asked.
type absences struct {
	mu   sync.Mutex
	held []heldAbsence
	// asked has the questions of the last inquiryRepeat. It belongs to Tick.
	asked map[question]clock.Instant
}

type heldAbsence struct {
	*waiter
	answer Answer
}

type question struct {
	shard keyspace.Shard
	key   string
}

// otherShards calls yield for each shard, besides the owner, that is not known to lack a key's row. It takes no shard's lock.
func (c *Cache) otherShards(key []byte, arrived clock.Instant, yield func(*shard, follow.Presence)) {
	shards := *c.shards.Load()
	for _, s := range shards {
		if len(shards) == 1 || !s.feed.MayHaveStrays() {
			continue
		}
		l, name := c.knowledge.Layout(), string(key)
		bucket, err := l.Bucket(name)
		if r := l.Route(bucket); err != nil || r != nil && r.Shard == s.id || arrived.Sub(s.since) > protocol.Bound && l.GivenUp(s.id, name) {
			continue
		}
		if presence := s.feed.Presence(name, bucket, arrived); presence != follow.Vacant {
			yield(s, presence)
		}
	}
}

func (c *Cache) doubtsAbsence(r *Read) (doubts bool) {
	c.otherShards(r.Key, r.Arrived, func(*shard, follow.Presence) { doubts = true })
	return doubts
}

// hold keeps an answer back until settleAbsences.
func (a *absences) hold(w *waiter, answer Answer) {
	a.mu.Lock()
	full := len(a.held) >= maxWaiters
	if !full {
		a.held = append(a.held, heldAbsence{w, answer})
	}
	a.mu.Unlock()
	if full {
		w.refuse(read.Overload, "too many reads of absent keys are waiting for other shards")
	}
}

// settleAbsences answers the held reads that it can, and asks for the others.
func (c *Cache) settleAbsences(now clock.Instant) (waiting bool) {
	a := &c.absences
	a.mu.Lock()
	held := a.held
	a.held = nil
	a.mu.Unlock()
	for q, at := range a.asked {
		if now.Sub(at) >= inquiryRepeat {
			delete(a.asked, q)
		}
	}
	for _, h := range held {
		if !c.settleAbsence(now, h) {
			a.hold(h.waiter, h.answer)
		}
	}
	return len(held) > 0
}

func (c *Cache) settleAbsence(now clock.Instant, h heldAbsence) (settled bool) {
	var has *shard
	var unknown []*shard
	c.otherShards(h.Key, h.Arrived, func(s *shard, presence follow.Presence) {
		if presence == follow.Present {
			has = s
		} else {
			unknown = append(unknown, s)
		}
	})
	if has != nil {
		h.refuse(read.ShardProblem, misplacedProblem(has.id, string(h.Key)))
		return true
	} else if unknown == nil {
		h.caller.Answer(h.answer)
		return true
	}
	for _, s := range unknown {
		if problem, hopeless := c.inquire(now, s, h.waiter); hopeless {
			h.refuse(read.ShardProblem, fmt.Sprintf("the key's owner has no such row, but shard %d may have it, and has not answered: %s; "+
				"if that shard is lost for good, seize its buckets on another", s.id, problem))
			return true
		}
	}
	return false
}

// inquire asks a shard for a read's key, unless that has just been done, or the read cannot wait for the answer.
func (c *Cache) inquire(now clock.Instant, s *shard, w *waiter) (problem string, hopeless bool) {
	q := question{s.id, string(w.Key)}
	if _, asked := c.absences.asked[q]; asked && now < w.deadline {
		return "", false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// A Redis client's later replies queue behind this one.
	if now >= w.deadline || w.Ordered && s.keepers.Proofs() == protocol.Lapsed {
		return cmp.Or(s.keepers.Problem(now), "it is slow, or "+limitUsedUp), true
	}
	if s.keepers.Guard != nil {
		guard, want := s.keepers.GuardFor(q.key), protocol.Want{Sent: now, Key: q.key, Wait: w.deadline.Sub(now), Weight: 1, Asker: w.Asker}
		if ref, ok := c.memory.Peek(w.Key); ok {
			want.Weight += ref.Heat()
			ref.Release()
		}
		want.Heard, c.absences.asked[q] = guard.Heard, now
		s.keepers.Send(guard, protocol.Message{Want: &want})
	}
	return "", false
}

// Misplaced says of each shard, by its number, which row a read last found there and not on its owner, if any.
func (c *Cache) Misplaced() (problems []string) {
	for _, s := range *c.shards.Load() {
		problems = append(problems, s.misplaced())
	}
	return problems
}

// misplaced needs no lock.
func (s *shard) misplaced() string {
	l, key := s.cache.knowledge.Layout(), s.feed.Misplaced()
	if key == "" {
		return ""
	}
	bucket, err := l.Bucket(key)
	if r := l.Route(bucket); err != nil || r == nil || r.Shard == s.id {
		return ""
	}
	if ref, ok := s.cache.memory.Peek([]byte(key)); ok {
		defer ref.Release()
		if !ref.Meta().Absent {
			return "" // It has been put in its place.
		}
	}
	return misplacedProblem(s.id, key)
}

func misplacedProblem(id keyspace.Shard, key string) string {
	return fmt.Sprintf("shard %d has %q, and routing looks for it on a shard that does not, so it is not known to be absent; "+
		"correct routing, or put the row in its place, or delete it if it is an outdated copy", id, key)
}
