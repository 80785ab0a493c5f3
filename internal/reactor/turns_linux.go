package reactor

import (
	"math"
	"sync"
	"time"
)

// Work that has left a loop comes in bursts of dozens of goroutines. They take turns, so that each reserved loop finds a
// core free when it wakes. That may delay a burst, but must not starve it. So if a turn takes longer
// than turnPatience to come, nobody needs one for freeTime. See journal/hit-tail.md.
const (
	leastTurns   = 3
	turnPatience = 30 * time.Millisecond
	freeTime     = time.Second
)

// turns is a fair semaphore.
type turns struct {
	// limit returns how many may be held at once.
	limit    func() int
	patience time.Duration

	mu        sync.Mutex
	held      int
	waiting   []chan struct{}
	freeUntil instant
}

var offLoop = turns{limit: spareCores, patience: turnPatience}

func spareCores() int {
	loops := int(unparkedReserved.Load())
	smallNode := Processors() <= leastTurns+1 // its loop and the least turns would take every core anyway
	if loops == 0 || smallNode {
		return math.MaxInt
	}
	return max(leastTurns, Processors()-loops)
}

func (t *turns) take() {
	t.mu.Lock()
	if len(t.waiting) == 0 && t.hasRoom() {
		t.held++
		t.mu.Unlock()
		return
	}
	granted := make(chan struct{})
	t.waiting = append(t.waiting, granted)
	t.mu.Unlock()

	late := time.AfterFunc(t.patience, t.free)
	<-granted
	late.Stop()
}

func (t *turns) give() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held--
	t.grant()
}

func (t *turns) free() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.freeUntil = readClock() + freeTime
	t.grant()
}

func (t *turns) grant() {
	for len(t.waiting) > 0 && t.hasRoom() {
		close(t.waiting[0])
		t.waiting, t.held = t.waiting[1:], t.held+1
	}
}

func (t *turns) hasRoom() bool { return t.held < t.limit() || readClock() < t.freeUntil }

// takeTurn comes before work that would have run on the loop. A task that holds a turn goes to the back of the queue.
func (t *Task) takeTurn() {
	t.giveTurn()
	if !t.onLoop {
		offLoop.take()
		t.hasTurn = true
	}
}

func (t *Task) giveTurn() {
	if t.hasTurn {
		t.hasTurn = false
		offLoop.give()
	}
}
