package proof

import (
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
		if m := &c.members[i]; c.Verified(i) && m.supply.direct && !c.Adrift(i) && (m.Receiver != 0 || !reconnected) {
			c.owned = max(c.owned, c.holds(i))
		}
	}
}
