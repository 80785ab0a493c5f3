package dispatch

import (
	"runtime"
	"time"
)

const (
	// sweepEvery is how often waiting reads are looked at. One sweep costs less than a timer and
	// a select for each read.
	sweepEvery = time.Millisecond
	// upkeepEvery is how often connections are looked at.
	upkeepEvery = 50 * time.Millisecond
	// A turn of the loop that comes more than stallAfter late means that this process stalled.
	stallAfter = time.Millisecond
	// With crowd reads waiting, more callers are probably ready to run.
	crowd = 16
	// A backlog is sent maxStep reads at a time. The nodes can then start on it, answers get the
	// lock, and the calls stay in the processor's cache.
	maxStep = 4096
)

// looper is what only the loop's goroutine touches.
type looper struct {
	*Dispatcher
	pacer pacer
	poller
	// crowded says that many reads were waiting at the last turn.
	crowded bool

	timer *time.Timer
	// alarm is when the timer will fire, or zero.
	alarm instant
	// expected is the latest time for the next turn.
	expected              instant
	nextSweep, nextUpkeep instant

	// These belong to one turn. All is a copy of conns, and flushing those with frames to write.
	taken         [][]read
	all, flushing []*conn
	ended         endings
}

func (d *Dispatcher) loop() {
	l := looper{Dispatcher: d, pacer: newPacer(d.options.Linger), timer: time.NewTimer(0)}
	defer l.timer.Stop()
	defer l.pacer.sleeper.Close()
	for d.life.Err() == nil {
		ending := d.inbox.closed.Load()
		busy := l.turn()
		if ending && d.callCount.Load() == 0 {
			d.stop()
			break
		}
		switch l.choosePolling(); {
		case l.polling && len(l.flushing) > 0:
			l.awaitReplies()
		case !l.polling && !busy:
			l.park()
		}
		l.linger()
	}
	l.shutDown()
}

// turn does all that is due, and reports whether there were new reads.
func (l *looper) turn() bool {
	l.taken = l.inbox.take(l.taken[:0])
	previous := l.pacer.lastTurn
	l.pacer.observe(readClock(), l.taken)
	count := 0
	for _, reads := range l.taken {
		count += len(reads)
		l.ended.touched += touchReads(reads)
	}
	l.noteFlood(count, l.pacer.lastTurn-previous)
	for left := l.step(l.taken); len(left) > 0; {
		left = l.step(left)
	}
	return len(l.taken) > 0
}

// step sends up to maxStep reads, and returns the rest.
func (l *looper) step(taken [][]read) (left [][]read) {
	l.mu.Lock()
	l.tick()
	left = l.admitSome(taken)
	if l.now >= l.nextSweep {
		swept := readClock()
		l.sweep(&l.ended)
		// A sweep holds the lock. If sweeps kept answers from being handled, a backlog would
		// sustain itself.
		l.nextSweep = l.now + max(sweepEvery, 5*(readClock()-swept))
	}
	if l.now >= l.nextUpkeep {
		l.upkeep()
		l.nextUpkeep = l.now + upkeepEvery
	}
	l.expected = l.nextUpkeep
	if len(l.calls) > 0 {
		l.expected = l.nextSweep
	}
	l.crowded = len(l.calls) >= crowd
	l.collect()
	l.callCount.Store(int64(len(l.calls)))
	l.mu.Unlock()

	for _, c := range l.flushing {
		if c.Write(c.writing) != nil {
			c.Close()
		}
	}
	l.deliverAll(&l.ended)
	return left
}

func (l *looper) admitSome(taken [][]read) (left [][]read) {
	l.recycle(&l.ended)
	for room := maxStep; room > 0 && len(taken) > 0; {
		reads := taken[0][:min(room, len(taken[0]))]
		l.ended.touched += l.touchSpare(len(reads))
		for i := range reads {
			l.admit(&reads[i], &l.ended)
		}
		clear(reads)
		if room, taken[0] = room-len(reads), taken[0][len(reads):]; len(taken[0]) == 0 {
			taken = taken[1:]
		}
	}
	l.leaders.forget()
	return taken
}

func (l *looper) tick() {
	now := readClock()
	l.awake += max(min(now, l.expected+stallAfter)-l.now, 0)
	l.now = now
}

func (l *looper) upkeep() {
	for _, c := range l.conns {
		l.watch(c)
	}
	l.heat.cool()
	l.shed()
	l.connect()
}

func (l *looper) collect() {
	l.unsent = false
	clear(l.flushing)
	l.all, l.flushing = append(l.all[:0], l.conns...), l.flushing[:0]
	for _, c := range l.conns {
		if len(c.out) > 0 {
			c.writing, c.out = c.out, c.writing[:0]
			l.flushing = append(l.flushing, c)
			l.stats.Writes++
		}
	}
}

// park waits until there is something to do.
func (l *looper) park() {
	if !l.inbox.park() {
		return
	}
	// Setting a timer may cost a system call, so one that fires early is left alone.
	if l.alarm == 0 || l.alarm > l.expected {
		l.alarm = l.expected
		l.timer.Reset(l.expected - readClock())
	}
	select {
	case <-l.wake:
		// Go runs a woken goroutine next, ahead of the callers who could have joined the batch.
		if l.crowded {
			runtime.Gosched()
		}
	case <-l.timer.C:
		l.alarm = 0
	case <-l.life.Done():
	}
}

func (l *looper) shutDown() {
	l.inbox.close()
	for _, reads := range l.inbox.take(nil) {
		for i := range reads {
			reads[i].fail(ErrClosed)
		}
	}
	l.mu.Lock()
	for len(l.calls) > 0 {
		l.end(&l.ended, ending{call: l.calls[0].call, err: ErrClosed})
	}
	for _, c := range l.conns {
		c.Close()
	}
	l.mu.Unlock()
	l.deliverAll(&l.ended)
}
