package rollout

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// inquiry is a question to a primary. One is under way at a time, and all the reads that wait share its answer.
type inquiry[Answer any] struct {
	ask     func(context.Context) (Answer, error)
	timeout time.Duration

	mu   sync.Mutex
	last *asking[Answer]
	// failed is of the last question that has ended.
	failed atomic.Bool
	// cause is the last error.
	cause atomic.Pointer[error]
}

type asking[Answer any] struct {
	began time.Time
	// done is closed once the rest is set.
	done   chan struct{}
	answer Answer
	err    error
}

// since returns the outcome of a question that was asked no earlier than a time.
func (q *inquiry[Answer]) since(ctx context.Context, earliest time.Time) (none Answer, _ error) {
	for {
		a := q.join(ctx, earliest)
		select {
		case <-a.done:
			if !a.began.Before(earliest) {
				return a.answer, a.err
			}
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
}

// join returns the last question if that is late enough or still open, and otherwise asks a new one.
func (q *inquiry[Answer]) join(ctx context.Context, earliest time.Time) *asking[Answer] {
	q.mu.Lock()
	defer q.mu.Unlock()
	if a := q.last; a != nil && (a.open() || !a.began.Before(earliest)) {
		return a
	}
	a := &asking[Answer]{began: time.Now(), done: make(chan struct{})}
	q.last = a
	// A read that gives up must cost neither the others their answer, nor the pool its connection.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), q.timeout)
	go func() {
		defer close(a.done)
		defer cancel()
		defer func() {
			if cause := recover(); cause != nil {
				a.err = fmt.Errorf("panic: %v", cause)
			}
		}()
		a.answer, a.err = q.ask(ctx)
		if a.err != nil {
			q.cause.Store(&a.err)
		}
		q.failed.Store(a.err != nil)
	}()
	return a
}

// overdue reports whether a question has been open for longer than a read will wait.
func (q *inquiry[Answer]) overdue() bool { return q.openFor(shortWait) }

func (q *inquiry[Answer]) openFor(long time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.last != nil && q.last.open() && time.Since(q.last.began) > long
}

// spare shortens a wait to half of the time that a read has left.
func spare(ctx context.Context, wait time.Duration) time.Duration {
	if deadline, limited := ctx.Deadline(); limited {
		return min(wait, time.Until(deadline)/2)
	}
	return wait
}

func (a *asking[Answer]) open() bool {
	select {
	case <-a.done:
		return false
	default:
		return true
	}
}
