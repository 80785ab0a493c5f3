package feed

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// common is what one Step's reports all say. Its instants are on the keeper's clock.
type common struct {
	protocol.Report
	known bool
}

func (f *Feed) commonReport(now clock.Instant, describe Describe) *protocol.Report {
	c := &f.common
	if c.known {
		return &c.Report
	}
	c.known, c.Report = true, protocol.Report{
		LogIdentity: protocol.LogIdentity{
			History: f.ledger.Leadership.History(), Incarnation: f.ledger.Incarnation(), Overrun: f.ledger.Leadership.Overrun(), LooksBack: true,
		},
		ProofState: protocol.ProofState{
			Unanimous: f.ledger.Unanimous(), Durable: f.ledger.Durability.Durable(), Certain: f.stream.CertainRecords(), Unshown: f.stream.Unshown(now),
			Disputed: f.ledger.Disputed(), ByReplicas: f.ledger.ByReplicas(),
		},
		FactsState: f.stream.FactsState(), FeedState: f.stream.FeedState(now),
	}
	c.Drops = f.nodes.drops
	c.Health, c.GuardState = describe(now)
	return &c.Report
}

// newReport puts the common instants on a node's clock, and attaches what that node has asked for or lacks.
func (f *Feed) newReport(now clock.Instant, n *Node, feed *protocol.Feed, describe Describe) *protocol.Report {
	report := new(*f.commonReport(now, describe))
	report.Polled, report.Registered = n.polled, n.slots != nil
	n.unanimous = report.Unanimous
	report.Unanimous, report.Incarnation.Seen = n.arrivals.before(n.unanimous), n.clock.before(report.Incarnation.Seen)
	if report.ByReplicas != 0 {
		report.ByReplicas = n.arrivals.before(report.ByReplicas)
	}

	report.Lineage, report.LookedBack = f.lineageFor(n), n.lookback.answer
	if n.noted == origin.StampOfNotes(report.Incarnation.Notes) {
		report.Incarnation.Notes = nil
	}
	if n.polled != 0 {
		report.VerifiedRuns = f.ledger.Continuity.VerifiedRuns()
	}
	if n.facts != report.Version && f.stream.Facts().Catalog != nil {
		report.Facts, n.facts = new(f.stream.Facts()), report.Version
	}
	report.Feed, report.Scouted, report.Verdict = feed, f.scouted(n), f.stream.Verdict(n.gap)
	report.TicketState = f.ticketState(n, &report.Incarnation)
	report.Changed, n.changed.answer = n.changed.answer, nil
	return report
}

// dialed reports whether a node waits for a dial, and one has been answered since it was last told.
func (f *Feed) dialed(n *Node) bool {
	return n.dialSince > n.unanimous && f.ledger.Unanimous() > n.unanimous
}
