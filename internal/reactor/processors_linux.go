package reactor

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Go runs a goroutine only on one of its processors, and has no priorities. A loop that gives its processor up for a
// sleep must queue for another behind all who are runnable, and one that keeps it leaves a core idle. So a reserved
// loop adds one to GOMAXPROCS and keeps that, and the kernel shares the cores out. See journal/hit-tail.md.
var reserved struct {
	sync.Mutex
	count int
}

// reserveUntilDone stops the world twice, and each time first waits for the collector. So the loop does not call it itself.
func (l *Loop) reserveUntilDone() {
	reserve(1)
	<-l.done
	reserve(-1)
}

func reserve(change int) {
	reserved.Lock()
	defer reserved.Unlock()
	common := Processors()
	commonProcessors.Store(int32(common))
	reserved.count += change
	runtime.GOMAXPROCS(common + reserved.count)
	if reserved.count == 0 {
		commonProcessors.Store(0)
	}
}

// unparked counts the loops that have one of the common processors, awake or asleep, and unparkedReserved those that have their own.
var unparked, unparkedReserved atomic.Int32

func (l *Loop) countUnparked(change int32) {
	if l.reserved {
		unparkedReserved.Add(change)
	} else {
		unparked.Add(change)
	}
}

// crowded reports whether the loop uses the common processors, and loops have them all.
func (l *Loop) crowded() bool { return !l.reserved && unparked.Load() >= l.processors }

// processorWanted reports whether the loop must not sleep on its processor. The tasks that a swamped loop has
// let go need all of the common ones. See journal/real-size.md.
func (l *Loop) processorWanted(now instant) bool {
	return l.crowded() || (!l.reserved && now < instant(l.swampedUntil.Load()))
}
