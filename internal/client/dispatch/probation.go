package dispatch

import "time"

// A node that is short of CPU time answers in bursts, so one reply does not show that it is well:
//
//  1. It stops. Its reads go overdue, and are hedged to another node.
//  2. It runs again and answers them, in vain. All reads return to it, just before its next stop.
//  3. That waste delays hedges, and from then on each stop makes reads late.
//
// So a node that has failed reads which another answered is put on probation. It gets only pings, and the reads that no better
// node can take, until its term is over and its pings are prompt. Terms are partly random, so its clients return one by one,
// and a relapse doubles the term, so they do not keep trying it. journal/slow-nodes.md has the trials.
const (
	firstTerm, longestTerm = 500 * time.Millisecond, 8 * time.Second
	// A node need be prompt for only longestProof of its term, or a network that delays one ping in a hundred would keep it out.
	longestProof = 2 * time.Second
	// A fault within relapseWithin of a probation's end is a relapse.
	relapseWithin = 10 * time.Second
	// A silence of lapse hedging delays would have made reads late.
	lapse = 3
)

type probation struct {
	until instant
	term  time.Duration
}

func (d *Dispatcher) onProbation(n *node) bool { return d.now < n.probation.until }

// suspend starts a node's probation, or prolongs it.
func (d *Dispatcher) suspend(n *node) {
	p := &n.probation
	least := firstTerm
	switch {
	case d.onProbation(n):
		least = min(p.term, longestProof)
	case p.term > 0 && d.now-p.until < relapseWithin:
		p.term = min(2*p.term, longestTerm)
		least = p.term
	default:
		p.term = firstTerm
	}
	p.until = max(p.until, d.now+least+time.Duration(d.random.Int64N(int64(least))))
}

// judgeSilence suspends a node that has owed a reply for too long. A first silence counts only if another node
// answered one of its reads well before the end. Otherwise the network may be to blame, or this process.
func (d *Dispatcher) judgeSilence(c *conn) {
	n, patience := c.node, d.patience(c)
	if c != n.main || c.silence(d.awake) < lapse*patience {
		return
	}
	overtaken := c.overtaken != 0 && d.awake-c.overtaken >= patience
	if d.onProbation(n) || (n.silent && overtaken) {
		d.suspend(n)
	}
}
