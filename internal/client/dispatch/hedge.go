package dispatch

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// A waiting call is looked at less often as it ages, but at least every maxNeglect.
	maxNeglect = 50 * time.Millisecond
	// After lastResort hedging delays a read goes to a second node even if that one is silent, or
	// if the delay may be this process's own.
	lastResort = 8
	// One holder's refusal stands once the other has been silent for hiccup hedging delays.
	hiccup = 32
	// A node is shunned for shunFor once the other holder has answered shunAfter more of its
	// waiting reads than it has. Trying it again costs a few reads one hedging delay.
	shunAfter = 16
	shunFor   = 500 * time.Millisecond
)

// health orders nodes by how likely they are to answer at once.
type health uint8

const (
	healthy health = iota
	// shunned nodes reply, but are about to close, or keep stalling reads that others answer.
	shunned
	// silent nodes have let a read go overdue, and have sent nothing since.
	silent
	down
)

func (d *Dispatcher) health(n *node) health {
	switch {
	case n.main == nil || len(n.main.out) > maxOutBytes:
		return down
	case n.silent:
		return silent
	case n.draining || d.now < n.shunnedUntil:
		return shunned
	}
	return healthy
}

// stalled notes that a node held or refused a read which another answered at once. That is how
// a node looks when it is cut off from its peers, and has no proofs.
func (d *Dispatcher) stalled(n *node) {
	if n.stalls++; n.stalls >= shunAfter {
		n.stalls, n.shunnedUntil = 0, d.now+shunFor
	}
}

// budget allows one hedge for every ten reads, so that hedges add little to an overload.
type budget int

const (
	hedgeCost budget = 10
	maxBudget        = 1000 * hedgeCost
)

// waste charges for a row that arrived in vain, as one hedge for each 16 KiB. Big rows are slow
// because of their bytes, and asking twice only doubles those.
func (b *budget) waste(rowBytes int) { *b = max(*b-hedgeCost*budget(rowBytes>>14), 0) }

func (b *budget) earn() { *b = min(*b+1, maxBudget) }

// watched is a call, and when a sweep should next look at it. Keeping that time outside the call
// lets a sweep pass over a great many without touching their memory.
type watched struct {
	call *call
	look instant
}

// sweep ends the calls whose time is up, and tries the overdue ones elsewhere.
func (d *Dispatcher) sweep(out *endings) {
	// Backwards, because ending a call moves the last one into its place.
	for i := len(d.calls) - 1; i >= 0; i-- {
		if d.now < d.calls[i].look {
			continue
		}
		c := d.calls[i].call
		d.calls[i].look = min(d.now+min((d.now-c.submitted)/4, maxNeglect), c.deadline)
		// The context's timer can fire after d.now was read.
		switch ended := c.ctx.Err(); {
		case d.now >= c.deadline || errors.Is(ended, context.DeadlineExceeded):
			d.end(out, ending{call: c, err: d.timeoutError(c)})
		case ended != nil:
			d.end(out, ending{call: c, err: ended})
		case d.awake >= c.due:
			d.overdue(c, out)
		}
	}
}

func (d *Dispatcher) overdue(c *call, out *endings) {
	unused, a := c.on(nil)
	switch {
	case unused.conn != nil:
		// Both holders have it.
	case a.conn == nil:
		c.declined = [2]*node{}
		if d.route(c, silent) {
			d.stats.Retries++
		}
	case c.refusal != nil && d.longSilent(a.conn.node):
		d.end(out, ending{call: c, err: c.refusal})
	default:
		d.hedge(c, a)
	}
}

// longSilent reports whether a node has been silent for more than a hiccup.
func (d *Dispatcher) longSilent(n *node) bool {
	return n.silent && (n.main == nil || n.main.silence(d.awake) >= hiccup*d.patience(n.main))
}

func (d *Dispatcher) hedge(c *call, a *attempt) {
	conn := a.conn
	desperate := d.awake-a.sent >= lastResort*d.patience(conn)
	// A read that leaves a silent node is moved rather than doubled, so nobody pays for it.
	var payer *budget
	switch {
	case conn.node.silent:
	case a.pending:
		payer = &d.pendingHedges
	case conn.isBehind(d.now):
		// The answer may be here already, unread.
		if payer = &d.slowHedges; !desperate {
			return
		}
	case conn == conn.node.main && conn.silence(d.awake) >= d.patience(conn):
		conn.node.silent = true
		// Its next frame ends the silence, and this makes sure that there will be one.
		conn.nextPing = d.now
	default:
		payer = &d.slowHedges
	}
	if payer != nil && *payer < hedgeCost {
		return
	}
	worst := shunned
	if desperate {
		worst = silent
		// A holder that sent the call elsewhere may have come round since.
		if c.refusal == nil {
			c.declined = [2]*node{}
		}
	}
	if d.route(c, worst) {
		d.stats.Hedges++
		if payer != nil {
			*payer -= hedgeCost
		}
	}
}

func (d *Dispatcher) timeoutError(c *call) error {
	if c.leader != nil {
		c.leave()
	}
	err := c.refusal
	switch {
	case err != nil:
	case c.waited:
		err = ErrRefused
	case c.declined[0] != nil:
		err = fmt.Errorf("%w: the nodes disagree on who holds the key", ErrUnavailable)
	case c.attempts == [2]attempt{} && d.dialErr != nil && d.choose(c, silent) == nil:
		err = because(ErrUnavailable, d.dialErr.Error())
	default:
		err = ErrUnavailable
	}
	if c.ctxDeadline {
		return fmt.Errorf("%w: %w", err, context.DeadlineExceeded)
	}
	return err
}
