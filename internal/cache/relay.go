package cache

import (
	"sync"

	"github.com/freshet/freshet/internal/model/clock"
)

// relay holds the new misses that found their shard locked. The feed may keep that lock for a whole commit,
// and the goroutine that brought the miss has other clients' hits to answer.
type relay struct {
	// ask is Options.Relay.
	ask     func()
	mu      sync.Mutex
	waiters []*waiter
}

// lockFor takes the shard's lock and reports true, or else passes a read that has just arrived to the relay.
func (s *shard) lockFor(w *waiter) bool {
	r, first := &s.cache.relay, !w.dispatched
	w.dispatched = true
	if r.ask == nil || !first {
		s.mu.Lock()
		return true
	}
	if s.mu.TryLock() {
		return true
	}
	r.mu.Lock()
	r.waiters = append(r.waiters, w)
	alone := len(r.waiters) == 1
	r.mu.Unlock()
	if alone {
		r.ask()
	}
	return false
}

// AwaitRelayed goes on with the reads for which Options.Relay was called. It waits for their shards' locks.
func (c *Cache) AwaitRelayed(clockNow func() clock.Instant) {
	c.relay.mu.Lock()
	waiters := c.relay.waiters
	c.relay.waiters = nil
	c.relay.mu.Unlock()
	now := clockNow() // It must not be before any of them arrived.
	for _, w := range waiters {
		c.dispatch(now, w)
	}
}
