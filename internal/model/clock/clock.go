// Package clock tells one machine's time for freshness proofs.
//
// The clock never steps and keeps counting while the process is paused or the machine is
// suspended. Instants from two machines are never compared.
package clock

import (
	"math"
	"time"
)

// Instant is a reading of the clock. The zero Instant is before every reading.
type Instant int64

// Never is after every reading.
const Never Instant = math.MaxInt64

// Add returns the instant d later.
func (i Instant) Add(d time.Duration) Instant { return i + Instant(d) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Next returns the first multiple of an interval after i. Timers that use it fire together.
func (i Instant) Next(interval time.Duration) Instant {
	return i - i%Instant(interval) + Instant(interval)
}

// epoch keeps the zero Instant in the distant past on a machine that has just booted.
const epoch = Instant(24 * time.Hour)
