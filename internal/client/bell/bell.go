// Package bell has a goroutine run soon, or at a set time, without waking a thread to look for it.
//
// Whenever a channel readies a goroutine, and often when a timer is set, Go wakes an idle thread. That costs more than ten
// reads do. A goroutine that waits in Go's poller is instead found by the first thread to run out of work, which is usually the
// ringer's own. So on Linux a bell is an eventfd, and an alarm a timerfd. journal/client-wake-ups.md has the gains.
package bell

import (
	"sync/atomic"
	"time"
)

// No thread may be watching the poller while the ringer goes on computing, or while all have work queued. So
// time past usualDelay counts as a debt, at most maxStep for each ring. At maxDebt, rings start goroutines for the next pause.
const (
	usualDelay = 300 * time.Microsecond
	maxStep    = 2 * time.Millisecond
	maxDebt    = 5 * time.Millisecond
	pause      = time.Second
)

var start = time.Now()

// Bell calls a function soon after it is rung. It is safe for concurrent use.
type Bell struct {
	call func()
	// event is nil where the system has none.
	event *event
	// rung is when the unanswered ring came, or zero. Like pausedUntil, it is a time since start.
	rung, pausedUntil atomic.Int64
	debt              time.Duration
}

// New returns a bell, which must be closed. Calls may overlap, and may outlast Close.
func New(call func()) *Bell {
	b := &Bell{call: call}
	b.event = newEvent(b.heard)
	return b
}

// Ring makes sure that a call begins after this one did. It does not block.
func (b *Bell) Ring() {
	if b.rung.Load() != 0 {
		return
	}
	now := int64(time.Since(start)) | 1
	switch {
	case !b.rung.CompareAndSwap(0, now):
	case b.event == nil || now < b.pausedUntil.Load():
		go func() {
			b.rung.Store(0)
			b.call()
		}()
	default:
		b.event.signal()
	}
}

func (b *Bell) heard() {
	if rung := b.rung.Swap(0); rung != 0 {
		now := time.Since(start)
		b.note(now, now-time.Duration(rung))
		b.call()
	}
}

func (b *Bell) note(now, delay time.Duration) {
	b.debt = max(b.debt+min(delay-usualDelay, maxStep), 0)
	if b.debt >= maxDebt {
		b.debt = maxDebt - maxStep // so that one more long delay renews the pause
		b.pausedUntil.Store(int64(now + pause))
	}
}

// Close frees the bell. Later rings may be lost.
func (b *Bell) Close() {
	if b.event != nil {
		b.event.close()
	}
}

// Alarm is like the result of time.AfterFunc, but Stop is final. Calls of Reset must not overlap.
type Alarm interface {
	Reset(after time.Duration) bool
	Stop() bool
}

// NewAlarm returns an alarm that goes off at once, and must be stopped.
func NewAlarm(call func()) Alarm {
	if a := newKernelAlarm(call); a != nil {
		a.Reset(0)
		return a
	}
	return time.AfterFunc(0, call)
}
