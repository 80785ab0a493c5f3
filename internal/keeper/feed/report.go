package feed

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

func (f *Feed) newReport(now clock.Instant, n *Node, feed *protocol.Feed, describe Describe) *protocol.Report {
	report := &protocol.Report{
		Polled: n.polled, Registered: n.slots != nil,
		LogIdentity: f.logIdentity(n), ProofState: f.proofState(n), FactsState: f.factsState(n), FeedState: f.stream.FeedState(now),
	}
	report.Feed, report.Scouted, report.Verdict = feed, f.scouted(n), f.stream.Verdict(n.gap)
	report.TicketState = f.ticketState(n, &report.Incarnation)
	report.Changed, n.changed.answer = n.changed.answer, nil
	report.Health, report.GuardState = describe(now)
	return report
}

func (f *Feed) logIdentity(n *Node) protocol.LogIdentity {
	id := protocol.LogIdentity{History: f.ledger.Leadership.History(), Incarnation: f.ledger.Incarnation(), Lineage: f.lineageFor(n), Overrun: f.ledger.Leadership.Overrun()}
	id.LooksBack, id.LookedBack = true, n.lookback.answer
	id.Incarnation.Seen = n.clock.before(id.Incarnation.Seen)
	if n.noted == origin.StampOfNotes(id.Incarnation.Notes) {
		id.Incarnation.Notes = nil
	}
	if n.polled != 0 {
		id.VerifiedRuns = f.ledger.Continuity.VerifiedRuns()
	}
	return id
}

func (f *Feed) proofState(n *Node) protocol.ProofState {
	n.unanimous = f.ledger.Unanimous()
	return protocol.ProofState{
		Unanimous: n.arrivals.before(n.unanimous), Durable: f.ledger.Durability.Durable(), Certain: f.stream.CertainRecords(), Unshown: f.stream.Unshown(),
		Disputed: f.ledger.Disputed(),
	}
}

// factsState attaches the facts if the node has another version.
func (f *Feed) factsState(n *Node) protocol.FactsState {
	state := f.stream.FactsState()
	state.Drops = f.nodes.drops
	if n.facts != state.Version && f.stream.Facts().Catalog != nil {
		state.Facts, n.facts = new(f.stream.Facts()), state.Version
	}
	return state
}

// dialed reports whether a node waits for a dial, and one has been answered since it was last told.
func (f *Feed) dialed(n *Node) bool {
	return n.dialSince > n.unanimous && f.ledger.Unanimous() > n.unanimous
}
