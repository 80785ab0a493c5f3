package dispatch

import (
	"sync"
	"time"
)

// relay wakes callers one after another: each wakes the next. Go runs a goroutine on the processor
// that woke it, so all of them stay on one core, with their stacks in its cache.
type relay struct {
	mu          sync.Mutex
	first, last *waiter
	running     bool
	// taken is when the runner last took the queue.
	taken instant
}

const relayPatience = 2 * time.Millisecond

func (r *relay) add(first, last *waiter) {
	r.mu.Lock()
	switch {
	case !r.running:
		r.running, r.taken = true, readClock()
		r.mu.Unlock()
		first.done <- struct{}{}
		return
	case r.first == nil:
		r.first, r.last = first, last
	default:
		r.last.next, r.last = first, last
	}
	r.mu.Unlock()
}

func (r *relay) pass(w *waiter) {
	next := w.next
	w.next, w.relayed = nil, false
	if next == nil {
		r.mu.Lock()
		next, r.first, r.last = r.first, nil, nil
		r.running = next != nil
		r.mu.Unlock()
	}
	if next != nil {
		next.done <- struct{}{}
	}
}
