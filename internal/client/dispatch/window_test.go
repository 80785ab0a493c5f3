package dispatch

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/placement"
)

func TestBehindAStandingQueueEveryReadIsShedAtOnce(t *testing.T) {
	d := newDispatcher(Options{MaxReads: 10_000, HedgeAfter: time.Hour})
	c := d.attach("a:1", new(link.Link), wire.Topology{Self: "a", Nodes: []placement.Node{{ID: "a", Addr: "a:1", State: placement.Active}}})
	ask := func(keys ...string) {
		for _, key := range keys {
			d.admit(&query{receiver: ignore{}, key: key, submitted: d.now, deadline: d.now + time.Second}, &d.failed)
		}
	}
	for i := range 4 * firstWindow {
		ask(fmt.Sprint("t:", i))
	}
	if c.window.inFlight != firstWindow || c.window.held != 3*firstWindow {
		t.Fatalf("a burst left %+v", c.window)
	}
	// A reply that has taken a quarter of the timeout is late.
	d.now = 2 * standing
	c.window.replied(standing)
	c.window.adapt(d.now, 4*standing)
	d.release(c, &d.failed)
	ask("t:same", "t:same")
	if failed := d.failed.list; len(failed) != 2 || !errors.Is(failed[1].err, ErrOverloaded) {
		t.Errorf("%d of two reads were shed", len(failed))
	}

	for c.window.held > firstWindow/2 {
		c.window.first.unhold()
	}
	if ask("t:soon"); len(d.failed.list) != 3 {
		t.Error("while reads are being shed, one was let wait for 50 ms")
	}
	d.now += standing
	if ask("t:later"); len(d.failed.list) != 3 {
		t.Error("after the overload, a read was not let wait for 50 ms")
	}
}

// A process that has stalled for 300 ms makes all the reads of that time at once, and then goes on at 10,000 a second.
func TestABurstIsNotShedWhileRepliesComeInTime(t *testing.T) {
	const roundTrip = 120 * time.Millisecond
	d := newDispatcher(Options{MaxReads: 10_000, HedgeAfter: time.Hour, Timeout: time.Second})
	c := d.attach("a:1", new(link.Link), wire.Topology{Self: "a", Nodes: []placement.Node{{ID: "a", Addr: "a:1", State: placement.Active}}})
	asked := 0
	for _, reads := range []int{3000, 1200, 1200, 1200, 1200, 1200} {
		for range reads {
			asked++
			d.admit(&query{receiver: ignore{}, key: fmt.Sprint("t:", asked), submitted: d.now, deadline: d.now + time.Second}, &d.failed)
		}
		d.now += roundTrip
		for c.window.inFlight > 0 {
			c.window.replied(roundTrip)
		}
		c.window.adapt(d.now, time.Second)
		d.release(c, &d.failed)
	}
	if shed := len(d.failed.list); shed > 0 || c.window.held > 0 {
		t.Errorf("of %d reads %d were shed, and %d are still held", asked, shed, c.window.held)
	}
}

func TestReadsThatWaitedForANodeToReturnAreSentWhileItRepliesInTime(t *testing.T) {
	d := newDispatcher(Options{MaxReads: 10_000, HedgeAfter: time.Hour, Timeout: time.Second})
	c := d.attach("a:1", new(link.Link), wire.Topology{Self: "a", Nodes: []placement.Node{{ID: "a", Addr: "a:1", State: placement.Active}}})
	for i := range 5000 {
		d.admit(&query{receiver: ignore{}, key: fmt.Sprint("t:", i), submitted: d.now - 800*time.Millisecond, deadline: d.now + 200*time.Millisecond}, &d.failed)
	}
	for c.window.held > 0 {
		d.now += time.Millisecond
		for c.window.inFlight > 0 {
			c.window.replied(time.Millisecond)
		}
		c.window.adapt(d.now, time.Second)
		d.release(c, &d.failed)
	}
	if shed := len(d.failed.list); shed > 0 {
		t.Errorf("%d reads were shed", shed)
	}
}

// Each round trip, every client sends its whole window to a node that serves 250,000 reads a second.
func TestWindowsSettleWhereTheNodeIsBusyAndItsRepliesAreInTime(t *testing.T) {
	for _, clients := range []int{1, 20, 200, 5000} {
		w, delay := window{size: firstWindow}, time.Duration(0)
		for range 20 {
			w.inFlight, delay = w.size, time.Duration(clients*w.size)*4*time.Microsecond
			for w.inFlight > 0 {
				w.replied(delay)
			}
			w.adapt(0, time.Second)
		}
		if delay < 25*time.Millisecond || delay > 700*time.Millisecond {
			t.Errorf("%d clients have windows of %d, and replies take %v", clients, w.size, delay)
		}
	}
}

func TestADelayThatIsNoQueueLeavesTheWindowOpen(t *testing.T) {
	for delay, least := range map[time.Duration]int{20 * time.Millisecond: maxWindow, 150 * time.Millisecond: maxWindow, 400 * time.Millisecond: firstWindow} {
		w := window{size: minWindow}
		for range 20 {
			for w.inFlight = w.size; w.inFlight > 0; {
				w.replied(delay)
			}
			w.adapt(0, time.Second)
		}
		if w.size < least {
			t.Errorf("with replies that always take %v, the window is %d", delay, w.size)
		}
	}
}

func TestANodeThatKeepsStallingIsLeftAsSoonAsEver(t *testing.T) {
	d := newDispatcher(Options{HedgeAfter: 3 * time.Millisecond})
	c := d.attach("a:1", new(link.Link), wire.Topology{Self: "a", Nodes: []placement.Node{{ID: "a", Addr: "a:1", State: placement.Active}}})
	for range 50 {
		d.now += 50 * time.Millisecond
		c.node.silent, c.lastPing = true, 0
		d.watch(c)
		d.now += 50 * time.Millisecond
		c.ponged(d.now)
	}
	if patience := d.patience(c); c.lastPing == 0 || patience > 4*time.Millisecond {
		t.Errorf("a read now waits %v for it", patience)
	}
}

func TestAReplyThatCameTooLateDoesNotSetTheUsualDelay(t *testing.T) {
	d := newDispatcher(Options{}.withDefaults())
	defer d.stop()
	c := d.attach("a:1", new(link.Link), wire.Topology{Self: "a", Nodes: []placement.Node{{ID: "a", Addr: "a:1", State: placement.Active}}})
	for _, awaited := range []bool{false, true} {
		d.leaders.forget()
		d.admit(&query{receiver: ignore{}, ctx: t.Context(), key: "t:1", submitted: d.now, deadline: d.now + time.Second}, &d.failed)
		call := d.calls[0].call
		reply, _, _ := wire.Next(wire.AppendAnswer(nil, &wire.Answer{ID: call.attempts[0].id, Fresh: time.Second}))
		if !awaited {
			d.end(&d.failed, ending{call: call})
		}
		d.now, d.awake = d.now+50*time.Millisecond, d.awake+50*time.Millisecond
		if err := (&receiver{Dispatcher: d, conn: c}).handleBatch([]wire.Frame{reply}); err != nil || (d.usualDelay > 0) != awaited {
			t.Errorf("after a reply that was awaited (%t), the usual delay is %v (%v)", awaited, d.usualDelay, err)
		}
	}
}
