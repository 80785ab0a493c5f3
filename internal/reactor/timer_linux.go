package reactor

import (
	"container/heap"
	"time"

	"github.com/freshet/freshet/internal/model/ranked"
)

const timerSlack = 2 * time.Millisecond

// Timer calls a function on a loop. It may fire up to timerSlack late, to share a wake-up.
type Timer struct {
	loop *Loop
	fire func()
	// at and place are guarded by the loop's lock. Place is -1 while the timer is stopped.
	at    instant
	place int
}

// NewTimer returns a stopped timer.
func (l *Loop) NewTimer(fire func()) *Timer { return &Timer{loop: l, fire: fire, place: -1} }

// Reset makes the timer fire once, after d.
func (t *Timer) Reset(d time.Duration) {
	l, at := t.loop, readClock()+d
	l.mu.Lock()
	defer l.mu.Unlock()
	if t.at = at; t.place < 0 {
		heap.Push(&l.timers, t)
	} else {
		heap.Fix(&l.timers, t.place)
	}
	if at < l.wakeBy-timerSlack {
		l.interrupt()
	}
}

// Stop keeps the timer from firing, unless it has just begun to.
func (t *Timer) Stop() {
	t.loop.mu.Lock()
	defer t.loop.mu.Unlock()
	if t.place >= 0 {
		heap.Remove(&t.loop.timers, t.place)
	}
}

func (l *Loop) fireTimers() {
	for {
		l.mu.Lock()
		if l.timers.next() > l.woke {
			l.mu.Unlock()
			return
		}
		t := l.timers.Heap[0]
		heap.Pop(&l.timers)
		l.mu.Unlock()
		t.fire()
	}
}

// timers is a heap, with the earliest first.
type timers struct{ ranked.Heap[*Timer] }

func (h *timers) next() instant {
	if h.Len() == 0 {
		return never
	}
	return h.Heap[0].at
}

// Before and Index make a Timer a ranked.Item.
func (t *Timer) Before(other *Timer) bool { return t.at < other.at }
func (t *Timer) Index() *int              { return &t.place }
