package bell

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// watched is a descriptor in Go's poller. Its system calls are raw, for the reason that package rawio gives.
type watched struct {
	file *os.File
	raw  syscall.RawConn
	done chan struct{}
}

// watch calls ready at first, and after each event. It stays within one Read, since a new one would forget the events before it.
func watch(fd int, name string, ready func(fd uintptr)) watched {
	w := watched{file: os.NewFile(uintptr(fd), name), done: make(chan struct{})}
	w.raw, _ = w.file.SyscallConn() // fails only for a nil file
	go func() {
		defer close(w.done)
		_ = w.raw.Read(func(fd uintptr) bool { // until the file is closed
			ready(fd)
			return false
		})
	}()
	return w
}

func (w *watched) close() {
	_ = w.file.Close()
	<-w.done
}

// event is never read. The poller reports each write anyway, and the count has 64 bits.
type event struct{ watched }

func newEvent(call func()) *event {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil
	}
	return &event{watch(fd, "eventfd", func(uintptr) { call() })}
}

func (e *event) signal() {
	_ = e.raw.Control(func(fd uintptr) {
		one := uint64(1)
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
	})
}

type kernelAlarm struct {
	watched
	// set applies the setting. It is bound once, so that Reset allocates nothing.
	setting unix.ItimerSpec
	set     func(fd uintptr)
}

func newKernelAlarm(call func()) Alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil
	}
	a := &kernelAlarm{watched: watch(fd, "timerfd", func(fd uintptr) {
		var expired uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&expired)), unsafe.Sizeof(expired))
		if errno == 0 {
			call()
		}
	})}
	a.set = func(fd uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&a.setting)), 0, 0, 0)
	}
	return a
}

func (a *kernelAlarm) Reset(after time.Duration) bool {
	a.setting.Value = unix.NsecToTimespec(max(int64(after), 1)) // zero would disarm it
	return a.raw.Control(a.set) == nil
}

func (a *kernelAlarm) Stop() bool {
	a.close()
	return true
}
