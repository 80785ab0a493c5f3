package cache

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Waiting reads of all shards share one budget of memory, so a shard that is unlikely to answer may have only a few.
const (
	// maxWaiters bounds the reads that wait on one healthy shard. Up to three quarters more may, of tables or clients that have few.
	maxWaiters, fewOfATable = 16 << 10, 256
	// maxStalled bounds those that wait for a shard's proofs to resume, and those that wait to be routed.
	maxStalled = 4 << 10
	// maxHopeless bounds those of a shard that has no proof or no keeper.
	maxHopeless = 1 << 10
)

const (
	inDoubt   = "this node cannot yet tell whether the store has lost a write that the token names; if that write's shard is gone for good, start a new session"
	noFacts   = "this node has not yet heard from any shard"
	newTable  = "the table has been added, but this node has not yet heard of it from a shard"
	redefined = "the table's settings have changed, and this node and the shard's keepers do not yet have the same"
)

// waiter is a read that memory could not answer at once.
type waiter struct {
	Read
	caller   Caller
	deadline clock.Instant
	// need is the LSN that its token asks for: zero if none, and Never if only a proof newer than the read will do.
	need wal.LSN
	// Until patience, if that is set, it waits for the feed alone and asks for no fill.
	patience clock.Instant
	// askedElsewhere says that other shards have been asked for its tickets' commits.
	askedElsewhere bool
	// dispatched says that it has been taken to a shard before.
	dispatched bool
}

// Await implements Reader.
func (c *Cache) Await(now clock.Instant, read *Read, deadline clock.Instant, caller Caller) {
	w := &waiter{Read: *read, caller: caller, deadline: deadline}
	w.Key, w.Token = bytes.Clone(read.Key), nil
	if read.Mode != Bounded {
		var err error
		if w.Token, err = c.knowledge.Layout().Shorten(&c.unknown, read.terms()); err != nil {
			w.fail(Invalid, err.Error())
			return
		}
	}
	c.dispatch(now, w)
}

// dispatch takes a read to the shard that owns its key.
func (c *Cache) dispatch(now clock.Instant, w *waiter) {
	l, key := c.knowledge.Layout(), string(w.Key)
	if !l.Slots.Set.Has(keyspace.SlotOf(w.Key)) {
		w.fail(Elsewhere, elsewhere)
		return
	}
	reason, awaited := noFacts, keyspace.Shard(0)
	if l.AwaitsTable(key) {
		reason = newTable
	} else if l.Tables != nil {
		bucket, err := l.Bucket(key)
		if problem, ok := errors.AsType[fresh.TableProblem](err); ok {
			w.failForTable(string(problem), slices.ContainsFunc(*c.shards.Load(), func(s *shard) bool { return s.feed.FactsCurrent(w.Arrived) }))
			return
		} else if err != nil {
			w.fail(Invalid, err.Error())
			return
		}
		if r := l.Route(bucket); r == nil {
			reason = l.Unrouted(key, bucket)
		} else if s := c.shard(r.Shard); s == nil || l.Withholds(s.feed.Published.Load()) {
			reason = l.Unrouted(key, bucket)
		} else if l.AwaitsDefinition(r.Shard, w.Key) {
			reason, awaited = redefined, r.Shard
		} else if l.Doubts(s.feed.Published.Load(), w.terms()) {
			c.askAboutTickets(now, l, w, r.Shard)
			if reason = inDoubt; s.feed.Published.Load().Solo {
				c.askShard(now, w, r.Shard, func(now clock.Instant, s *shard) { s.keepers.AskForDial(now, w.Arrived) })
			}
		} else {
			c.askAboutTickets(now, l, w, r.Shard)
			s.waiting.await(now, w, key, bucket)
			return
		}
	}
	// A Redis client's later replies queue behind this one, so its read is refused rather than left to wait for a
	// move. A doubt about its token is worth waiting for, since the next round of probes settles it. So are new settings.
	brief := reason == inDoubt || reason == redefined
	if now >= w.deadline || w.Ordered && !brief || !c.limbo.add(w) {
		if reason == noFacts || reason == redefined {
			c.withShard(awaited, func(s *shard) {
				if problem := s.keepers.Problem(now); problem != "" {
					reason += fmt.Sprintf("; shard %d: %s", awaited, problem)
				}
			})
		}
		if brief {
			w.refuse(read.ShardProblem, reason)
		} else {
			w.refuse(read.NoOwner, reason)
		}
	}
}

func (w *waiter) fail(status Status, reason string) {
	w.caller.Answer(Answer{Status: status, Reason: reason})
}

// failForTable ends a read of a table that cannot be served. That is final only if the node's knowledge
// is current, since the table may have been mended while the node was paused or cut off.
func (w *waiter) failForTable(problem string, current bool) {
	if current {
		w.fail(Invalid, problem)
	} else {
		w.refuse(read.ShardProblem, problem)
	}
}

func (w *waiter) refuse(cause read.Cause, reason string) {
	w.caller.Answer(Answer{Status: Refused, Reason: reason, Cause: cause})
}

// limbo holds the reads that cannot join a shard's queues yet: no shard is known to own their key, as during a move,
// or a failover may have lost a write that their token names. Each Tick tries them again.
type limbo struct {
	mu      sync.Mutex
	waiters []*waiter
}

func (b *limbo) add(w *waiter) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiters) >= maxStalled {
		return false
	}
	b.waiters = append(b.waiters, w)
	return true
}

func (c *Cache) retryLimbo(now clock.Instant) (waiting bool) {
	c.limbo.mu.Lock()
	waiters := c.limbo.waiters
	c.limbo.waiters = nil
	c.limbo.mu.Unlock()
	for _, w := range waiters {
		c.dispatch(now, w)
	}
	return len(waiters) > 0
}

// refuseIfLapsed is for a Redis client's read of a key that another node holds. If the key's shard has no usable
// proof, it refuses the read here. Forwarded, it would wait a second there, and hold up the client's later replies.
func (c *Cache) refuseIfLapsed(r *Read, answer *Answer) {
	l := c.knowledge.Layout()
	bucket, err := l.Bucket(string(r.Key))
	route := l.Route(bucket)
	if err != nil || route == nil || r.Arrived.Sub(l.View(route.Shard).Horizon) < protocol.Usable {
		return
	}
	c.withShard(route.Shard, func(s *shard) {
		if s.keepers.Proofs() == protocol.Expired {
			s.counts.refused.Add(1)
			answer.Status, answer.Cause = Refused, read.ShardProblem
			answer.Reason = fmt.Sprintf("shard %d: %s", s.id, s.keepers.Problem(r.Arrived))
		}
	})
}
