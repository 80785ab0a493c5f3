package peer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/model/wake"
	"github.com/freshet/freshet/internal/reactor"
)

const (
	// MostPatience is the longest that a queued message waits for company.
	MostPatience = 25 * time.Millisecond
	// flushRounds is how many times one caller empties a link that keeps filling, before it
	// leaves the rest to the link's own goroutine.
	flushRounds = 4
)

// dirty lists links that have something to send.
type dirty[M any] struct {
	// some lets Flush return without the lock.
	some  atomic.Bool
	mu    sync.Mutex
	links []*link[M]
}

func (d *dirty[M]) add(l *link[M]) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.links = append(d.links, l)
	d.some.Store(true)
}

func (d *dirty[M]) take() []*link[M] {
	if !d.some.Load() {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	links := d.links
	d.links = nil
	d.some.Store(false)
	return links
}

// lateTimer sends the messages that no Flush has taken along.
type lateTimer struct {
	*reactor.Timer
	mu sync.Mutex
	// setFor is the delay that it was last given, and zero once it has fired.
	setFor atomic.Int64
}

func (t *lateTimer) fireWithin(delay time.Duration) {
	soonEnough := func() bool { set := t.setFor.Load(); return set != 0 && set <= int64(delay) }
	if soonEnough() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !soonEnough() {
		t.setFor.Store(int64(delay))
		t.Reset(delay)
	}
}

// Flush writes every link that has an urgent message, with all else that waits for the same
// node. It never waits for the network, but it delivers what the node sent to itself, so the
// caller must hold no lock that Receive takes. It costs almost nothing when there is no message.
func (m *Mesh[M]) Flush() {
	for range flushRounds {
		// What the node tells itself may lead to more.
		links := m.urgent.take()
		if links == nil {
			return
		}
		for _, l := range links {
			l.urgent.Store(false)
			l.flush()
		}
	}
	m.lateTimer.fireWithin(time.Nanosecond)
}

func (m *Mesh[M]) flushLate() {
	m.lateTimer.setFor.Store(0)
	for _, l := range m.late.take() {
		l.late.Store(false)
		l.flush()
	}
	m.Flush()
}

// flush empties the queue, unless another goroutine is doing so or the link cannot take more.
// A goroutine that finds the link taken leaves its work to the holder, which must therefore look
// at the queue and the outlet again after it has let go.
func (l *link[M]) flush() {
	for range flushRounds {
		if l.queue.size() == 0 || !l.writeOldest() {
			return
		}
	}
	l.wake()
}

// writeOldest writes one batch, so that what a slow socket cannot take stays in the bounded queue. It reports whether the
// caller may write another. If not, the link's holder, a new connection or the end of the backlog leads to another flush.
func (l *link[M]) writeOldest() bool {
	if !l.writing.TryLock() {
		return false
	}
	out := l.out
	if out.ready() {
		if batch := l.queue.take(); batch.messages != nil {
			out.write(batch)
			l.spoke = true
		}
	}
	l.writing.Unlock()
	return out.ready()
}

func (l *link[M]) wake() { wake.Up(l.ready) }

// outlet is where a link's batches go.
type outlet[M any] struct {
	// open may be called without the link's lock.
	open  func() bool
	write func(batch[M])
}

func (o *outlet[M]) ready() bool { return o != nil && o.open() }

func (l *link[M]) setOutlet(out *outlet[M]) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.out = out
}
