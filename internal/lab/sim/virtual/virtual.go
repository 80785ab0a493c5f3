// Package virtual provides the time and the chance that a simulation runs on.
//
// Everything happens on one goroutine, in an order that depends only on the seed.
package virtual

import (
	"math/rand/v2"
	"time"
)

// Time is true time since the simulation began. No simulated machine can read it.
type Time = time.Duration

// Loop runs events in order of time, and those of one time in the order they were added.
type Loop struct {
	*rand.Rand
	now    Time
	added  uint64
	events []event // a binary heap; container/heap would allocate for each
}

type event struct {
	at    Time
	order uint64
	run   func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// NewLoop returns a loop at time zero.
func NewLoop(seed uint64) *Loop { return &Loop{Rand: rand.New(rand.NewPCG(seed, seed))} }

// Now is the time of the running event.
func (l *Loop) Now() Time { return l.now }

// Events counts the events added so far.
func (l *Loop) Events() uint64 { return l.added }

// After runs f once d has passed.
func (l *Loop) After(d time.Duration, f func()) { l.At(l.now+d, f) }

// At runs f at a time, or as soon as it can if that has passed.
func (l *Loop) At(at Time, f func()) {
	l.added++
	e := event{max(at, l.now), l.added, f}
	i := len(l.events)
	l.events = append(l.events, e)
	for ; i > 0 && e.before(&l.events[(i-1)/2]); i = (i - 1) / 2 {
		l.events[i] = l.events[(i-1)/2]
	}
	l.events[i] = e
}

// Until calls try now, and again every interval until it returns true.
func (l *Loop) Until(interval time.Duration, try func() bool) {
	if !try() {
		l.After(interval, func() { l.Until(interval, try) })
	}
}

// Run runs the events of the next stretch of time.
func (l *Loop) Run(d time.Duration) {
	end := l.now + d
	for len(l.events) > 0 && l.events[0].at <= end {
		e := l.pop()
		l.now = e.at
		e.run()
	}
	l.now = end
}

func (l *Loop) pop() event {
	n := len(l.events) - 1
	first, last := l.events[0], l.events[n]
	i := 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && l.events[child+1].before(&l.events[child]) {
			child++
		}
		if !l.events[child].before(&last) {
			break
		}
		l.events[i] = l.events[child]
	}
	l.events[i], l.events[n] = last, event{}
	l.events = l.events[:n]
	return first
}

// Chance returns true with probability p.
func (l *Loop) Chance(p float64) bool { return l.Float64() < p }

// Between draws a duration evenly.
func (l *Loop) Between(low, high time.Duration) time.Duration {
	return low + time.Duration(l.Int64N(int64(high-low)+1))
}

// Around draws a latency: usually near typical, and one time in fifty up to twenty times that.
func (l *Loop) Around(typical time.Duration) time.Duration {
	if l.IntN(50) == 0 {
		return l.Between(typical, 20*typical)
	}
	return l.Between(typical/2, typical*3/2)
}

// Pick draws one of the choices, of which there must be some.
func Pick[T any](l *Loop, choices ...T) T { return choices[l.IntN(len(choices))] }

// Gate holds back work while it is shut, as a paused process or a cut connection does.
// The zero Gate is open.
type Gate struct {
	shut    int
	waiting []func()
}

// IsOpen reports whether every Shut has been undone.
func (g *Gate) IsOpen() bool { return g.shut == 0 }

// Shut closes the gate until a matching Open.
func (g *Gate) Shut() { g.shut++ }

// Open undoes one Shut. The last lets the waiting work through, in order.
func (g *Gate) Open() {
	if g.shut--; g.shut > 0 {
		return
	}
	waiting := g.waiting
	g.waiting = nil
	for _, f := range waiting {
		g.Pass(f)
	}
}

// Pass runs f now, or when the gate opens.
func (g *Gate) Pass(f func()) {
	if g.IsOpen() {
		f()
	} else {
		g.waiting = append(g.waiting, f)
	}
}

// Clock is a machine's clock: true time with an offset and a rate of its own.
type Clock struct {
	Offset time.Duration
	// Drift is how much faster than true time it runs, in parts per million.
	Drift int64
}

// maxDrift is half a percent, ten times what NTP ever slews a clock by.
const maxDrift = 5000

// NewClock draws a clock. Half are as fast or as slow as a clock may be.
func NewClock(l *Loop) Clock {
	drift := Pick(l, -maxDrift, maxDrift, 0, l.Int64N(2*maxDrift)-maxDrift)
	return Clock{Offset: l.Between(24*time.Hour, 48*time.Hour), Drift: drift}
}

// Read returns what the clock shows at a true time.
func (c Clock) Read(at Time) time.Duration { return c.Offset + at + at*time.Duration(c.Drift)/1e6 }

// Takes returns a true duration in which the clock advances by at least d.
func (c Clock) Takes(d time.Duration) time.Duration { return d*1e6/time.Duration(1e6+c.Drift) + 2 }
