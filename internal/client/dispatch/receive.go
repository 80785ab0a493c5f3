package dispatch

import (
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/read"
)

// receiver handles what one connection receives.
type receiver struct {
	*Dispatcher
	conn *conn
	// ended gathers work to do once the lock is released.
	ended endings
	// awaited says that the batch has a reply to a call which no other node has answered.
	awaited bool
	// gathers says that new reads go on gathering after the batch.
	gathers bool
	// refusal is the error for the last reason that the node gave.
	reason  string
	refusal error
}

// receive runs until the connection ends.
func (d *Dispatcher) receive(c *conn) {
	r := receiver{Dispatcher: d, conn: c}
	c.Serve(func(frames []wire.Frame) error {
		err := r.handleAll(frames)
		if r.gathers {
			d.sendDue()
		} else {
			d.sendAll()
		}
		return err
	})
	c.Close()
	d.mu.Lock()
	d.tick()
	d.drop(c, &r.ended)
	d.mu.Unlock()
	d.sendAll()
	d.deliverAll(&r.ended)
}

func (r *receiver) handleAll(frames []wire.Frame) error {
	r.mu.Lock()
	r.tick()
	r.recycle(&r.ended)
	err := r.handleBatch(frames)
	r.gathers = r.gatheringGoesOn()
	if r.pauses.oftenLong() {
		r.setAlarm()
	}
	r.mu.Unlock()

	r.deliverAll(&r.ended)
	return err
}

func (r *receiver) handleBatch(frames []wire.Frame) (err error) {
	r.judgeSilence(r.conn)
	r.conn.owed = false
	if n := r.conn.node; n.main == r.conn {
		n.silent = false
		if n.zone != nil {
			n.zone.silent = false
		}
	}
	pinged := r.conn.pinged
	r.conn.fetchCalls(frames)
	for i := 0; i < len(frames) && err == nil; i++ {
		err = r.handle(frames[i])
	}
	if w := &r.conn.window; w.replies > 0 && r.awaited && r.conn == r.conn.node.main {
		// Stalls must not make hedges late, so a sample counts only up to a limit, and not at all if a hedge beat it.
		r.usualDelay += (min(w.quickest, 2*r.patience(r.conn), maxUsualDelay) - r.usualDelay) / 16
		if quick := r.options.hurries && r.usualDelay < quickReply; quick != r.quick.Load() {
			r.quick.Store(quick)
		}
	}
	if w := &r.conn.window; w.replies > 0 {
		r.conn.noteDelay(w.quickest)
	} else if pinged != 0 && r.conn.pinged == 0 {
		r.conn.noteDelay(r.now - pinged)
	}
	r.awaited = false
	r.conn.window.adapt(r.now, min(r.options.Timeout, time.Second)+2*r.conn.roundTrip)
	r.release(r.conn, &r.ended)
	r.foresee(len(frames))
	return err
}

func (r *receiver) handle(frame wire.Frame) error {
	switch frame.Kind {
	case wire.KindAnswer:
		return r.answer(frame.Body)
	case wire.KindPending:
		return r.pending(frame.Body)
	case wire.KindTopology:
		topology, err := wire.ParseTopology(frame.Body)
		if err == nil && r.conn == r.conn.node.main {
			if err = r.recognize(r.conn.node.addr, topology.Cluster); err == nil {
				r.adopt(r.conn.node, topology)
			}
		}
		return err
	case wire.KindClock:
		if wall, ok := wire.ParseWallClock(frame.Body); ok {
			r.conn.wallSent = readClock() - time.Since(wall)
		}
		var err error
		r.conn.arrived, err = wire.ParseClock(frame.Body)
		return err
	case wire.KindTypes:
		return r.noteTypes(frame.Body)
	case wire.KindSplit:
		var err error
		r.conn.split, err = wire.ParseSplit(frame.Body)
		return err
	case wire.KindPrimaries:
		return r.notePrimaries(r.conn, frame.Body)
	case wire.KindPong:
		r.conn.ponged(r.now)
		r.conn.node.load = wire.ParsePong(frame.Body)
	case wire.KindDrain:
		if r.conn == r.conn.node.main {
			r.conn.node.draining = true
		}
	default:
		// A newer node may send kinds that this client can do without.
	}
	return nil
}

func (r *receiver) noteTypes(body []byte) error {
	tables, err := wire.ParseTypes(body)
	r.conn.types.learn(tables)
	return err
}

func (r *receiver) pending(body []byte) error {
	id, err := wire.ParsePending(body)
	if err != nil {
		return err
	}
	r.conn.noteReply(id, r.awake)
	if c := r.conn.caller(id); c != nil {
		this, _ := c.on(r.conn)
		r.awaited = true
		this.pending, this.arrived = true, r.conn.arrived
		r.conn.sampleSkew(this.left)
		r.allowForMiss(c)
		if !c.waited {
			c.waited = true
			r.stats.Waited += uint64(1 + c.followers)
		}
	}
	return nil
}

