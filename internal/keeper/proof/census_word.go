package proof

import (
	"slices"

	"github.com/freshet/freshet/internal/cluster/protocol"
)

// A keeper may miss the operator's word. It cannot take that late, since a standby may have left meanwhile.
// So the census says which strangers the word covered, and nodes carry that to every keeper.

// mostCovered leaves room for the strangers of several words, all of which a keeper may have missed.
const mostCovered = 4 * mostEnded

// takeWord forgets the strangers that have left, now that the operator has named a member as the primary.
func (l *Ledger) takeWord(primary int) {
	c := &l.census
	covered := slices.Clone(c.word.Covered)
	for _, s := range l.knownRoll().Strangers {
		if covered = slices.DeleteFunc(covered, s.Is); s.Gone {
			covered = append(covered, s.Connection)
		}
	}
	c.word = protocol.Word{At: max(c.word.At+1, l.members[primary].attachment.clock), Covered: covered[max(0, len(covered)-mostCovered):]}
	l.forgetCensus()
}

// hearWord takes over a word that another keeper was given.
func (l *Ledger) hearWord(told protocol.Census) {
	c := &l.census
	if told.Word.At <= c.word.At {
		return
	}
	// One that had only fallen silent may have come to life since.
	covered := slices.DeleteFunc(slices.Clone(told.Word.Covered), func(conn protocol.Connection) bool {
		return slices.ContainsFunc(told.Strangers, func(s protocol.Stranger) bool { return s.Is(conn) })
	})
	for _, conn := range covered {
		if p := l.lastShown(conn); p != nil {
			p.watchFrom(l.now)
		}
	}
	c.word = protocol.Word{At: told.Word.At, Covered: covered}
	c.roll, c.inherited = pardoned(protocol.Census{Roll: c.roll}, covered).Roll, pardoned(c.inherited, covered)
}

// pardoned returns a census in which the covered strangers are waived.
func pardoned(census protocol.Census, covered []protocol.Connection) protocol.Census {
	census.Roll = census.Clone()
	census.Strangers = slices.DeleteFunc(census.Strangers, func(s protocol.Stranger) bool {
		if !slices.ContainsFunc(covered, s.Is) {
			return false
		}
		census.Waived, census.Unlisted = append(census.Waived, s.Connection), census.Unlisted-1
		return true
	})
	return census
}
