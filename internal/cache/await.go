package cache

import (
	"bytes"
	"sync"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/wal"
)

// maxWaiters bounds the reads that wait on one shard, and those that wait to be routed.
const maxWaiters = 32 << 10

const (
	noFacts = "this node has not yet heard from any shard"
	noOwner = "no shard is known to own the key: its range is moving, or its shard is unreachable or not set up"
)

// waiter is a read that memory could not answer at once.
type waiter struct {
	Read
	caller   Caller
	deadline clock.Instant
	// need is what its token or its strictness demands: see session.need.
	need wal.LSN
	// patience, if set, is until when it counts on the feed rather than on a fill.
	patience clock.Instant
}

// Await implements Reader.
func (c *Cache) Await(now clock.Instant, read *Read, deadline clock.Instant, caller Caller) {
	w := &waiter{Read: *read, caller: caller, deadline: deadline}
	w.Key, w.Token = bytes.Clone(read.Key), nil
	if read.Mode != Bounded {
		w.Token = bytes.Clone(read.Token)
		t, err := openSession(read)
		t.close()
		if err != nil {
			w.fail(Invalid, err.Error())
			return
		}
	}
	c.dispatch(now, w)
}

// dispatch takes a read to the shard that owns its key.
func (c *Cache) dispatch(now clock.Instant, w *waiter) {
	l, key := c.layout.Load(), string(w.Key)
	if !l.slots.set.Has(keyspace.SlotOf(w.Key)) {
		w.fail(Elsewhere, elsewhere)
		return
	}
	reason := noFacts
	if l.tables != nil {
		bucket, err := l.bucket(key)
		if err != nil {
			w.fail(Invalid, err.Error())
			return
		}
		if r := l.route(bucket); r == nil {
			reason = noOwner
		} else if s := l.shards[r.shard]; l.doubts(s, &w.Read) {
			reason = inDoubt
		} else {
			s.await(now, w, key, bucket)
			return
		}
	}
	if now >= w.deadline || !c.limbo.add(w) {
		w.fail(Refused, reason)
	}
}

func (w *waiter) fail(status Status, reason string) {
	w.caller.Answer(Answer{Status: status, Reason: reason})
}

// limbo holds reads whose keys have no known owner, or whose tokens are in doubt.
type limbo struct {
	mu      sync.Mutex
	waiters []*waiter
}

func (b *limbo) add(w *waiter) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiters) >= maxWaiters {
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
