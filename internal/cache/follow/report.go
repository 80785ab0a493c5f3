package follow

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

// Reported takes a keeper's report.
func (ks *Keepers) Reported(now clock.Instant, k *Link, report *protocol.Report) {
	ks.heardAt = now
	if report.Proofs == protocol.Flowing {
		ks.flowedAt = now
	}
	k.pulse.measure(now, report.Polled)
	ks.noteDisputes(now, k, report)
	question := ks.shard.lookback.asked
	ks.noteLapse(now, k, report)
	*k = Link{
		ID: k.ID, Heard: k.Heard, follow: k.follow, pulse: k.pulse, told: k.told, stream: k.stream, scoutAskedAt: k.scoutAskedAt, dispute: k.dispute,
		reportedAt: now, registered: report.Registered, guard: report.Guard, budget: report.Budget, problem: report.Problem,
		drops: report.Drops, proofs: report.Proofs, stalling: report.Stalling, aside: report.Aside, doubts: report.Doubts,
		twoPrimaries: report.TwoPrimaries, tickets: report.Tickets,
	}
	if report.Polled >= k.scoutAskedAt {
		k.scoutAskedAt = 0
	}
	rewinds, unanimous := ks.shard.rewinds, ks.shard.next.Lineage.Unanimous
	onLog := ks.shard.adoptLog(now, report)
	finding := protocol.Pending
	if onLog {
		ks.notePrimary(report)
		finding = ks.judge(k, report)
	}
	lacksLandmark := ks.takeLookback(now, k, report) || finding == protocol.OtherLog
	if lacksLandmark && ks.shard.isCurrentRun(report) {
		ks.shard.rollBack(now, report)
		onLog = false
	}
	if ks.shard.next.Applied == 0 {
		ks.lapse = lapse{} // There is nothing left to doubt.
	}
	if ks.shard.rewinds != rewinds {
		ks.forgetOffers()
	}
	if onLog {
		ks.takeTickets(now, report)
	}
	if onLog && ks.shard.adoptFacts(now, report) {
		ks.takeReport(now, k, report, finding)
	}
	ks.adoptDrops(now, report.Drops)
	ks.chooseKeepers(now)
	if ks.shard.lookback.asked != question {
		ks.poll(now) // Reads wait for the answer, and other nodes for what follows from it.
	}
	if unanimous < ks.dialAskedAt && unanimous < ks.shard.next.Lineage.Unanimous {
		ks.readers.GuardsChanged(now) // for the fills that waited for a dial
	}
}

// forgetOffers is for when the node has gone back to an earlier position. What the keepers offered was of the log before.
func (ks *Keepers) forgetOffers() {
	ks.source, ks.shard.next.Certain = nil, 0
	for _, k := range ks.links {
		k.source = nil
		k.follow++
	}
	ks.trustEarlierStreams()
}

// takeReport takes one that is of the node's own log, and whose facts it has adopted.
func (ks *Keepers) takeReport(now clock.Instant, k *Link, report *protocol.Report, finding protocol.Finding) {
	ks.adoptDoubts(now, k)
	k.source, k.base, k.head, k.provenAt = report.Source, report.Base, report.Head, now.Add(-report.ProofAge)
	ks.shard.Published.SeeFacts(report.Incarnation.Seen)
	if ks.shard.next.Quorum && report.Proofs != protocol.Expired {
		ks.shard.currentAt = max(ks.shard.currentAt, report.Polled)
	}
	ks.shard.ProvedByReplicas(report.ByReplicas)
	ks.shard.noteDurable(now, report.Durable)
	ks.shard.noteShown(report.ProofState)
	ks.shard.next.Certain = max(ks.shard.next.Certain, report.Certain) // It is published with the feed.
	if feed := report.Feed; feed != nil && ks.trusts(k) && ks.joins(now, k, feed) {
		ks.takeFeed(now, k, report)
	}
	ks.takeChanged(now, k, report.Changed)
	if piece := report.Scouted; piece == nil || ks.trusts(k) || finding == protocol.SameLog {
		ks.takeScouted(now, k, piece)
	}
	k.cannotBridge = report.CannotBridge || finding == protocol.OtherLog || finding == protocol.Unproved
	if ks.trusts(k) {
		ks.shard.remember(report)
	}
}

// takeScouted applies a scout's piece, which may be nil, and asks at once for the rest of one that was cut.
func (ks *Keepers) takeScouted(now clock.Instant, k *Link, piece *protocol.Scouted) {
	from := ks.shard.next.ScoutFrom()
	ks.shard.applyScouted(now, piece)
	if piece.Full() && ks.shard.next.ScoutFrom() > from {
		ks.pollKeeper(now, k, 0)
	}
}

// takeFeed applies a report's piece of the feed, once joins has allowed that.
func (ks *Keepers) takeFeed(now clock.Instant, k *Link, report *protocol.Report) {
	feed := report.Feed
	if report.Source.Primary {
		ks.shard.HeardPrimary(now, feed.To)
	} else {
		ks.shard.heardReplica(feed.To)
	}
	wasBehind := ks.Behind(now)
	ks.beforeFeed(now, feed)
	applied := ks.shard.next.Applied
	ks.shard.apply(now, feed)
	ks.shard.namedFrom = report.NamedFrom
	joined := k.stream.joined && feed.To == ks.shard.next.Applied
	if joined {
		ks.shard.noteLandmarks(feed)
	}
	ks.shard.noteIdleness(applied, feed, joined)
	ks.afterFeed(now)
	ks.judgeRace(now, k)
	ks.readers.Fed(now, feed, wasBehind)
	ks.unpolled += feed.Bytes
	if ks.unpolled >= protocol.PollAfterBytes {
		ks.pollKeeper(now, k, 0) // which makes room for more
		ks.unpolled = 0
	}
}
