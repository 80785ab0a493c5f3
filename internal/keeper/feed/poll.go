package feed

import (
	"cmp"

	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Hear notes a node's message. The first of a registration starts a round of probes, since no earlier proof can be dated on
// that node's clock. Until the next round, its reads would wait and its fills would be repeated in vain.
func (f *Feed) Hear(now clock.Instant, from placement.NodeID, registration protocol.Registration, sent clock.Instant) *Node {
	n := f.nodes.hear(now, from, registration, sent)
	if n.firstSent == sent {
		f.prober.UrgeRound(now)
	}
	return n
}

// Polled takes a node's poll.
func (f *Feed) Polled(now clock.Instant, n *Node, poll *protocol.Poll) {
	if poll.Slots != nil {
		n.hold(poll.Slots)
	}
	// A new Follow asks for the feed again from what the node has applied. A node that was too far
	// behind for this log is also looked at anew, since the other keeper may have brought it up.
	if poll.Follow != n.follow || n.scanned < f.log.Base {
		n.follow, n.sent, n.scanned = poll.Follow, poll.Applied, poll.Applied
		n.unapplied.release(wal.Never)
	} else if has := min(poll.Applied, f.log.Checked); has > n.scanned {
		// The other keeper has fed it further. A lower Applied is no reason to send anything again:
		// the rest is still on its way.
		n.sent, n.scanned = has, has
	}
	n.follows = poll.Follow != 0 && !poll.Listens
	n.backlogged, n.opinion = poll.Backlogged, poll.Opinion
	n.shares, n.congested = poll.Shares, poll.Congested
	n.watched = poll.Watched
	n.unapplied.release(poll.Applied)
	f.noteProgress(now, n, poll)
	n.facts, n.noted, n.scoutFrom = poll.Facts, poll.Noted, cmp.Or(poll.ScoutFrom, n.scoutFrom)
	f.nodes.passOn(poll.Drops)
	f.hearLineage(n, poll.Lineage)
	f.noteGap(n, poll)
	n.noteLookback(poll.Lookback)
	n.notePage(poll.Page)
	n.tickets.stamp = poll.TicketStamp
	f.noteChangedAsk(n, poll.Changed)
	f.stream.HeardWritersEnded(poll.WritersEnded, poll.Facts)
	f.prober.Beware(poll.Astray)
	f.ledger.Durability.HearAlone(now, poll.Alone)
	if poll.Dial {
		n.dialSince = now
		f.prober.WantDial(now)
	}
	if poll.Partner != nil {
		f.stream.HeardOfPartner(now, poll.Partner)
		f.ledger.PartnerReaches(now, poll.Partner.Reaches)
	} else {
		f.ledger.PartnerReaches(now, "")
	}
	// A position from a primary must be past the token, or else come with a proof: see fresh.View.ByPrimary.
	need, primary := poll.Need, f.stream.FromPrimary()
	if primary && need != 0 && need != wal.Never {
		need++
	}
	if need != 0 {
		n.await(need, now)
	}
	awaitsCommits := f.noteCommits(now, n, poll)
	if need <= f.log.Checked && !awaitsCommits {
		n.reportDue, n.polled = true, poll.Sent
	} else if need > f.log.Checked && (need == wal.Never || primary || poll.Prove) {
		f.prober.UrgeRound(now)
	}
}

// noteGap takes what a poll says of the node's gap.
func (f *Feed) noteGap(n *Node, poll *protocol.Poll) {
	n.gap = stream.Gap{}
	history, booted := f.ledger.Leadership.History(), f.ledger.Incarnation().Booted
	// In another log, the same position may be a record's start too.
	if gap := poll.Gap; gap != nil && gap.System == history.System && gap.Timeline == history.Timeline && (booted == 0 || gap.Booted == booted) {
		n.gap = stream.Gap{Restart: origin.Restart{From: gap.From, After: cmp.Or(gap.Landmark.Through, poll.Applied)}, Landmark: gap.Landmark, Applied: poll.Applied}
	}
}
