package dispatch

import (
	"runtime"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/model/wake"
)

const (
	// A backlog is sent maxStep reads at a time. The nodes can then start on it, answers get the
	// lock, and the calls stay in the processor's cache.
	maxStep = 4096
	// After maxTurns in a row, a goroutine leaves the sending to the loop and gets on with its own work.
	maxTurns = 3
	// burst is the company at which a turn has about three reads.
	burst = 24
	// While replies take under quickReply, a read that a goroutine waits for does not gather. A handler's next read
	// comes just after the write that its last reply set off, so each would wait for two round trips.
	// Once nodes or network are slower, packets count for more and the wait for less.
	quickReply = 500 * time.Microsecond
)

// sender is the right to take a turn, and the memory for one.
type sender struct {
	sync.Mutex
	taken    [][]query
	flushing []*conn
	// company follows eight times the reads of a turn.
	company int
}

// sendDue sends the reads that should not wait any longer, on the calling goroutine.
//
// A read leaves at once, unless it gathers behind a write that has had no reply yet (gather.go). It then
// leaves with a reply, or with the first read to come after the gathering's end, and no timer is involved.
// Whoever makes sending due calls this. If another goroutine is in a turn, that one sees it afterwards.
func (d *Dispatcher) sendDue() {
	for turns := 0; d.due(); turns++ {
		if turns == maxTurns {
			wake.Up(d.wake)
			return
		}
		if !d.sender.TryLock() {
			return
		}
		d.turn()
		d.sender.Unlock()
	}
}

// sendWithCompany is sendDue for a caller that is about to wait. If reads have lately come in bursts,
// it first lets the goroutines that are ready run, so that their reads need no round trip of their own.
func (d *Dispatcher) sendWithCompany() {
	if d.quick.Load() {
		d.urgent.Store(true)
	}
	if d.due() && d.sender.TryLock() {
		if d.sender.company >= burst {
			runtime.Gosched()
		}
		d.turn()
		d.sender.Unlock()
	}
	d.sendDue()
}

func (d *Dispatcher) due() bool {
	return d.unsent.Load() || d.inbox.waiting() && (d.urgent.Load() || readClock() >= instant(d.gatherUntil.Load()))
}

// sendAll is sendDue for the reads that have gathered too.
func (d *Dispatcher) sendAll() {
	d.gatherUntil.Store(0)
	d.sendDue()
}

// turn admits the inbox's reads, and writes all that the connections have to send.
func (d *Dispatcher) turn() {
	s := &d.sender
	d.urgent.Store(false)
	s.taken = d.inbox.take(s.taken[:0])
	s.company -= s.company / 8
	for _, reads := range s.taken {
		s.company += min(len(reads), 16)
	}
	for left := d.step(s.taken); len(left) > 0; {
		left = d.step(left)
	}
}

// step sends up to maxStep reads, and returns the rest.
func (d *Dispatcher) step(taken [][]query) (left [][]query) {
	d.mu.Lock()
	d.tick()
	d.admitting = true
	left = d.admitSome(taken)
	d.admitting = false
	d.collect()
	d.setAlarm()
	failed := len(d.failed.list) > 0
	d.mu.Unlock()

	for _, c := range d.sender.flushing {
		if c.Write(c.writing) != nil {
			c.Close()
		}
		c.unwritten.Store(false)
	}
	if failed {
		// This may be some caller's goroutine, which must not run the callbacks of others.
		wake.Up(d.wake)
	}
	return left
}

func (d *Dispatcher) admitSome(taken [][]query) (left [][]query) {
	for room := maxStep; room > 0 && len(taken) > 0; {
		reads := taken[0][:min(room, len(taken[0]))]
		d.fetchForSending(reads)
		for i := range reads {
			d.admit(&reads[i], &d.failed)
		}
		clear(reads)
		if room, taken[0] = room-len(reads), taken[0][len(reads):]; len(taken[0]) == 0 {
			taken = taken[1:]
		}
	}
	d.leaders.forget()
	return taken
}

// collect takes the connections' frames for writing, and lets reads gather if a reply is sure to come.
func (d *Dispatcher) collect() {
	s := &d.sender
	d.unsent.Store(false)
	d.train = nil
	clear(s.flushing)
	s.flushing = s.flushing[:0]
	for _, c := range d.conns {
		if len(c.out) == 0 {
			continue
		}
		c.takeOut()
		c.unwritten.Store(true)
		s.flushing = append(s.flushing, c)
		d.stats.Writes++
		d.gatherBehind(c)
	}
	if len(s.flushing) > 0 && len(d.calls) > 0 {
		d.sweepForGathered()
		d.pauses.noteWrite(d.now, d.nextSweep-d.now)
	}
}
