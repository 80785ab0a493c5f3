package proof

import "github.com/freshet/freshet/internal/protocol"

// A machine that is rolled back together with its memory keeps its incarnation. A probe finds its log shorter, unless
// it has written as much again. A node then misses its landmark, and tells the keepers.

// HearOfRollbacks takes a node's count. If that is news, the shard starts over at the primary's next answer.
func (c *Continuity) HearOfRollbacks(told *protocol.Lineage) {
	if told.Of(c.incarnation.Booted, c.leadership.history) {
		c.restart.toldRollbacks = max(c.restart.toldRollbacks, told.Rollbacks)
	}
}

// countRollbacks takes an answer of the primary, before the ledger's incarnation has.
func (c *Continuity) countRollbacks(primary *Member) protocol.Count {
	count := c.incarnation.Rollbacks
	if primary.Booted != c.incarnation.Booted {
		return 0
	} else if primary.Held < c.incarnation.Held {
		count++
	}
	return max(count, c.restart.toldRollbacks)
}
