// Package batch gathers work from many goroutines, so that it shares system calls.
//
// Items are flushed in the order in which they were added, by one goroutine, one batch at a time.
package batch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/lab/nap"
)

// Most is the size of the largest batch. That many requests fit in a socket's buffer, so a flush
// may write them all before it reads a reply.
const Most = 1024

// Queue is safe for concurrent use.
type Queue[T any] struct {
	wake    chan struct{}
	mu      sync.Mutex
	waiting []T
	// parked says that the goroutine must be woken, which under load a busy queue's never is.
	parked, busy bool
}

// New returns a queue that calls flush, at most once every linger, until ctx ends.
func New[T any](ctx context.Context, linger time.Duration, flush func([]T)) *Queue[T] {
	q := &Queue[T]{wake: make(chan struct{}, 1)}
	go q.run(ctx, func() { Linger(linger) }, flush)
	return q
}

// NewBusy is New for a queue that is seldom empty. It sleeps as Freshet's client does, and lends
// flush the means to.
func NewBusy[T any](ctx context.Context, linger time.Duration, flush func([]T, *nap.Sleeper)) *Queue[T] {
	q := &Queue[T]{wake: make(chan struct{}, 1), busy: true}
	go func() {
		sleeper := nap.New()
		defer sleeper.Close()
		q.run(ctx, func() { sleeper.Sleep(untilMultiple(linger)) }, func(items []T) { flush(items, sleeper) })
	}()
	return q
}

// Add never blocks.
func (q *Queue[T]) Add(item T) {
	q.mu.Lock()
	q.waiting = append(q.waiting, item)
	wake := q.parked
	q.parked = false
	q.mu.Unlock()
	if wake {
		q.wake <- struct{}{}
	}
}

func (q *Queue[T]) run(ctx context.Context, linger func(), flush func([]T)) {
	var taken []T
	for q.await(ctx, q.busy && len(taken) > 0) {
		linger()
		q.mu.Lock()
		taken, q.waiting = q.waiting, taken[:0]
		q.mu.Unlock()
		for items := range slices.Chunk(taken, Most) {
			flush(items)
		}
		clear(taken)
	}
}

// await waits for an item, unless one is expected anyway. It reports whether to go on.
func (q *Queue[T]) await(ctx context.Context, expected bool) bool {
	q.mu.Lock()
	parked := len(q.waiting) == 0 && !expected
	q.parked = parked
	q.mu.Unlock()
	if parked {
		select {
		case <-q.wake:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Linger sleeps until the clock shows a multiple of period, so that one wake-up of the process
// serves everyone who lingers.
func Linger(period time.Duration) { time.Sleep(untilMultiple(period)) }

func untilMultiple(period time.Duration) time.Duration {
	if period <= 0 {
		return 0
	}
	return period - time.Duration(time.Now().UnixNano())%period
}