// allowForMiss puts off the hedge of a call that a node holds, by the round trips that a miss takes inside the tier.
// On a slow network most misses would otherwise go to a second node, which lacks the row too.
// A call that can have no hedge needs no look until its answer is late. A local reader sends little else than misses.
func (r *receiver) allowForMiss(c *call) {
	const missTrips = 4
	if c.waited {
		return
	}
	more := min(missTrips*r.usualDelay, maxNeglect)
	c.due += more
	if !r.heldHedges.affords(c) {
		more = max(more, 2*r.usualWait)
	}
	look := &r.calls[c.place].look
	*look = min(*look+more, r.now+maxNeglect, c.deadline)
}

func (r *receiver) answer(body []byte) error {
	var answer wire.Answer
	if err := wire.ParseAnswer(body, &answer); err != nil {
		return err
	}
	c, inFlight := r.conn.caller(answer.ID), r.conn.window.inFlight
	if !r.conn.noteReply(answer.ID, r.awake) {
		return fmt.Errorf("%w: an answer to no get", wire.ErrMalformed)
	}
	key := r.conn.gets[answer.ID].key
	r.conn.settle(answer.ID)
	if c == nil {
		if answer.Status == read.Found && key != "" {
			r.noteSize(r.conn, key, len(answer.Row))
		}
		r.slowHedges.charge(len(answer.Row))
		if r.conn.window.inFlight < inFlight { // or it was pending, and had a budget
			r.waste.noteInVain()
		}
		return nil
	}
	c.fetchCaller()
	this, other := c.on(r.conn)
	r.awaited = true
	waited, arrived := this.pending, this.arrived
	hedged := other.conn != nil && other.sent < this.sent
	if waited {
		r.usualWait += (min(r.awake-this.sent, maxNeglect) - r.usualWait) / 16
	} else {
		arrived = r.conn.arrived
		r.conn.sampleSkew(this.left)
	}
	*this = attempt{}

	switch answer.Status {
	case read.Found, read.Absent:
		if r.conn.node.skew.doubts(arrived, answer.Fresh) {
			// Its next proof is near, so this is worth another try, as a redirection is.
			c.waited = true
			r.declined(c, other)
			break
		}
		r.judge(c, waited, hedged, other)
		r.noteSize(r.conn, c.key, len(answer.Row))
		r.end(&r.ended, ending{call: c, row: answer.Row, columns: r.conn.types.of(c.key), token: answer.Token, answered: true})
	case read.Lost:
		r.end(&r.ended, ending{call: c, token: answer.Token, answered: true, err: because(ErrWriteLost, answer.Reason)})
	case read.Invalid:
		r.end(&r.ended, ending{call: c, err: because(ErrInvalid, answer.Reason)})
	case read.Refused:
		if answer.Reason != wire.NoRoomForRow {
			if first := c.declined[0]; c.refusal != nil && first != nil {
				first.stalls = max(first.stalls-1, 0) // it is not the only one
			}
			c.refusal = r.refused(answer.Reason)
			c.refusals++
		}
		r.declined(c, other)
	case read.Elsewhere:
		r.declined(c, other)
	}
	return nil
}

// judge compares the node that answered a call with the one that had it before. Hedged says that the answer is to a hedge.
func (r *receiver) judge(c *call, waited, hedged bool, other *attempt) {
	switch n := r.conn.node; {
	case waited:
		n.stalls = max(n.stalls-1, 0)
	case other.pending:
		r.heldHedges.earn(heldHedgeWon)
		r.stalled(other.conn.node)
	case c.refusal != nil && c.declined[0] != nil:
		r.secondOpinions.earn(hedgeCost)
		r.stalled(c.declined[0])
	case hedged && !other.conn.node.silent:
		r.slowHedges.earn(slowHedgeWon)
	case hedged && other.conn.overtaken == 0:
		other.conn.overtaken = r.awake
	}
}

// declined moves on from a node that will not answer a call.
func (r *receiver) declined(c *call, other *attempt) {
	copy(c.declined[1:], c.declined[:])
	c.declined[0] = r.conn.node
	switch {
	case other.conn != nil:
	case r.mayAskAgain(c) && r.route(c, silent):
		r.stats.Retries++
	case c.refusal != nil:
		// Asking again at once would only add to the load that caused the refusal.
		r.end(&r.ended, ending{call: c, err: c.refusal})
	default:
		c.due = r.awake + retryAfter
	}
}

func (r *receiver) mayAskAgain(c *call) bool {
	if c.declined[maxDeclines-1] != nil {
		return false
	}
	return c.refusals == 0 || (c.refusals < maxRefusals && r.secondOpinions.spend(c))
}

// refused returns the error for a reason. Refusals come in floods with one reason, which then share it.
func (r *receiver) refused(reason string) error {
	if r.refusal == nil || reason != r.reason {
		r.reason, r.refusal = reason, because(ErrRefused, reason)
	}
	return r.refusal
}

func because(kind error, reason string) error {
	if reason == "" {
		return kind
	}
	return fmt.Errorf("%w: %s", kind, reason)
}
