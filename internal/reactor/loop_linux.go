package reactor

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// While clients' batches are less than pulseGap apart, they set the pace for tasks and timers.
	// If the next batch does not come, those wait for pulseTimeout.
	pulseGap     = 1500 * time.Microsecond
	pulseTimeout = 2 * time.Millisecond
	expectFor    = time.Millisecond
	// A loop that has slept for idleAfter gives its processor back to the runtime.
	idleAfter = 5 * time.Millisecond
	// After a round as long as longRound, tasks wait for their sockets by themselves for reliefTime.
	// A probe that is read a round late shortens every permit by as much, so a loop that is swamped
	// by misses would never get the fills that end them.
	longRound  = 8 * time.Millisecond
	reliefTime = 250 * time.Millisecond
)

// instant is the time since the process started.
type instant = time.Duration

const never = instant(1<<63 - 1)

var processStart = time.Now()

func readClock() instant { return time.Since(processStart) }

// Loop is one thread's share of the work. Its methods may be called from any goroutine, except
// where they say otherwise.
type Loop struct {
	*poller
	// alone says that the process has a single processor, which the loop must not sit on.
	alone bool
	done  chan struct{}
	// busy adds up the time spent awake.
	busy atomic.Int64
	// swampedUntil is an instant.
	swampedUntil atomic.Int64
	// listenUntil is an instant.
	listenUntil atomic.Int64

	// Only the loop's goroutine touches these.
	woke, yielded, lastBatch instant
	// gap is a moving average of the time between clients' batches.
	gap     time.Duration
	running []func()

	mu     sync.Mutex
	posted []func()
	timers timers
	// wakeBy is when a sleeping loop will look at its timers, and zero while it is awake.
	wakeBy  instant
	closing bool
}

// Start returns a running loop, which must be closed.
func Start() (*Loop, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	l := &Loop{poller: p, alone: runtime.GOMAXPROCS(0) == 1, done: make(chan struct{}), gap: idleAfter, woke: readClock()}
	go l.run()
	return l, nil
}

// Close runs what has been posted, and stops the loop. Its tasks must have ended.
func (l *Loop) Close() {
	l.mu.Lock()
	l.closing = true
	l.interrupt()
	l.mu.Unlock()
	<-l.done
}

// Post has the loop call job soon. Jobs run in the order posted.
func (l *Loop) Post(job func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.posted = append(l.posted, job)
	l.interrupt()
}

// Expect says that a read is waiting for what a task's socket will bring. For a while that ends
// the loop's sleep, as a client's batch does.
func (l *Loop) Expect() { l.listenUntil.Store(int64(readClock() + expectFor)) }

// Busy returns how long the loop has been awake so far.
func (l *Loop) Busy() time.Duration { return time.Duration(l.busy.Load()) }

func (l *Loop) swamped() bool { return readClock() < instant(l.swampedUntil.Load()) }

// interrupt ends the loop's sleep. The caller holds the lock.
func (l *Loop) interrupt() {
	if l.wakeBy != 0 {
		l.wakeBy = 0
		l.ring()
	}
}

func (l *Loop) run() {
	defer close(l.done)
	defer l.close()
	for idle := true; ; {
		now := readClock()
		l.busy.Add(int64(now - l.woke))
		if now-l.woke >= longRound {
			l.swampedUntil.Store(int64(now + reliefTime))
		}
		pulsed := l.gap < pulseGap && now-l.lastBatch < pulseGap && now >= instant(l.listenUntil.Load())
		timeout, ok := l.beginSleep(now, pulsed)
		if !ok {
			return
		}
		if l.listenToTasks(!pulsed); timeout > 0 && (idle || l.alone) {
			l.park(timeout)
			l.yielded, timeout = readClock(), 0
		}
		ready := l.sleep(min(timeout, idleAfter))
		l.woke = readClock()
		idle = !pulsed && l.woke-now >= idleAfter
		l.round(ready, pulsed)
		l.yield()
	}
}

// beginSleep returns how long the loop may sleep, or false if it is to stop.
func (l *Loop) beginSleep(now instant, pulsed bool) (time.Duration, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case len(l.posted) > 0:
		return 0, true
	case l.closing:
		return 0, false
	case pulsed:
		l.wakeBy = now + pulseTimeout
	default:
		l.wakeBy = max(l.timers.next(), now)
	}
	return l.wakeBy - now, true
}

// round serves the clients first, so that their hits wait for nothing else.
func (l *Loop) round(ready readiness, pulsed bool) {
	l.mu.Lock()
	l.wakeBy = 0
	l.mu.Unlock()
	if ready.clients {
		l.gap += (min(l.woke-l.lastBatch, idleAfter) - l.gap) / 8
		l.lastBatch = l.woke
		l.serveClients()
	}
	l.runPosted()
	if pulsed || ready.tasks {
		l.serveTasks()
	}
	l.fireTimers()
	l.runPosted()
}

func (l *Loop) runPosted() {
	// A job may post another. Those of the third generation wait, so that sockets get their turn.
	for range 2 {
		l.mu.Lock()
		l.running, l.posted = l.posted, l.running[:0]
		l.mu.Unlock()
		for _, job := range l.running {
			job()
		}
		clear(l.running)
	}
}

// yield keeps the runtime from taking the loop for a goroutine that has run for 10 ms. It would
// then take the loop's processor away, and poll every 20 µs for a while afterwards.
func (l *Loop) yield() {
	interval := 7 * time.Millisecond
	if l.alone {
		interval = time.Millisecond // nothing else runs until a busy loop yields
	}
	if l.woke-l.yielded > interval {
		l.yielded = l.woke
		runtime.Gosched()
	}
}
