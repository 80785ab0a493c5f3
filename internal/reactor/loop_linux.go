package reactor

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	laterTime = time.Millisecond
	// A loop sleeps on its processor for longestNap at a time. The runtime would take one that slept for 10 ms for a hog.
	longestNap = 5 * time.Millisecond
	// After a round as long as longRound, tasks wait for their sockets by themselves for reliefTime.
	// A probe that is read a round late shortens every permit by as much, so a loop that is swamped
	// by misses would never get the fills that end them. That relief costs twice the CPU time, so the round must come
	// within relapseTime of another long one: a single one is usually a pause of the machine.
	// The relief also lasts for twice the shorter of the two, or it would end in the middle of the next.
	longRound     = 8 * time.Millisecond
	relapseTime   = 25 * time.Millisecond
	reliefTime    = 250 * time.Millisecond
	longestRelief = 5 * time.Second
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
	// processors is how many the process has.
	processors int32
	linger     time.Duration
	done       chan struct{}
	// busy adds up the time spent awake.
	busy atomic.Int64
	// swampedUntil is an instant.
	swampedUntil atomic.Int64
	// hasTasks is set by the first Run.
	hasTasks atomic.Bool

	// Only the loop's goroutine touches these.
	woke, yielded instant
	// The last long round ended at lastLong, and took lastLength.
	lastLong   instant
	lastLength time.Duration
	running    []func()
	// later is the jobs that give way to all other work.
	later []func()

	mu     sync.Mutex
	posted []func()
	timers timers
	// wakeBy is when a sleeping loop will look at its timers, and zero while it is awake.
	wakeBy  instant
	closing bool
}

// Start returns a running loop, which must be closed.
func Start() (*Loop, error) { return StartLingering(longestNap) }

// StartLingering is Start for a loop that gives its processor back to the runtime only when it has been idle for so long.
func StartLingering(linger time.Duration) (*Loop, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	l := &Loop{poller: p, linger: linger, processors: int32(runtime.GOMAXPROCS(0)), done: make(chan struct{}), woke: readClock()}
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

// Soon is Post for a job that may run anywhere. It gets a goroutine of its own while the loop is swamped.
func (l *Loop) Soon(job func()) {
	if l.Swamped() {
		go l.runAside(job)
	} else {
		l.Post(job)
	}
}

// Do is Soon for a caller that is on the loop, which runs the job at once unless it is swamped.
func (l *Loop) Do(job func()) {
	if l.Swamped() {
		go l.runAside(job)
	} else {
		job()
	}
}

// runAside runs a job that a swamped loop has let go. If that would have made a long round, the loop stays swamped.
func (l *Loop) runAside(job func()) {
	began := readClock()
	job()
	if now := readClock(); now-began >= longRound {
		l.relieve(now, now-began)
	}
}

// relieve has the loop count as swamped, after work of some length.
func (l *Loop) relieve(now instant, length time.Duration) {
	until := int64(now + reliefTime + min(2*length, longestRelief))
	l.swampedUntil.Store(max(until, l.swampedUntil.Load()))
	if l.hasTasks.Load() {
		anySwampedUntil.Store(max(until, anySwampedUntil.Load()))
	}
}

// Asleep reports whether a Post would have to wake the loop's thread.
func (l *Loop) Asleep() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.wakeBy != 0
}

// Busy returns how long the loop has been awake so far.
func (l *Loop) Busy() time.Duration { return time.Duration(l.busy.Load()) }

// Swamped reports whether a round has lately been long.
func (l *Loop) Swamped() bool { return readClock() < instant(l.swampedUntil.Load()) }

// unparked counts the process's loops that have a processor, awake or asleep.
var unparked atomic.Int32

// anySwampedUntil is the last swampedUntil of any loop that has tasks to let go.
var anySwampedUntil atomic.Int64

// crowded reports whether the loops have every processor.
func (l *Loop) crowded() bool { return unparked.Load() >= l.processors }

// processorWanted reports whether the loop must not sleep on its processor. The tasks that a swamped loop has
// let go are dozens of goroutines, and would queue for the few that no loop holds. See journal/real-size.md.
func (l *Loop) processorWanted(now instant) bool {
	return l.crowded() || now < instant(anySwampedUntil.Load())
}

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
	unparked.Add(1)
	defer unparked.Add(-1)
	for idle := l.linger; ; {
		now := readClock()
		l.endRound(now)
		timeout, ok := l.beginSleep(now)
		if !ok {
			return
		}
		var ready readiness
		if timeout > 0 && (idle >= l.linger || l.processorWanted(now)) {
			ready = l.sleepParked(timeout)
		} else {
			ready = l.sleep(min(timeout, longestNap))
		}
		l.woke = readClock()
		// Naps add up only while each runs its full length. Any other sleep had some work at its end.
		if slept := l.woke - now; slept >= longestNap && !ready.clients {
			idle += slept
		} else {
			idle = slept
		}
		l.round(ready)
		l.yield()
	}
}

// sleepParked is sleep without the processor. A busy loop finds that it need not sleep at all.
func (l *Loop) sleepParked(timeout time.Duration) readiness {
	if ready := l.sleep(0); len(l.clients.ready) > 0 {
		return ready
	}
	unparked.Add(-1)
	l.park(timeout)
	unparked.Add(1)
	l.yielded = readClock()
	return l.sleep(0)
}

// endRound notes how long the loop was awake.
func (l *Loop) endRound(now instant) {
	l.busy.Add(int64(now - l.woke))
	if length := now - l.woke; length >= longRound {
		if l.lastLong != 0 && l.woke-l.lastLong < relapseTime {
			l.relieve(now, min(length, l.lastLength))
		}
		l.lastLong, l.lastLength = now, length
	}
}

// beginSleep returns how long the loop may sleep, or false if it is to stop.
func (l *Loop) beginSleep(now instant) (time.Duration, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case len(l.posted) > 0 || len(l.later) > 0:
		return 0, true
	case l.closing:
		return 0, false
	}
	l.wakeBy = max(l.timers.next(), now)
	return l.wakeBy - now, true
}

// round serves the clients first, so that their hits wait for nothing else.
func (l *Loop) round(ready readiness) {
	l.mu.Lock()
	l.wakeBy = 0
	l.mu.Unlock()
	if ready.clients {
		l.serveClients()
	}
	l.runPosted()
	if ready.tasks {
		l.serveTasks()
	}
	l.fireTimers()
	l.runPosted()
	l.runLater()
}

// Later has the loop call job once it has seen to all other work. However many there are, a round
// spends on them only laterTime, or as long as on all else, so that neither kind starves. It may be called only on the loop.
func (l *Loop) Later(job func()) { l.later = append(l.later, job) }

func (l *Loop) runLater() {
	if len(l.later) == 0 {
		return
	}
	now := readClock()
	end := now + max(laterTime, now-l.woke)
	for range len(l.later) { // one that comes back waits for the next round
		job := l.later[0]
		l.later[0], l.later = nil, l.later[1:]
		if job(); readClock() >= end {
			return
		}
	}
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

// yield lets the goroutines that wait for the loop's processor run. It also keeps the runtime from taking the loop
// for a goroutine that has run for 10 ms, and sending it a signal.
func (l *Loop) yield() {
	interval := 7 * time.Millisecond
	if l.crowded() {
		interval = time.Millisecond // nothing else runs until a busy loop yields
	}
	if l.woke-l.yielded > interval {
		l.yielded = l.woke
		runtime.Gosched()
	}
}
