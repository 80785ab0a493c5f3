package dispatch

import (
	"fmt"
	"sync"

	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/wire"
)

// receiver handles what one connection receives.
type receiver struct {
	*Dispatcher
	conn *conn
	// reading guards the rest. It is taken before Dispatcher.mu.
	reading sync.Mutex
	broken  bool
	// These gather work to do once the lock is released.
	ended  endings
	leases []origin.Lease
}

// drain handles what has arrived, and reports whether there was anything. The caller holds
// r.reading.
func (r *receiver) drain() (received bool) {
	for !r.broken {
		frames, err := r.conn.Receive()
		if err == nil && len(frames) == 0 {
			return received
		}
		received, r.broken = true, err != nil || r.handleAll(frames) != nil
	}
	r.conn.Close()
	return received
}

// poll is the loop's way to drain. It never waits for the connection's own goroutine.
func (r *receiver) poll() bool {
	if !r.reading.TryLock() {
		return true
	}
	defer r.reading.Unlock()
	return r.drain()
}

// receive runs until the connection ends.
func (d *Dispatcher) receive(c *conn) {
	r := &c.receiver
	for broken := false; !broken; {
		r.reading.Lock()
		r.drain()
		broken = r.broken
		r.reading.Unlock()
		// After an error here the next drain fails too.
		_ = c.Await()
	}
	d.mu.Lock()
	d.drop(c)
	d.mu.Unlock()
	signal(d.wake)
}

func (r *receiver) handleAll(frames []wire.Frame) (err error) {
	r.mu.Lock()
	r.recycle(&r.ended)
	r.ended.touched += r.conn.touchCallers(frames)
	r.conn.owed = false
	if n := r.conn.node; n.main == r.conn {
		n.silent = false
	}
	for i := 0; i < len(frames) && err == nil; i++ {
		err = r.handle(frames[i])
	}
	r.callCount.Store(int64(len(r.calls)))
	unsent := r.unsent
	r.mu.Unlock()

	if unsent {
		signal(r.wake)
	}
	for _, lease := range r.leases {
		r.fill(r.conn, lease)
	}
	r.deliverAll(&r.ended)
	r.leases = r.leases[:0]
	return err
}

func (r *receiver) handle(frame wire.Frame) error {
	switch frame.Kind {
	case wire.KindAnswer:
		return r.answer(frame.Body)
	case wire.KindPending:
		return r.pending(frame.Body)
	case wire.KindLease:
		lease, err := wire.ParseLease(frame.Body)
		if err == nil && r.options.Filler != nil {
			r.leases = append(r.leases, lease)
		}
		return err
	case wire.KindTopology:
		topology, err := wire.ParseTopology(frame.Body)
		if err == nil && r.conn == r.conn.node.main {
			r.adopt(r.conn.node, topology.Nodes)
		}
		return err
	case wire.KindPong:
		r.conn.ponged(readClock())
	case wire.KindDrain:
		if r.conn == r.conn.node.main {
			r.conn.node.draining = true
		}
	default:
		// A newer node may send kinds that this client can do without.
	}
	return nil
}

func (r *receiver) pending(body []byte) error {
	id, err := wire.ParsePending(body)
	if err != nil {
		return err
	}
	if c := r.conn.caller(id); c != nil {
		this, _ := c.on(r.conn)
		this.pending = true
		if !c.waited {
			c.waited = true
			r.stats.Waited += uint64(1 + c.followers)
		}
	}
	return nil
}

func (r *receiver) answer(body []byte) error {
	var answer wire.Answer
	if err := wire.ParseAnswer(body, &answer); err != nil {
		return err
	}
	c := r.conn.caller(answer.ID)
	if !r.conn.settle(answer.ID) {
		return fmt.Errorf("%w: an answer to no get", wire.ErrMalformed)
	}
	if c == nil {
		r.slowHedges.waste(len(answer.Row))
		return nil
	}
	this, other := c.on(r.conn)
	waited := this.pending
	*this = attempt{}

	switch answer.Status {
	case wire.Found, wire.Absent:
		r.judge(c, waited, other)
		r.noteSize(r.conn, c.key, len(answer.Row))
		r.end(&r.ended, ending{call: c, row: answer.Row, token: answer.Token, answered: true})
	case wire.Lost:
		r.end(&r.ended, ending{call: c, token: answer.Token, answered: true, err: because(ErrWriteLost, answer.Reason)})
	case wire.Invalid:
		r.end(&r.ended, ending{call: c, err: because(ErrInvalid, answer.Reason)})
	case wire.Refused:
		if answer.Reason != wire.NoRoomForRow {
			c.refusal = because(ErrRefused, answer.Reason)
		}
		r.declined(c, other)
	case wire.Elsewhere:
		r.declined(c, other)
	}
	return nil
}

// judge compares the node that answered a call with the one that had it before.
func (r *receiver) judge(c *call, waited bool, other *attempt) {
	switch n := r.conn.node; {
	case waited:
		n.stalls = max(n.stalls-1, 0)
	case other.pending:
		r.stalled(other.conn.node)
	case c.refusal != nil && c.declined[0] != nil:
		r.stalled(c.declined[0])
	}
}

// declined moves on from a node that will not answer a call.
func (r *receiver) declined(c *call, other *attempt) {
	c.declined = [2]*node{r.conn.node, c.declined[0]}
	switch {
	case other.conn != nil:
	case r.route(c, silent):
		r.stats.Retries++
	case c.refusal != nil:
		// Asking again at once would only add to the load that caused the refusal.
		r.end(&r.ended, ending{call: c, err: c.refusal})
	}
}

func because(kind error, reason string) error {
	if reason == "" {
		return kind
	}
	return fmt.Errorf("%w: %s", kind, reason)
}
