package nap

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/freshet/freshet/internal/reactor/rawio"
)

// timers has a timerfd that Go's poller watches, and one that it does not. Unlike nanosleep, they
// are not late by the thread's timer slack.
type timers struct {
	polled, blocking int
	file             *os.File // nil where a sandbox forbids timerfd
	raw              *rawio.File
	expirations      [8]byte
}

func newTimers() timers {
	polled, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return timers{}
	}
	blocking, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		_ = unix.Close(polled)
		return timers{}
	}
	file := os.NewFile(uintptr(polled), "timerfd")
	return timers{polled: polled, blocking: blocking, file: file, raw: rawio.New(file)}
}

func (t *timers) set(fd int, d time.Duration) bool {
	if t.file == nil {
		return false
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(fd), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return errno == 0
}

// Yield pauses, and leaves the processor to other goroutines, such as those just woken.
func (t *timers) Yield(d time.Duration) {
	if d > 0 && t.set(t.polled, d) {
		_, _ = t.raw.Read(t.expirations[:])
	} else {
		time.Sleep(d)
	}
}

// block pauses the thread, and reports whether it could.
func (t *timers) block(d time.Duration) bool {
	if !t.set(t.blocking, d) {
		return false
	}
	for {
		if _, err := unix.Read(t.blocking, t.expirations[:]); err != unix.EINTR {
			return true
		}
	}
}

// Close frees the timers.
func (t *timers) Close() {
	if t.file != nil {
		_ = t.file.Close()
		_ = unix.Close(t.blocking)
	}
}
