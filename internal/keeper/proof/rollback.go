package proof

import (
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/origin"
)

// A machine that is rolled back together with its memory keeps its incarnation, and once it has written as much again
// no position shows the loss. Its tally of probes does, until the probes of another keeper have made that up.

// rollbacks is what the ledger needs to count those of the present incarnation.
type rollbacks struct {
	// tally is that of its last answer, and told the highest count that a node has had from any keeper.
	tally origin.Tally
	told  protocol.Count
}

// HearOfRollbacks takes a node's count. If that is news, the shard starts over at the primary's next answer.
func (l *Ledger) HearOfRollbacks(told *protocol.Lineage) {
	if told.Of(l.incarnation.Booted, l.history) {
		l.restart.since.told = max(l.restart.since.told, told.Rollbacks)
	}
}

// countRollbacks takes an answer of the primary, before the ledger's incarnation has.
func (l *Ledger) countRollbacks(primary *Member) protocol.Count {
	before, count := l.restart.since, l.incarnation.Rollbacks
	if l.restart.since.tally = primary.Tally; primary.Booted != l.incarnation.Booted {
		return 0
	} else if primary.Held < l.incarnation.Held || primary.Tally.Forgets(before.tally) {
		count++
	}
	return max(count, before.told)
}
