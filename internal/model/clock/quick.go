package clock

import (
	"sync/atomic"
	"time"
)

const (
	// quickError is how far ahead of Now a Quick clock may be.
	quickError = 2 * time.Millisecond
	// quickLife is how long it trusts one reading of Now.
	quickLife = 100 * time.Millisecond
)

// Quick stands in for Now where a system call for each read would cost too much. It adds Go's
// monotonic clock, which stops during a suspend, to a recent reading of Now. The wall clock does not
// stop, so it reads Now again whenever the two disagree. The zero value is ready, and safe for concurrent use.
type Quick struct{ base atomic.Pointer[reading] }

type reading struct {
	// before was read first.
	before time.Time
	now    Instant
}

// NotBeforeNow returns an instant that Now had not passed when it was called.
func (q *Quick) NotBeforeNow() Instant {
	t := time.Now()
	if base := q.base.Load(); base != nil {
		if estimate, ok := base.advance(t.Sub(base.before), time.Duration(t.UnixNano()-base.before.UnixNano())); ok {
			return estimate
		}
	}
	base := &reading{t, Now()}
	q.base.Store(base)
	return base.now
}

func (r *reading) advance(monotonic, wall time.Duration) (Instant, bool) {
	return r.now.Add(monotonic + quickError), monotonic < quickLife && (wall-monotonic).Abs() < quickError/2
}
