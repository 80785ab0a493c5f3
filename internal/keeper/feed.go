package keeper

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// feedWindow is how many bytes may be on their way to one node. A slow node gets no more until it says
	// that it has applied them, so nothing queues up for it here.
	feedWindow = 4 * protocol.PollAfterBytes
	// feedTick paces all that no read waits for. At each multiple of it every keeper of a node reads its
	// stream, probes once and feeds, so that they share their wake-ups and a peer gets one packet.
	// A read that needs more asks for it, and waits for no tick.
	feedTick = 20 * time.Millisecond
	// A tick's feed comes after the stream has been read, and waits a little for the probe.
	feedAfterTick, feedPatience = time.Millisecond, 4 * time.Millisecond
)

func (k *Keeper) polled(now clock.Instant, n *node, poll *protocol.Poll) {
	if poll.Slots != nil {
		n.slots, n.holdsAll = poll.Slots, !slices.ContainsFunc(poll.Slots[:], func(word uint64) bool { return ^word != 0 })
	}
	// A new Follow asks for the feed again from what the node has applied. A node that was too far
	// behind for this log is also looked at anew, since the other keeper may have brought it up.
	if poll.Follow != n.follow || n.scanned < k.log.base {
		n.follow, n.sent, n.scanned = poll.Follow, poll.Applied, poll.Applied
		n.unapplied.release(wal.Never)
	} else if has := min(poll.Applied, k.log.checked); has > n.scanned {
		// The other keeper has fed it further. A lower Applied is no reason to send anything again:
		// the rest is still on its way.
		n.sent, n.scanned = has, has
	}
	n.follows = poll.Follow != 0 && !poll.Listens
	n.unapplied.release(poll.Applied)
	n.facts, n.scoutFrom = poll.Facts, poll.ScoutFrom
	k.nodes.passOn(poll.Drops)
	k.hearLineage(n, poll.Lineage)
	k.noteGap(n, poll)
	if ended := poll.WritersEnded; ended.LSN != 0 && ended.LSN < k.trust.straddled && poll.Facts == k.facts.Version() && k.ledger.History().Contains(ended) {
		k.trust.writersEnded(k.facts.Catalog, nil, ended.LSN)
	}
	for i, member := range k.config.Spec.Members {
		if len(poll.Astray) > 0 && slices.Contains(poll.Astray, member.Server()) {
			k.ledger.Beware(i)
		}
	}
	if poll.Dial {
		k.wantDial(now, n)
	}
	if poll.Partner != nil {
		k.heardOfPartner(now, poll.Partner)
	}
	// A position from a primary must be past the token, or else come with a proof: see fresh.View.ByPrimary.
	need, primary := poll.Need, k.ledger.Member(k.stream.member).Primary
	if primary && need != 0 && need != wal.Never {
		need++
	}
	if need != 0 {
		n.need, n.needSince = max(n.need, need), now
	}
	if need <= k.log.checked {
		n.reportDue, n.polled = true, poll.Sent
	} else if need == wal.Never || primary || poll.Prove {
		k.probes.urgeRound(now)
	}
}

// report sends each node the feed that is due, and a report without a feed if it is owed an answer.
func (k *Keeper) report(now clock.Instant) {
	k.nodes.followers, k.nodes.waiting = 0, 0
	defer func() { k.nodes.shared = piece{} }()
	for _, n := range k.nodes.list {
		n.reportDue = n.reportDue || k.dialed(n)
		for feed := k.nextFeed(now, n); feed != nil || n.reportDue; feed = k.nextFeed(now, n) {
			k.send(n, protocol.Message{Report: k.newReport(now, n, feed), Unawaited: !n.reportDue && n.need == 0})
			n.reportDue, n.polled = false, 0
		}
		if n.follows {
			k.nodes.followers++
		}
		if n.need <= n.sent || n.provenAt >= n.needSince || now.Sub(n.needSince) > protocol.Bound {
			n.need = 0
		} else {
			k.nodes.waiting++
		}
	}
}

