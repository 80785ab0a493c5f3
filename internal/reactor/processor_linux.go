package reactor

import (
	"runtime"
	"sync/atomic"
	"time"
	_ "unsafe" // for go:linkname
)

// A loop sleeps in the kernel without giving up its processor, one of GOMAXPROCS. To give that back and take it again
// wakes two more threads. So how readily it does depends on how many the rest of the process has.
// journal/idle-nodes.md has the trials.
const (
	// A loop that has slept for idleAfter gives its processor back to the runtime.
	idleAfter = 5 * time.Millisecond
	// While spareProcessors have no loop, it does so only once its sockets have been quiet for longer than a tick of the feed.
	spareProcessors = 3
	quietAfter      = 25 * time.Millisecond
	// The runtime signals a goroutine that has not yielded for 10 ms, even one that sleeps in the kernel.
	unsignalled = 8 * time.Millisecond
	// Every inPlaceFor a yield wakes another thread, in case the runtime needs one.
	inPlaceFor = 100 * time.Millisecond
)

// started counts the process's loops.
var started atomic.Int32

// crowded reports whether the loops could take every processor, and so must not sleep on one.
func (l *Loop) crowded() bool { return started.Load() >= l.processors }

// roomy reports whether other goroutines can do without the loops' processors.
func (l *Loop) roomy() bool { return l.processors-started.Load() >= spareProcessors }

func (l *Loop) longestSleep() time.Duration {
	if l.roomy() {
		return unsignalled
	}
	return idleAfter
}

// isIdle reports whether a loop that has just woken should give up its processor for its next sleep.
func (l *Loop) isIdle(slept time.Duration) bool {
	if l.roomy() {
		return l.woke-l.heard >= quietAfter
	}
	return slept >= idleAfter
}

// yield lets the goroutines that wait for the loop's processor run, and spares the loop the runtime's signal.
//
// The first yield after a park must wake another thread:
//
//  1. The one thread that waits for the runtime's sockets and timers finds the loop ready, and runs it.
//  2. The runtime counts on having that thread back soon, or on preempting the loop, so it wakes no other.
//  3. If the loop only yields in place, no timer of another processor fires.
func (l *Loop) yield() {
	interval := unsignalled - time.Millisecond
	if l.crowded() || l.roomy() {
		interval = time.Millisecond // nothing else runs until it yields, or else that is cheap
	}
	if l.woke-l.yielded <= interval {
		return
	}
	l.yielded = l.woke
	if l.roomy() && l.woke < l.inPlaceUntil {
		yieldInPlace()
		return
	}
	l.inPlaceUntil = l.woke + inPlaceFor
	runtime.Gosched()
}

// yieldInPlace is runtime.Gosched for the goroutines of this processor alone, so it wakes no thread to look for work.
// The runtime keeps it for callers outside: see go.dev/issue/67401.
//
//go:linkname yieldInPlace runtime.goyield
func yieldInPlace()
