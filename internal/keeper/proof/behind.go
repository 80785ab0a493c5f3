package proof

import (
	"fmt"
	"maps"
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// A member that is down while a table gets its triggers would, if promoted, take writes to that table with no admission. But it
// still holds those to the others. So the record goes on speaking for it, and just that table is withheld.
//
// The record lists such tables, and each report has them before its feed. So no node gets such a proof without the list.

// noteBehind brings Seals, Behind, Lacking and Withheld up to date with the named primary's answer.
func (n namer) noteBehind(next protocol.Record, primary *Member) protocol.Record {
	was := &n.Leadership.record
	next.Seals, next.Behind, next.Lacking, next.Withheld = primary.Seals, nil, nil, false
	lacking := was.Seals.Changed(primary.Seals)
	// The set-up takes several transactions, between which the whole seal is zero. So a member stays behind through that.
	changedInPart := was.Seal != 0 && was.Seal != primary.Interlock.Seal && !slices.Contains(lacking, origin.Buckets)
	silent := false
	for i, server := range n.servers {
		m, stays := &n.members[i], slices.Contains(was.Behind, server)
		caughtUp := n.Leadership.current(i) && maps.Equal(m.Seals, primary.Seals)
		falls := changedInPart && !slices.Contains(was.Unsealed, server)
		if n.shard.Members[i].Out || caughtUp || !stays && !falls {
			continue
		}
		next.Behind, silent = append(next.Behind, server), silent || m.silentSince != 0
		unexplained := func(part uint32) bool { return !slices.Contains(was.Lacking, part) && !slices.Contains(lacking, part) }
		if n.Leadership.current(i) && slices.ContainsFunc(m.Seals.Changed(primary.Seals), unexplained) {
			lacking = []uint32{origin.Buckets} // It has come back with less than it had.
		}
	}
	if next.Behind == nil {
		return next
	}
	// Once the record speaks for them no more, there is no need to withhold further tables. The rest stay so, for its last proofs.
	next.Lacking = was.Lacking
	if !slices.Contains(was.Lacking, origin.Buckets) {
		next.Lacking = slices.Compact(slices.Sorted(slices.Values(slices.Concat(was.Lacking, lacking))))
	}
	next.Withheld = was.Withheld || silent && !n.Durability.Quorum() && !slices.Contains(next.Lacking, origin.Buckets)
	return next
}

// Withholds reports whether proofs say nothing of a table.
func (l *Leadership) Withholds(table *origin.Table) bool {
	return l.record.Withheld && len(table.Relations) > 0 && slices.Contains(l.record.Lacking, table.Relations[0].OID)
}

// Doubts lists those tables. It gives them by oid, since another keeper's file may have tables that this one's lacks.
func (l *Leadership) Doubts() (doubts []origin.Doubt) {
	for _, relation := range l.record.Lacking {
		if relation != origin.Buckets && l.record.Withheld && len(l.record.Behind) > 0 {
			doubts = append(doubts, origin.Doubt{Relation: relation, Problem: fmt.Sprintf(
				"%s has been away since a table was set up, so that table is not served; let it catch up, or mark it out", l.describe(l.record.Behind[0]))})
		}
	}
	return doubts
}
