package dispatch

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// A call is first looked at when it may need a hedge, or after firstLook and three usual replies.
	// It is then looked at less often as it ages, every sweepEvery to maxNeglect. One sweep costs less than a timer and a
	// select for each read.
	firstLook  = 3 * time.Millisecond
	sweepEvery = time.Millisecond
	maxNeglect = 50 * time.Millisecond
	// After lastResort hedging delays a read goes to a second node even if that one is silent, or
	// if the delay may be this process's own.
	lastResort = 8
	// A read that had maxHaste was not hurried, however slow the network is.
	maxHaste = 250 * time.Millisecond
	// One holder's refusal stands once the other has been silent for hiccup hedging delays.
	hiccup = 32
	// A node is put on probation once the other holder has answered shunAfter more of its
	// waiting reads than it has. Trying it again costs a few reads one hedging delay.
	shunAfter = 16
)

// health orders nodes by how likely they are to answer at once.
type health uint8

const (
	healthy health = iota
	// shunned nodes are about to close, are on probation, or are in a zone that may be lost.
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
	case n.draining || d.onProbation(n), n.zone != nil && n.zone.silent:
		return shunned
	}
	return healthy
}

// stalled notes that a node held or refused a read which another answered at once. That is how
// a node looks when it is cut off from its peers, and has no proofs.
func (d *Dispatcher) stalled(n *node) {
	if n.stalls++; n.stalls >= shunAfter {
		n.stalls = 0
		d.suspend(n)
	}
}

// budget limits the reads that go to a second node. Each read earns a little, and each hedge that wins earns
// much, so hedges add little to an overload in which all nodes are alike.
type budget int

const (
	hedgeCost budget = 50
	maxBudget        = 1000 * hedgeCost
	// One read in fifty may be hedged in vain. One in ten may be asked again after a refusal, since it would otherwise fail.
	hedgeShare, refusalShare = hedgeCost / 50, hedgeCost / 10
	// A hedge past a slow node can win by chance, so even if all do, only one read in ten gets one.
	slowHedgeWon = hedgeCost * 4 / 5
	// A node that holds what another answers at once lacks proofs, and all its reads will need a hedge.
	heldHedgeWon = 2 * hedgeCost
)

// charge is for a row that arrived in vain, as one hedge for each 16 KiB. Big rows are slow
// because of their bytes, and asking twice only doubles those.
func (b *budget) charge(rowBytes int) { *b = max(*b-hedgeCost*budget(rowBytes>>14), 0) }

// affords reports whether a call can have a hedge. Background reads leave half of the budget to others.
func (b *budget) affords(c *call) bool {
	return *b >= hedgeCost && (*b > maxBudget/2 || !c.Behalf.Background())
}

// spend pays for one hedge, if it can.
func (b *budget) spend(c *call) bool {
	if !b.affords(c) {
		return false
	}
	*b -= hedgeCost
	return true
}

func (b *budget) earn(more budget) { *b = min(*b+more, maxBudget) }

// waste follows the share of recent reads that a node answered in vain.
//
// No budget limits the reads that leave a silent node, since a dead one does no work. But a busy node is silent too:
//
//  1. A node takes longer than a hedging delay to get round its clients.
//  2. They send its reads to other nodes as well, which then take as long.
//  3. The doubled work keeps them all late, though the reads alone would fit.
//
// So while much is wasted, a read is hedged only after a far longer silence.
type waste float64

const (
	wasteMemory       = 256 // reads
	muchWaste   waste = 0.05
)

func (w *waste) noteRead()   { *w -= (*w - 1e-9) / wasteMemory } // never so small as to be slow to compute with
func (w *waste) noteInVain() { *w = min(*w+1.0/wasteMemory, 1) }

// watched is a call, and when a sweep should next look at it. Keeping that time outside the call
// lets a sweep pass over a great many without touching their memory.
type watched struct {
	call *call
	look instant
}

// foresee puts the next sweep off, if the calls that needed it have ended. With many more calls than a batch has
// replies, it is not worth finding out.
func (d *Dispatcher) foresee(replies int) {
	const few, perReply = 64, 32
	if len(d.calls) <= few+perReply*replies {
		next := never
		for _, w := range d.calls {
			next = min(next, w.look)
		}
		d.nextSweep = max(d.nextSweep, next)
	}
}

