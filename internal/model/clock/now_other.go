//go:build !linux && !darwin

package clock

import "time"

var start = time.Now()

// Now reads Go's monotonic clock, which may stop during a suspend. That is enough for the Go
// client's timeouts; nodes run on Linux.
func Now() Instant { return epoch + Instant(time.Since(start)) }
