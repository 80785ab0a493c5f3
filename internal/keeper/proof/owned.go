package proof

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A reader's token names the run that its node knows, and is judged by what survives of that run's log. So no row may come from a later run's:
//
//  1. A restarts at 100 as B, out of the keepers' reach.
//  2. A replica brings a node B's log up to 150, and the node puts that in a token, in A's name.
//  3. The database says that A ended at 100, just as if a restore had discarded the row.

// Owned returns how much of the log is known to be that of the primary's last known run, or of earlier ones.
func (c *Continuity) Owned() wal.LSN { return c.owned }

// Accounts reports whether a replica's receiver is one that this run has shown as its own connection.
func (c *Continuity) Accounts(i int, receiver origin.PID) bool {
	s := &c.members[i].supply
	return s.direct && s.receiver == receiver
}

func (c *Continuity) learnOwned() {
	c.owned = max(c.owned, c.incarnation.Held)
	// A replica whose connection has ended has that one's last log, unless it may have had a new one as another did.
	reconnected := c.count(func(i int) bool { return c.Verified(i) && c.Adrift(i) }) > 0
	for i := range c.members {
		m := &c.members[i]
		fromThisRun := m.Receiver != 0 || (!reconnected && !c.mayBeOfNextRun(i))
		if c.Verified(i) && m.supply.direct && !c.Adrift(i) && fromThisRun {
			c.owned = max(c.owned, c.holds(i))
		}
	}
}

// nextRunPatience bounds the wait for a probe of the primary, which may have stopped being asked.
const nextRunPatience = 300 * time.Millisecond

// mayBeOfNextRun reports whether a replica's last log may have come by a connection that began and ended between two probes.
// It looks just like the last log of a primary that has crashed, so only the primary can tell: by its answer, or by giving none.
func (c *Continuity) mayBeOfNextRun(i int) bool {
	at := c.members[i].supply.endedAt
	return at != 0 && c.now.Sub(at) < nextRunPatience
}

// OwnedAwaits reports whether Owned waits for a probe of a member that leaves after an instant.
func (c *Continuity) OwnedAwaits(member int, after clock.Instant) bool {
	return member == c.leadership.Primary() && c.count(func(i int) bool {
		return c.members[i].supply.endedAt > after && c.mayBeOfNextRun(i) && c.holds(i) > c.owned
	}) > 0
}

// ProbeFailed notes that a member has not answered a probe that left at sent. It comes before OutOfReach.
// A first failure shows only that the old session has ended.
func (l *Ledger) ProbeFailed(now, sent clock.Instant, i int) {
	if i != l.Leadership.Primary() || !l.members[i].outOfReach {
		return
	}
	for i := range l.members {
		if s := &l.members[i].supply; s.endedAt <= sent {
			s.endedAt = 0
		}
	}
	l.now = now
	l.Continuity.learnOwned()
}