// sweep ends the calls whose time is up, and tries the overdue ones elsewhere.
func (d *Dispatcher) sweep(out *endings) {
	next := never
	// Backwards, because ending a call moves the last one into its place.
	for i := len(d.calls) - 1; i >= 0; i-- {
		if d.now+sweepEvery/2 < d.calls[i].look {
			next = min(next, d.calls[i].look)
			continue
		}
		c := d.calls[i].call
		look := min((d.now-c.submitted)/4, maxNeglect)
		if c.due > d.awake {
			look = min(look, c.due-d.awake)
		}
		d.calls[i].look = min(d.now+look, c.deadline)
		next = min(next, d.calls[i].look)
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
	// A sweep holds the lock. If sweeps kept answers from being handled, a backlog would sustain itself.
	if d.nextSweep = never; len(d.calls) > 0 {
		d.nextSweep = max(next, d.now+max(d.sweepPause(), 5*(readClock()-d.now)))
	}
}

func (d *Dispatcher) overdue(c *call, out *endings) {
	unused, a := c.on(nil)
	switch {
	case c.heldBy != nil:
		if n := c.heldBy.node; d.longSilent(n) && d.choose(c, shunned) != nil {
			d.place(c, out)
		}
	case unused.conn != nil:
		d.passOver(c)
	case a.conn == nil:
		clear(c.declined[:])
		if d.place(c, out) {
			d.stats.Retries++
		}
	case c.refusal != nil && d.longSilent(a.conn.node):
		d.end(out, ending{call: c, err: c.refusal})
	case c.refusal != nil && (a.pending || c.refusals >= maxRefusals):
		// Two nodes have said that they cannot answer at once, so a third would say the same.
	default:
		d.hedge(c, a)
	}
}

// passOver looks for a third node, for a call that two have. It gives up on the first if that is silent.
func (d *Dispatcher) passOver(c *call) {
	first, second := &c.attempts[0], &c.attempts[1]
	if first.sent > second.sent {
		first, second = second, first
	}
	if first.conn.node.silent && !second.pending && d.choose(c, shunned) != nil && d.slowHedges.spend(c) {
		first.conn.abandon(first.id)
		*first = attempt{}
		d.hedge(c, second)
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
	case !a.pending && d.addsToOverload(c, conn):
		return
	case conn.node.silent:
	case a.pending:
		payer = &d.heldHedges
	case conn.isBehind(d.now):
		// The answer may be here already, unread.
		if payer = &d.slowHedges; !desperate {
			return
		}
	case conn == conn.node.main && conn.silence(d.awake) >= d.patience(conn):
		conn.node.silent = true
		// Its next frame ends the silence, and this makes sure that there will be one.
		conn.lastPing = 0
		d.doubtZone(conn.node)
	default:
		payer = &d.slowHedges
	}
	if payer != nil && !payer.affords(c) {
		return
	}
	worst := shunned
	if desperate {
		worst = silent
		// A holder that sent the call elsewhere may have come round since.
		if c.refusal == nil {
			clear(c.declined[:])
		}
	}
	if d.route(c, worst) {
		d.stats.Hedges++
		if payer != nil {
			*payer -= hedgeCost
		}
	}
}

// addsToOverload reports whether a hedge would probably be wasted, since many have been or the next node is slow too.
func (d *Dispatcher) addsToOverload(c *call, from *conn) bool {
	if from.silence(d.awake) >= lastResort*d.patience(from) {
		return false
	}
	next := d.choose(c, shunned)
	return d.waste > muchWaste || next != nil && d.slow(next)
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
	case c.heldBy != nil && !d.longSilent(c.heldBy.node) && c.heldBy.window.delay > standing:
		err = errNodesBusy
	case c.declined[0] != nil:
		err = fmt.Errorf("%w: the nodes disagree on who holds the key", ErrUnavailable)
	case c.attempts == [2]attempt{} && d.dialErr != nil && d.choose(c, silent) == nil:
		err = because(ErrUnavailable, d.dialErr.Error())
	case c.ctxDeadline && d.hurried(c):
		return context.DeadlineExceeded
	default:
		err = ErrUnavailable
	}
	if c.ctxDeadline {
		return fmt.Errorf("%w: %w", err, context.DeadlineExceeded)
	}
	return err
}

// hurried reports whether a call had too little time to show an outage, and some holder shows none.
func (d *Dispatcher) hurried(c *call) bool {
	for _, v := range d.views {
		for _, n := range v.holdersOf(c.slot) {
			if n.main != nil && max(n.main.silence(d.awake), min(d.now, c.deadline)-c.submitted) < min(lastResort*d.patience(n.main), maxHaste) {
				return true
			}
		}
	}
	return false
}
