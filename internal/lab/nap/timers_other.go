//go:build !linux

package nap

import "time"

// timers are Go's own, which are precise enough where the poller's timeout is in nanoseconds.
type timers struct{}

func newTimers() timers { return timers{} }

// Yield pauses, and leaves the processor to other goroutines.
func (timers) Yield(d time.Duration) { time.Sleep(d) }

func (timers) block(time.Duration) bool { return false }

// Close frees the timers.
func (timers) Close() {}
