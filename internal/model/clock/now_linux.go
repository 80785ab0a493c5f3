package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now reads the clock. Go's own monotonic clock stops during a suspend, so this is a system
// call: read it once per batch of requests, after they have arrived.
func Now() Instant {
	var ts unix.Timespec
	// The call cannot block, so the scheduler need not hear of it.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		panic("read CLOCK_BOOTTIME: " + errno.Error())
	}
	return epoch + Instant(ts.Nano())
}
