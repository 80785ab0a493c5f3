package proof

import "github.com/freshet/freshet/internal/protocol"

// A machine that is rolled back together with its memory keeps its incarnation. A probe finds its log shorter, unless
// it has written as much again. A node then misses its landmark, and tells the keepers.

// rollbacks is what the ledger needs to count those of the present incarnation.
type rollbacks struct {
	// told is the highest count that a node has had.
	told protocol.Count
}

// HearOfRollbacks takes a node's count. If that is news, the shard starts over at the primary's next answer.
func (l *Ledger) HearOfRollbacks(told *protocol.Lineage) {
	if told.Of(l.incarnation.Booted, l.history) {
		l.restart.since.told = max(l.restart.since.told, told.Rollbacks)
	}
}

// countRollbacks takes an answer of the primary, before the ledger's incarnation has.
func (l *Ledger) countRollbacks(primary *Member) protocol.Count {
	count := l.incarnation.Rollbacks
	if primary.Booted != l.incarnation.Booted {
		return 0
	} else if primary.Held < l.incarnation.Held {
		count++
	}
	return max(count, l.restart.since.told)
}