// nextFeed returns nil unless there is something that the node should hear now.
func (k *Keeper) nextFeed(now clock.Instant, n *node) *protocol.Feed {
	l, state := &k.log, n.state(&k.log)
	if state == listening || state == stranded {
		return nil
	}
	due := n.fedAt.Add(-feedAfterTick).Next(feedTick).Add(feedAfterTick)
	if l.holdsCommits() {
		due = due.Add(feedPatience)
	}
	overdue := n.scanned < n.tickEnd && n.tickEnd <= l.checked
	if state == following && now < due && !n.reportDue && !overdue {
		if len(l.records) > 0 && n.scanned < min(l.checked, l.records[len(l.records)-1].End) {
			k.wakeAt(due)
		}
		return nil
	}
	p := k.cutPiece(n)
	commits, to, bytes := p.commits, p.to, p.bytes
	n.scanned = to
	awaited := state == awaiting && (to > n.sent || k.proven.At > n.provenAt && k.proven.Through <= to)
	if commits == nil && !n.reportDue && !awaited {
		return nil
	}
	feed := &protocol.Feed{Follow: n.follow, From: n.sent, To: to, Commits: commits, Bytes: bytes}
	n.unapplied.take(to, bytes)
	if n.sent = to; to == l.checked && bytes > 0 && now >= due {
		n.fedAt, n.tickEnd = now, 0
		if l.holdsCommits() {
			n.tickEnd = l.records[len(l.records)-1].End
		}
	}
	if k.proven.Through <= to {
		feed.Horizon, n.provenAt = n.arrivals.before(k.proven.At), k.proven.At
	}
	return feed
}

func (k *Keeper) newReport(now clock.Instant, n *node, feed *protocol.Feed) *protocol.Report {
	report := &protocol.Report{
		Polled: n.polled, Registered: n.slots != nil,
		Health:      protocol.Health{Proofs: k.proofs(now), ProofAge: now.Sub(k.proven.At), Fitful: k.fits.fitful},
		LogIdentity: protocol.LogIdentity{History: k.ledger.History()},
		ProofState:  protocol.ProofState{Durable: k.ledger.Durable(), Certain: k.certainRecords()},
		FactsState:  protocol.FactsState{Version: k.facts.Version(), FactsThrough: k.factsThrough, Drops: k.nodes.drops},
		FeedState:   protocol.FeedState{Feed: feed, Scouted: k.scouted(n)},
		GuardState:  protocol.GuardState{Guard: k.guard.holding, Budget: k.guard.budget},
	}
	report.Lineage, n.unanimous = k.lineageFor(n), k.ledger.Unanimous()
	report.Incarnation, report.Unanimous = k.ledger.Incarnation(), n.arrivals.before(n.unanimous)
	report.Overrun, report.Doubts = k.ledger.Overrun(), k.facts.Catalog.Doubts()
	report.Incarnation.Seen = n.clock.before(report.Incarnation.Seen)
	report.Incarnation.Tallies.FirstAfter = n.clock.before(report.Incarnation.Tallies.FirstAfter)
	if k.trust.straddled != wal.Never {
		report.WritersEnded = k.trust.straddled
	}
	report.Restart, report.CannotBridge = k.gaps.restart, k.gaps.failedUnder == k.stream.id && now < k.scout.retryAt || k.gapHidesRollback()
	if report.ProofAge > currentLag {
		report.Problem = k.problem(now)
	} else if k.fillProblem != "" {
		report.Problem = "fills fail: " + k.fillProblem
	} else if len(k.probes.members) == 1 {
		report.Problem = k.probes.members[0].address.problem()
	} else {
		report.Problem = k.boundProblem(now)
	}
	if n.facts != report.Version && k.facts.Catalog != nil {
		facts := k.facts
		report.Facts, n.facts = &facts, report.Version
	}
	if k.log.ready() {
		report.Source = k.source()
		report.Base, report.Head = k.log.base, k.log.checked
	}
	return report
}

func (k *Keeper) proofs(now clock.Instant) protocol.Proofs {
	switch age := now.Sub(k.ledger.Newest().At); {
	case age >= maxProofAge:
		return protocol.Lapsed
	case age >= stuckAge:
		return protocol.Stalled
	}
	return protocol.Flowing
}
