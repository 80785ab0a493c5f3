package rollout

import (
	"sync"
	"time"
)

// allowance limits fallbacks. A rate alone would let them pile up on a primary that is slow to answer.
type allowance struct {
	limit int

	mu      sync.Mutex
	running int
	// starts are those of the last second, oldest first.
	starts []time.Time
}

func (a *allowance) take() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.starts) > 0 && time.Since(a.starts[0]) >= time.Second {
		a.starts = a.starts[1:]
	}
	if max(a.running, len(a.starts)) >= a.limit {
		return false
	}
	a.running, a.starts = a.running+1, append(a.starts, time.Now())
	return true
}

func (a *allowance) release() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.running--
}
