package stream

import (
	"time"

	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/wal"
)

// A primary's stream is trusted as far as a replica shows the same facts, which none ever does during a run of DDL.
// The keeper then borrows a replica's facts. They hold for the log up to where that replica had replayed, whichever server streams it.

// borrowAfter is how long a primary's stream may wait for a replica with the same facts.
const borrowAfter = 300 * time.Millisecond

// waitsLong reports whether the stream's proof was overdue when a sample came.
func (rd *Reader) waitsLong(m *proof.Member) bool { return m.Received.Sub(rd.proven.At) > borrowAfter }

// lends reports whether the keeper takes facts from a member that is not the source of its open stream.
func (rd *Reader) lends(member int) bool {
	if !rd.ledger.Leadership.IsPrimary(rd.stream.member) || !rd.ledger.Leadership.IsReplica(member) || rd.facts.Catalog == nil {
		return false
	}
	return rd.borrowed || rd.waitsLong(rd.ledger.Member(member))
}

// mayHideBorrowed reports whether a primary's facts may be older than the keeper's, though its log is longer.
func (rd *Reader) mayHideBorrowed(m *proof.Member) bool {
	return rd.borrowed && m.Primary && !m.NoDDL && rd.facts.Catalog != nil && factsOf(m).Version() != rd.facts.Version()
}

// borrowedThrough returns how far a replica has replayed under borrowed facts, or zero.
func (rd *Reader) borrowedThrough() (through wal.LSN) {
	for i := range rd.members {
		if w := &rd.members[i].witness; rd.borrowed && rd.speaksForFacts(i) && !w.Primary && sameRun(w, rd.ledger.Member(i)) {
			through = max(through, w.Replayed)
		}
	}
	return through
}
