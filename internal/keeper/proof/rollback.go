package proof

import (
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// A machine that is rolled back together with its memory keeps its incarnation, and once it has written as much again
// no position shows the loss. Its tally of probes does, until the probes of another keeper have made that up.

// rollbacks is what the ledger needs to count those of the present incarnation.
type rollbacks struct {
	// connection is that of its last answer, and told the highest count that a node has had from any keeper.
	connection origin.ConnectionID
	told       protocol.Count
}

// HearOfRollbacks takes a node's count. If that is news, the shard starts over at the primary's next answer.
func (l *Ledger) HearOfRollbacks(told *protocol.Lineage) {
	if told.Of(l.incarnation.Booted, l.history) {
		l.restart.since.told = max(l.restart.since.told, told.Rollbacks)
	}
}

// countRollbacks takes an answer of the primary, before the ledger's incarnation has.
//
// A rollback breaks every connection. If the tally falls on one that has lasted, the database's statistics are being reset:
// PostgreSQL may reset a count long before or after it notes the time.
func (l *Ledger) countRollbacks(primary *Member) (protocol.Count, protocol.Tallies) {
	count, tallies, since := l.incarnation.Rollbacks, l.incarnation.Tallies, &l.restart.since
	same, reconnected := primary.Booted == l.incarnation.Booted, primary.Connection != since.connection
	if primary.Held < l.incarnation.Held || reconnected && primary.Tally.Forgets(tallies.Latest) {
		count++
	}
	if tallies.Latest, since.connection = primary.Tally, primary.Connection; reconnected || !same {
		tallies.First, tallies.FirstAfter = primary.Tally, primary.Sent.Add(-origin.TallyAge)
	}
	if !same {
		return 0, tallies
	}
	return max(count, since.told), tallies
}
