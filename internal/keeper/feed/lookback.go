package feed

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A node that has lost sight of the primary asks whether the log which it knew is still there: see follow's lookback.go.
// One reading runs at a time, and answers every node that had asked the same before it began.

// lookback is a node's request, and how far it has got.
type lookback struct {
	asked   protocol.Lookback
	reading bool
	answer  *protocol.LookedBack
}

// noteLookback takes a poll's request, which may be nil.
func (n *Node) noteLookback(asked *protocol.Lookback) {
	if asked == nil {
		n.lookback = lookback{}
	} else if *asked != n.lookback.asked {
		n.lookback = lookback{asked: *asked}
	}
}

// stepLookbacks starts the next reading, if a node waits for one of the primary that this keeper knows.
func (f *Feed) stepLookbacks() {
	unanswered := func(n *Node) bool { return n.lookback.asked.Booted != 0 && n.lookback.answer == nil }
	if f.lookingBack || !slices.ContainsFunc(f.nodes.list, unanswered) {
		return
	}
	incarnation := f.ledger.Incarnation()
	next := slices.IndexFunc(f.nodes.list, func(n *Node) bool { return unanswered(n) && n.lookback.asked.Booted == incarnation.Booted })
	if next < 0 {
		return
	}
	request := f.nodes.list[next].lookback.asked.Lookback
	for _, n := range f.nodes.list {
		n.lookback.reading = unanswered(n) && n.lookback.asked.Booted == incarnation.Booted && n.lookback.asked.Lookback == request
	}
	f.lookingBack = true
	f.nodes.effects.LookBack(f.ledger.Continuity.Leader(), request, f.ledger.Leadership.History(), incarnation.Segment)
}

// LookedBack takes the outcome of the reading.
func (f *Feed) LookedBack(result origin.LookbackResult) {
	f.lookingBack = false
	for _, n := range f.nodes.list {
		if l := &n.lookback; l.reading {
			l.reading, l.answer = false, &protocol.LookedBack{Number: l.asked.Number, LookbackResult: result}
			n.reportDue = true
		}
	}
}

// LookingBack is the part of Effects that reads a member's physical log for a node.
type LookingBack interface {
	// LookBack leads to LookedBack, within seconds. Segment is the size of a file of the log.
	LookBack(member int, request origin.Lookback, history wal.History, segment wal.LSN)
}
