package dispatch

import (
	"fmt"
	"time"
)

// A node that is sent more than it can serve works on gets whose callers have gone, and then answers
// nobody. So each connection has a window: a bound on the gets that have had no reply, which shrinks
// while replies are late. Reads past it go to another holder, or are held here and shed early.
// A get that the node has called pending takes no room, so a slow shard holds up no other.
const (
	minWindow, firstWindow, maxWindow = 8, 256, 8192
	// A queue has been standing once its first call has waited for standing.
	standing = 100 * time.Millisecond
	// A late reply is taken for a sign of overload for lateMemory.
	lateMemory = time.Second
	// A connection with lightLoad gets in flight passes further ones on, if another relieves it.
	lightLoad = 128
)

var errNodesBusy = fmt.Errorf("%w: the key's nodes have more than they can answer", ErrOverloaded)

type window struct {
	size, inFlight int
	// delay is how long the quickest reply of the last batch took, and so how long the node's queue is.
	// Replies counts those of this batch.
	delay, quickest time.Duration
	replies         int
	// first and last are the ends of the list of held calls.
	first, last *call
	held        int
	// Until sheddingUntil the overload is taken to go on.
	sheddingUntil instant
	// Until lateUntil, replies have lately been too slow for the window to double.
	lateUntil instant
}

// opening reports whether the window doubles with each round trip. Calls that it holds are then a burst, such as follows a
// stall of this process, and no sign of an overload: a few round trips will send them all.
func (w *window) opening(now instant) bool { return now >= w.lateUntil && w.size < maxWindow }

// load orders connections by how soon they could take a get.
type load uint8

const (
	light load = iota
	loaded
	full
)

func (w *window) load() load {
	switch {
	case w.inFlight >= w.size || w.held > 0:
		return full
	case w.inFlight >= lightLoad:
		return loaded
	}
	return light
}

func (w *window) replied(took time.Duration) {
	if w.replies == 0 || took < w.quickest {
		w.quickest = took
	}
	w.inFlight--
	w.replies++
}

// adapt ends a batch of replies. Within one round trip the window can halve or double, but it never
// grows far past what is in use.
//
// A node can be slow for other reasons than our gets, and so can this process. A small window would
// then only turn delay into failure. So it shrinks only as replies use up a fifth of the timeout,
// and below firstWindow only as they use up half.
func (w *window) adapt(now instant, timeout time.Duration) {
	switch {
	case w.replies == 0:
		return
	case w.quickest > timeout/2:
		w.size -= (w.replies + 1) / 2
	case w.quickest > timeout/5 && w.size >= firstWindow:
		w.size = max(w.size-(w.replies+1)/2, firstWindow)
	case w.quickest > timeout/5:
		w.size += w.replies / 4
	default:
		w.size += w.replies
	}
	w.size = max(min(w.size, max(2*(w.inFlight+w.replies), firstWindow), maxWindow), minWindow)
	if w.quickest > timeout/5 {
		w.lateUntil = now + lateMemory
	}
	w.delay, w.replies = w.quickest, 0
}

// hold queues a call until a connection has room. It sheds the call instead if the queue has been
// standing, and would take a quarter of the call's time. Once calls are being shed the queue is kept
// far shorter: it answers no more by being long, and would take a second to drain after the overload.
func (d *Dispatcher) hold(c *call, conn *conn, out *endings) {
	w := &conn.window
	wait := w.delay * time.Duration(w.held) / time.Duration(w.size)
	left, shedding := c.deadline-d.now, d.now < w.sheddingUntil
	tooLong := w.first != nil && ((shedding && wait > left/32) || (d.now-w.first.submitted > standing && wait > left/4))
	if tooLong && !w.opening(d.now) && !d.longSilent(conn.node) {
		w.sheddingUntil = d.now + standing
		d.shedCall(c, conn, out)
		d.leaders.forget() // No read may join it now.
		return
	}
	c.heldBy, c.before, c.due = conn, w.last, d.awake+standing
	if w.last == nil {
		w.first = c
	} else {
		w.last.after = c
	}
	w.last = c
	w.held++
}

func (c *call) unhold() {
	if c.heldBy == nil {
		return
	}
	w := &c.heldBy.window
	if c.before == nil {
		w.first = c.after
	} else {
		c.before.after = c.after
	}
	if c.after == nil {
		w.last = c.before
	} else {
		c.after.before = c.before
	}
	c.heldBy, c.before, c.after = nil, nil, nil
	w.held--
}

// release sends the held calls that a connection now has room for. It sheds any whose answer would come too late,
// or that has spent half its time, unless that was in a burst, as while no node was connected.
func (d *Dispatcher) release(conn *conn, out *endings) {
	for w := &conn.window; w.first != nil && w.inFlight < w.size; {
		c := w.first
		c.unhold()
		left := c.deadline - d.now
		tooLate, halfSpent := min(w.delay, d.options.Timeout/2)*5/4 > left, d.now-c.submitted > left
		if tooLate || (halfSpent && !w.opening(d.now)) {
			d.shedCall(c, conn, out)
		} else {
			d.send(c, conn)
		}
	}
}

func (d *Dispatcher) shedCall(c *call, conn *conn, out *endings) {
	conn.node.shed++
	d.end(out, ending{call: c, err: errNodesBusy})
}
