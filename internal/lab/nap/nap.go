// Package nap sleeps for less than a millisecond, thousands of times a second, at little cost.
//
// Go's timers cannot: an idle process on Linux waits in epoll, whose timeout counts whole
// milliseconds. A kernel timer ends that wait on time, but the scheduler then wakes a second
// thread to look for work, and the sleeper goes on with whichever core's cold cache. So while the
// process has processors to spare, a sleeper keeps its own and blocks its thread.
package nap

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// reviewEvery is under the 10 ms after which the runtime takes a processor back by force.
	reviewEvery = 4 * time.Millisecond
	// A sleeper keeps its processor until it has found goroutines waiting for one at crowdedAt
	// more of its reviews than not.
	crowdedAt = 3
	// With fewer than minProcessors, keeping one would take too much from the rest of the process.
	minProcessors = 3
)

// keeping counts the sleepers that are blocking a thread now.
var keeping atomic.Int64

// Sleeper is for one goroutine at a time.
type Sleeper struct {
	timers
	reviewed time.Time
	crowding int
	// allowed is how many of the process's sleepers may keep a processor at once.
	allowed int64
	samples [2]metrics.Sample
}

// New returns a Sleeper, which must be closed.
func New() *Sleeper {
	return &Sleeper{timers: newTimers(), samples: [...]metrics.Sample{
		{Name: "/sched/gomaxprocs:threads"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}}
}

// Sleep pauses in the cheapest way that holds up no other goroutine.
func (s *Sleeper) Sleep(d time.Duration) {
	if since := time.Since(s.reviewed); since >= reviewEvery {
		s.review()
		d -= time.Since(s.reviewed)
	}
	if d <= 0 {
		return
	}
	kept := keeping.Add(1) <= s.allowed && d < reviewEvery && s.block(d)
	keeping.Add(-1)
	if !kept {
		s.Yield(d)
	}
}

func (s *Sleeper) review() {
	s.reviewed = time.Now()
	if s.allowed > 0 {
		runtime.Gosched()
	}
	metrics.Read(s.samples[:])
	processors, waiting := int64(s.samples[0].Value.Uint64()), s.samples[1].Value.Uint64()
	if waiting > 0 {
		s.crowding = min(s.crowding+1, 2*crowdedAt)
	} else {
		s.crowding = max(s.crowding-1, 0)
	}
	if s.allowed = processors - 1; processors < minProcessors || s.crowding >= crowdedAt {
		s.allowed = 0
	}
}
