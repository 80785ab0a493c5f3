package reactor

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A thread that wakes while all cores are busy waits until another's time slice ends, which takes milliseconds. Since
// Linux 6.12 it may ask for a shorter slice, and then goes ahead of threads with longer ones. It gets no more time in all,
// so that takes no privilege. Older kernels ignore the request.
const hastySlice = 300 * time.Microsecond

// thread is the kernel's id of one, or zero.
type thread int

// hasty has the loop for which each thread was last hastened.
var hasty = struct {
	sync.Mutex
	loops map[thread]*Loop
}{loops: map[thread]*Loop{}}

// hasten follows a reserved loop to the thread that now runs it. Locked to one, it would need two wake-ups for each yield.
func (l *Loop) hasten() {
	if l.reserved {
		l.moveHaste(thread(unix.Gettid()))
	}
}

func (l *Loop) moveHaste(to thread) {
	hasty.Lock()
	defer hasty.Unlock()
	if from := l.hasty; from != to && hasty.loops[from] == l {
		delete(hasty.loops, from)
		from.setSlice(0)
	}
	if l.hasty = to; to != 0 {
		if hasty.loops[to] == nil {
			to.setSlice(hastySlice)
		}
		hasty.loops[to] = l
	}
}

// setSlice is only advice. Zero stands for the usual slice. An operator's niceness and policy stay as they are.
func (t thread) setSlice(slice time.Duration) {
	// These calls do not tell the scheduler, which might then move the loop to yet another thread.
	var attr unix.SchedAttr
	_, _, errno := unix.RawSyscall6(unix.SYS_SCHED_GETATTR, uintptr(t), uintptr(unsafe.Pointer(&attr)), unix.SizeofSchedAttr, 0, 0, 0)
	if errno == 0 && attr.Policy == unix.SCHED_NORMAL {
		attr.Runtime = uint64(slice)
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_SETATTR, uintptr(t), uintptr(unsafe.Pointer(&attr)), 0)
	}
}
