package reactor

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A timerfd stands for the peers, since anything that this process sent would wake its other threads.
func TestGoTimersFireWhileALoopKeepsItsProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	packets, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	check(t, err)
	t.Cleanup(func() { _ = unix.Close(packets) })
	loop := startLoop(t)

	const all = 2000
	var received atomic.Int32
	loop.Post(func() {
		must(loop.Watch(packets, Readable, func(Events) {
			var count [8]byte
			if _, _ = transfer(unix.SYS_READ, packets, count[:], 0); received.Add(1) == all {
				loop.Forget(packets)
			}
		}))
	})
	// The loop has parked by the first.
	must(unix.TimerfdSettime(packets, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(3 * quietAfter)), Interval: unix.NsecToTimespec(int64(time.Millisecond))}, nil))
	time.Sleep(8 * quietAfter)
	if received.Load() == all {
		t.Error("the timer fired only once the packets had stopped")
	}
}
