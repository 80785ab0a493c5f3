package dispatch

import "time"

// A write costs both ends a packet, two system calls and a wake-up, which is more than its ten reads do. So reads gather
// behind writes whose replies are sure to come, and leave with one of those:
//
//   - Behind any write, for Options.Linger.
//   - Behind a train of writes, until one of them is answered. The slower the network is, the more reads then share a packet.
//
// A client that reads seldom has no train, so its reads leave at once. journal/unhurried-hits.md has the trials.
const (
	// trainWrites unanswered writes on one connection are a train. A read then waits for a sixth of a round trip, on average.
	trainWrites = 3
	// A train's writes may be bunched. So a read leaves after all if it comes half a round trip after the last, or longestGap.
	longestGap = 3 * time.Millisecond
)

// gatherBehind lets new reads gather behind what is about to be written to a connection, if a reply is sure to come.
func (d *Dispatcher) gatherBehind(c *conn) {
	replyComes := c == c.node.main && !c.node.silent && c.window.inFlight > 0
	if !replyComes || d.options.Linger <= 0 {
		return
	}
	gap := d.trainGap(c)
	if gap > 0 {
		d.train = c
	}
	until := d.now + max(gap, d.options.Linger)
	d.gatherUntil.Store(max(int64(until), d.gatherUntil.Load()))
}

// trainGap returns how long reads gather behind a connection's train. It is zero if that has none, or Linger is longer.
func (d *Dispatcher) trainGap(c *conn) time.Duration {
	gap := min(d.usualDelay/2, longestGap)
	if !d.options.hurries || c.unansweredWrites < trainWrites || gap <= d.options.Linger {
		return 0
	}
	return gap
}

// gatheringGoesOn reports whether the last write still has a train before it, so that a reply sets no read off.
func (d *Dispatcher) gatheringGoesOn() bool {
	if d.train != nil && d.trainGap(d.train) == 0 {
		d.train = nil
	}
	return d.train != nil
}

// sweepForGathered brings the next sweep forward. It sends the reads that gather, should no reply and no later read come in time.
func (d *Dispatcher) sweepForGathered() {
	wait := min(d.options.HedgeAfter, firstLook)
	if d.train != nil {
		wait += d.trainGap(d.train)
	}
	d.nextSweep = min(d.nextSweep, d.now+wait)
}
