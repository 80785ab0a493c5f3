package dispatch

import (
	"context"
	"fmt"
	"slices"
	"unsafe"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
)

// query is what a caller asks about one key.
type query struct {
	Request
	receiver            Receiver
	ctx                 context.Context
	key                 string
	token               token.Sent
	submitted, deadline instant
	index               int32
	slot                keyspace.Slot
	lot                 read.Lot
	// ctxDeadline says that the deadline is the context's rather than Options.Timeout.
	ctxDeadline bool
	// blocks says that a goroutine waits for the read.
	blocks bool
	// repeated says that it has been counted before.
	repeated bool
}

// call is a read in the dispatcher's care.
type call struct {
	query
	place int // in Dispatcher.calls
	// attempts are the gets that nodes have yet to answer.
	attempts [2]attempt
	// due is when, by the awake clock, the call is next considered for another attempt.
	due instant
	// declined are the nodes that would not answer, latest first. Refusal is the reason if any gave
	// one, and refusals is how many did.
	declined [maxDeclines]*node
	refusal  error
	refusals uint8
	waited   bool

	// heldBy is the connection whose window the call waits for, in a list with before and after.
	heldBy        *conn
	before, after *call

	// The calls that share a leader's get form a list behind it. A slice would outlast the read, and
	// every spare call would come to have one.
	leader, previous, next *call
	followers              int
}

// A call pauses once maxDeclines nodes have declined it, and ends once maxRefusals have refused it.
const maxDeclines, maxRefusals = 4, 2

// shed lets go of the memory that a backlog has left behind.
func (d *Dispatcher) shed() {
	const kept = 8192
	if len(d.calls) > kept/8 {
		return
	}
	if d.sender.TryLock() {
		d.inbox.shed(kept)
		d.sender.Unlock()
	}
	if extra := len(d.spare) - kept; extra > 0 {
		d.spare = slices.Delete(d.spare, 0, extra/8)
	}
}

func (d *Dispatcher) newCall(r *query) *call {
	last := len(d.spare) - 1
	if last < 0 {
		return &call{query: *r}
	}
	c := d.spare[last]
	d.spare = d.spare[:last]
	c.query = *r
	return c
}

// attempt is one get on one connection. It is unused if conn is nil.
type attempt struct {
	conn *conn
	id   wire.ID
	sent instant // by the awake clock
	left instant // by the real clock
	// pending says that the node holds the get, which arrived then by its clock.
	pending bool
	arrived clock.Instant
}

// on returns the call's attempt on a connection, and its other one.
func (c *call) on(conn *conn) (this, other *attempt) {
	if c.attempts[0].conn == conn {
		return &c.attempts[0], &c.attempts[1]
	}
	return &c.attempts[1], &c.attempts[0]
}

// ending is a call's result, on its way out of the lock.
type ending struct {
	call *call
	row  []byte
	// columns is the type of the row.
	columns typeID
	// token is the session's next, if answered is set. An error then says that a write was lost.
	token    []byte
	answered bool
	err      error
}

// endings collects results while the lock is held.
type endings struct {
	list []ending
	// delivered are calls to reuse, once the lock is held again.
	delivered []*call
	// copied holds the row of a callback, which is free to change it.
	copied []byte
}

// end takes a call out of the dispatcher's care.
func (d *Dispatcher) end(out *endings, e ending) {
	c := e.call
	for i := range c.attempts {
		if a := &c.attempts[i]; a.conn != nil {
			a.conn.abandon(a.id)
		}
	}
	c.unhold()
	last := len(d.calls) - 1
	d.calls[c.place], d.calls[last].call.place = d.calls[last], c.place
	d.calls[last], d.calls = watched{}, d.calls[:last]
	if e.err != nil {
		d.stats.Failed++
	}
	out.list = append(out.list, e)
	if c.leader != nil {
		c.leave()
	} else if c.followers > 0 {
		d.dismiss(out, e)
	}
}

func (d *Dispatcher) recycle(out *endings) {
	d.spare = append(d.spare, out.delivered...)
	clear(out.delivered)
	out.delivered = out.delivered[:0]
}

func (d *Dispatcher) deliverAll(out *endings) {
	for i := range out.list {
		e := &out.list[i]
		c := e.call
		if e.row != nil && c.blocks {
			e.row, _ = labelled(nil, e.row, c.key, e.columns)
		} else if e.row != nil {
			e.row, out.copied = labelled(out.copied, e.row, c.key, e.columns)
		}
		d.deliver(e)
		*c = call{}
		out.delivered = append(out.delivered, c)
	}
	clear(out.list)
	out.list = out.list[:0]
}

func (d *Dispatcher) deliver(e *ending) {
	c := e.call
	switch {
	case e.answered && c.Mode == read.Spanned:
		c.receiver.(*round).note(int(c.index), e.token)
	case !e.answered || c.Session == nil:
	case e.err != nil:
		c.Session.Forget(c.token, e.token)
	case !c.Session.Advance(c.token, e.token):
		d.repeat(c.query)
		return
	}
	d.finish(&c.query, e.row, e.err, c.waited)
}

// finish gives a read's result to its caller.
func (d *Dispatcher) finish(q *query, row []byte, err error, waited bool) {
	if err != nil {
		row, err = nil, &readError{q.key, err}
	}
	if observe := d.options.Observe; observe != nil {
		observe(Observation{Context: q.ctx, Key: q.key, Took: readClock() - q.submitted, Waited: waited, Err: err})
	}
	q.receiver.Receive(int(q.index), row, err)
}

// readError puts off its formatting, which would be most of the cost of shedding a read.
type readError struct {
	key   string
	cause error
}

func (e *readError) Error() string { return fmt.Sprintf("freshet: get %q: %v", e.key, e.cause) }
func (e *readError) Unwrap() error { return e.cause }

// readOnly lends a string to a function that takes bytes and neither changes nor keeps them.
func readOnly(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
