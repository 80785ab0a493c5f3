package reactor

import (
	"iter"
	"sync/atomic"
	"time"
)

// Task is a coroutine. It starts on the goroutine that called Run, goes on on the loop after each
// wait, and comes back when it calls Leave. Only Wake may be called from outside it.
type Task struct {
	loop  *Loop
	next  func() (pause, bool)
	yield func(pause) bool
	// state is a taskState.
	state  atomic.Int32
	resume func()
	timer  *Timer
	// onLoop says who runs the task. The loop gives it back through handBack.
	onLoop   bool
	handBack chan pause
}

// pause is why a task stopped running.
type pause uint8

const (
	ended pause = iota
	waiting
	leaving
)

const (
	active int32 = iota
	// alerted tasks were woken while active, so their next wait ends at once.
	alerted
	parked
)

// Run runs work as a task, and returns when it has.
func (l *Loop) Run(work func(*Task)) {
	l.hasTasks.Store(true)
	t := &Task{loop: l, handBack: make(chan pause, 1)}
	t.resume, t.timer = t.runOnLoop, l.NewTimer(t.wakeOnLoop)
	t.next, _ = iter.Pull(func(yield func(pause) bool) {
		t.yield = yield
		work(t)
	})
	for {
		t.onLoop = false
		why := t.advance()
		if why == waiting {
			why = <-t.handBack
		}
		if why == ended {
			return
		}
	}
}

func (t *Task) runOnLoop() {
	t.onLoop = true
	if why := t.advance(); why != waiting {
		t.handBack <- why
	}
}

// advance runs the task until it is parked, leaves or ends.
func (t *Task) advance() pause {
	for {
		if why, _ := t.next(); why != waiting || t.state.CompareAndSwap(active, parked) {
			return why
		}
		t.state.Store(active)
	}
}

// alert reports whether the task was parked, and the caller must now see that it runs.
func (t *Task) alert() bool {
	for {
		switch {
		case t.state.CompareAndSwap(parked, active):
			return true
		case t.state.CompareAndSwap(active, alerted), t.state.Load() == alerted:
			return false
		}
	}
}

// Wake ends the task's wait, or else its next one.
func (t *Task) Wake() {
	switch {
	case !t.alert():
	case t.loop.Swamped():
		t.handBack <- leaving
	default:
		t.loop.Post(t.resume)
	}
}

func (t *Task) wakeOnLoop() {
	if t.alert() {
		t.runOnLoop()
	}
}

// Wait returns after a Wake or the timeout, and sometimes for no reason.
func (t *Task) Wait(timeout time.Duration) {
	t.timer.Reset(timeout)
	t.yield(waiting)
	t.timer.Stop()
}

// Leave takes the task off the loop until its next wait, so that it may block or work at length.
func (t *Task) Leave() {
	if t.onLoop {
		t.yield(leaving)
	}
}
