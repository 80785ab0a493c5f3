package sandbox

import (
	"context"
	"sync"
	"time"
)

// drainPatience bounds the wait for writes in progress, some of which may hang on a dead primary.
const drainPatience = 10 * time.Second

// Route is where one write goes.
type Route struct {
	Shard int
	// DSN is a superuser URL of the shard's primary.
	DSN string
	// Done must be called once, when the write has ended in any way.
	Done func()
}

// BeginWrite routes a write to the row with the given id, as the store's own router would. It
// waits while a switchover or a range move drains the row's writes, and those wait for Done.
func (s *Sandbox) BeginWrite(ctx context.Context, id int64) (Route, error) {
	b := bucketOf(id, len(s.gate.buckets))
	if err := s.gate.enter(ctx, b); err != nil {
		return Route{}, err
	}
	owner := s.Owner(id)
	return Route{Shard: owner, DSN: s.PrimaryDSN(owner), Done: func() { s.gate.leave(b) }}, nil
}

// Owner returns the shard that owns a row now.
func (s *Sandbox) Owner(id int64) int { return s.gate.owner(bucketOf(id, len(s.gate.buckets))) }

// PrimaryDSN returns a superuser URL of a shard's current primary.
func (s *Sandbox) PrimaryDSN(shard int) string { return s.shards[shard].primary().dsn }

// gate knows who owns each bucket, and holds back writes to buckets that are changing hands.
type gate struct {
	shards int

	mu      sync.Mutex
	buckets []bucket
	changed chan struct{} // closed and replaced when a closed bucket drains or opens
}

type bucket struct {
	owner, writers, closers int
}

func newGate(shards int) *gate {
	g := &gate{shards: shards, buckets: make([]bucket, shards*BucketsPerShard), changed: make(chan struct{})}
	for b := range g.buckets {
		g.buckets[b].owner = b % shards
	}
	return g
}

func bucketOf(id int64, buckets int) int {
	n := int64(buckets)
	return int((id%n + n) % n)
}

func (g *gate) owner(b int) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.buckets[b].owner
}

func (g *gate) ownedBy(shard int) (buckets []int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for b := range g.buckets {
		if g.buckets[b].owner == shard {
			buckets = append(buckets, b)
		}
	}
	return buckets
}

func (g *gate) moved() map[int]int {
	g.mu.Lock()
	defer g.mu.Unlock()
	moved := map[int]int{}
	for b := range g.buckets {
		if owner := g.buckets[b].owner; owner != b%g.shards {
			moved[b] = owner
		}
	}
	return moved
}

func (g *gate) enter(ctx context.Context, b int) error {
	return g.await(ctx, func() bool {
		if g.buckets[b].closers > 0 {
			return false
		}
		g.buckets[b].writers++
		return true
	})
}

func (g *gate) leave(b int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.buckets[b].writers--; g.buckets[b].closers > 0 {
		g.announce()
	}
}

// drain holds back new writes to the buckets until reopen, and waits for those in progress.
func (g *gate) drain(ctx context.Context, buckets []int) (reopen func()) {
	g.update(buckets, func(b *bucket) { b.closers++ })
	ctx, cancel := context.WithTimeout(ctx, drainPatience)
	defer cancel()
	// Callers deal with stragglers: a switchover aborts them, and a range move waits them out.
	_ = g.await(ctx, func() bool {
		for _, b := range buckets {
			if g.buckets[b].writers > 0 {
				return false
			}
		}
		return true
	})
	return sync.OnceFunc(func() { g.update(buckets, func(b *bucket) { b.closers-- }) })
}

func (g *gate) update(buckets []int, change func(*bucket)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, b := range buckets {
		change(&g.buckets[b])
	}
	g.announce()
}

func (g *gate) announce() {
	close(g.changed)
	g.changed = make(chan struct{})
}

// await calls try, under the lock, until it succeeds.
func (g *gate) await(ctx context.Context, try func() bool) error {
	for {
		g.mu.Lock()
		done, changed := try(), g.changed
		g.mu.Unlock()
		if done {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
