package reactor

import (
	"container/heap"
	"time"
)

// Timer calls a function on a loop. It may fire up to 2 ms late, to share a wake-up.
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
	if at < l.wakeBy-pulseTimeout {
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
		t := l.timers[0]
		heap.Pop(&l.timers)
		l.mu.Unlock()
		t.fire()
	}
}

// timers is a heap, with the earliest first.
type timers []*Timer

func (h timers) next() instant {
	if len(h) == 0 {
		return never
	}
	return h[0].at
}

func (h timers) Len() int           { return len(h) }
func (h timers) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *timers) Push(item any) {
	t, _ := item.(*Timer)
	t.place, *h = len(*h), append(*h, t)
}

func (h *timers) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.place = nil, (*h)[:last], -1
	return t
}
