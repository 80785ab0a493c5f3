package cache

import (
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// relay holds the work of new misses that found a shard locked. The feed may keep that lock for a whole commit,
// and the goroutine that brought the miss has other clients' hits to answer.
type relay struct {
	// ask is Options.Relay.
	ask  func()
	mu   sync.Mutex
	jobs []func(now clock.Instant)
	// length is that of jobs.
	length atomic.Int32
}

// mostRelayed bounds the misses that no gate has counted. Any more wait for the lock, which slows their clients.
const mostRelayed = 64

func (r *relay) add(job func(now clock.Instant)) {
	r.mu.Lock()
	r.jobs = append(r.jobs, job)
	alone := r.length.Add(1) == 1
	r.mu.Unlock()
	if alone {
		r.ask()
	}
}

// mayLock takes the shard's lock and reports true, unless a read that has just arrived would have to wait for it.
func (s *shard) mayLock(w *waiter) bool {
	if r := &s.cache.relay; r.ask != nil && !w.dispatched && r.length.Load() < mostRelayed {
		return s.mu.TryLock()
	}
	s.mu.Lock()
	return true
}

// lockFor takes the shard's lock and reports true, or else passes the read to the relay.
func (s *shard) lockFor(w *waiter) bool {
	locked := s.mayLock(w)
	w.dispatched = true
	if !locked {
		s.cache.relay.add(func(now clock.Instant) { s.cache.dispatch(now, w) })
	}
	return locked
}

// askShard is withShard for what a read asks of some shard's keepers in passing, which the relay may do instead.
func (c *Cache) askShard(now clock.Instant, w *waiter, id keyspace.Shard, ask func(now clock.Instant, s *shard)) {
	s := c.shard(id)
	if s == nil {
		return
	}
	if !s.mayLock(w) {
		c.relay.add(func(now clock.Instant) { c.withShard(id, func(s *shard) { ask(now, s) }) })
		return
	}
	defer s.mu.Unlock()
	ask(now, s)
}

// AwaitRelayed goes on with the reads for which Options.Relay was called. It waits for their shards' locks.
func (c *Cache) AwaitRelayed(clockNow func() clock.Instant) {
	c.relay.mu.Lock()
	jobs := c.relay.jobs
	c.relay.jobs = nil
	c.relay.length.Store(0)
	c.relay.mu.Unlock()
	now := clockNow() // It must not be before any of them arrived.
	for _, job := range jobs {
		job(now)
	}
}
