package clock

import "golang.org/x/sys/unix"

// Now reads the clock. On Darwin CLOCK_MONOTONIC_RAW keeps counting during sleep.
func Now() Instant {
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &ts); err != nil {
		panic("read CLOCK_MONOTONIC_RAW: " + err.Error())
	}
	return epoch + Instant(ts.Nano())
}
