package follow

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// switchLead is how much fresher another keeper must be, beyond one poll interval, to be
	// followed instead. Two healthy keepers differ by less.
	switchLead = 250 * time.Millisecond
	// silentHandicap outweighs that, and the preference for a replica's stream.
	silentHandicap = 4 * switchLead
	// stallingHandicap just outweighs them, so that a stalling keeper is still better than a late one.
	stallingHandicap = 3 * switchLead
	// gapLead is how much fresher a keeper must be before it is worth losing every entry for.
	gapLead = 800 * time.Millisecond
	// gapPatience is how long that lead must last while another keeper could continue without a
	// gap. When proofs resume after a failover, whichever keeper reports first seems far ahead.
	gapPatience = 500 * time.Millisecond
)

// Reported takes a keeper's report.
func (ks *Keepers) Reported(now clock.Instant, k *Link, report *protocol.Report) {
	ks.heardAt = now
	if report.Proofs == protocol.Flowing {
		ks.flowedAt = now
	}
	k.pulse.measure(now, report.Polled)
	ks.noteLapse(now, k, report)
	*k = Link{ID: k.ID, Heard: k.Heard, reportedAt: now, follow: k.follow, registered: report.Registered, pulse: k.pulse, guard: report.Guard, budget: report.Budget, problem: report.Problem, drops: report.Drops,
		proofs: report.Proofs, stalling: report.Stalling, doubts: report.Doubts, told: k.told, stream: k.stream}
	rewinds, unanimous := ks.shard.rewinds, ks.shard.next.Lineage.Unanimous
	onLog := ks.shard.adoptLog(now, report)
	finding := protocol.Pending
	if onLog {
		ks.notePrimary(report)
		finding = ks.judge(k, report)
	}
	if finding == protocol.OtherLog && ks.shard.isCurrentRun(report) {
		ks.shard.countRollback(now, report)
		onLog = false
	}
	if ks.shard.next.Applied == 0 {
		ks.lapse = lapse{} // There is nothing left to doubt.
	}
	if ks.shard.rewinds != rewinds {
		// What the keepers offered was of the log before.
		ks.source, ks.shard.next.Certain = nil, 0
		for _, k := range ks.links {
			k.source = nil
			k.follow++
		}
		ks.trustEarlierStreams()
	}
	if onLog && ks.shard.adoptFacts(now, report) {
		ks.adoptDoubts(now, k)
		k.source, k.base, k.head, k.provenAt = report.Source, report.Base, report.Head, now.Add(-report.ProofAge)
		ks.shard.Published.SeeFacts(report.Incarnation.Seen)
		if ks.shard.next.Quorum && report.Proofs != protocol.Lapsed {
			ks.shard.currentAt = max(ks.shard.currentAt, report.Polled)
		}
		ks.shard.noteDurable(now, report.Durable)
		ks.shard.next.Certain = max(ks.shard.next.Certain, report.Certain) // It is published with the feed.
		if feed := report.Feed; feed != nil && ks.trusts(k) && ks.joins(now, k, feed) {
			if report.Source.Primary {
				ks.shard.HeardPrimary(now)
			}
			wasBehind := ks.Behind(now)
			ks.beforeFeed(now, feed)
			ks.shard.apply(now, feed)
			if k.stream.joined && feed.To == ks.shard.next.Applied {
				ks.shard.noteLandmarks(feed)
			}
			ks.afterFeed(now)
			ks.readers.Fed(now, feed, wasBehind)
			if ks.unpolled += feed.Bytes; ks.unpolled >= protocol.PollAfterBytes {
				ks.pollKeeper(now, k, 0) // which makes room for more
				ks.unpolled = 0
			}
		}
		if piece := report.Scouted; piece == nil || ks.trusts(k) || finding == protocol.SameLog {
			ks.shard.applyScouted(now, piece)
		}
		k.cannotBridge = report.CannotBridge || finding == protocol.OtherLog || finding == protocol.Unproved
		if ks.trusts(k) {
			ks.shard.remember(report)
		}
	}
	ks.adoptDrops(now, report.Drops)
	ks.chooseKeepers(now)
	if unanimous < ks.dialAskedAt && unanimous < ks.shard.next.Lineage.Unanimous {
		ks.readers.GuardsChanged(now) // for the fills that waited for a dial
	}
}

func (ks *Keepers) chooseKeepers(now clock.Instant) {
	ks.chooseSource(now)
	ks.chooseGuards(now)
}

// chooseSource follows the freshest keeper that can continue from the applied position, and
// accepts a gap only when none can.
func (ks *Keepers) chooseSource(now clock.Instant) {
	var best, freshest *Link
	// While all is well every node follows the same keeper, and the other has little to do. That
	// is the one that streams from a replica, which spares the primary and will survive it.
	usual := max(0, slices.IndexFunc(ks.links, func(k *Link) bool { return k.source != nil && !k.source.Primary }))
	score := func(k *Link) clock.Instant {
		at := k.provenAt
		switch k {
		case ks.links[usual]:
			at = at.Add(ks.pollInterval + switchLead)
		case ks.source:
			at = at.Add(switchLead / 2)
		}
		if k.pulse.silent {
			at = at.Add(-silentHandicap)
		}
		if k.stalling {
			at = at.Add(-stallingHandicap)
		}
		return at
	}
	reachable := ks.shard.next.Horizon
	for _, k := range ks.links {
		if k.source == nil {
			continue
		}
		if freshest == nil || k.provenAt > freshest.provenAt {
			freshest = k
		}
		if ks.continues(k) {
			reachable = max(reachable, k.provenAt)
			if best == nil || score(k) > score(best) {
				best = k
			}
		}
	}
	gapPays := freshest != nil && now.Sub(freshest.provenAt) < protocol.Bound && freshest.provenAt.Sub(reachable) > gapLead
	if !gapPays {
		ks.gaplessAt = now
	}
	ks.stranded = best == nil || gapPays
	mustSkip := gapPays && !slices.ContainsFunc(ks.links, func(k *Link) bool { return ks.mayContinue(now, k) })
	if mustSkip && !freshest.stream.surveying {
		if freshest.source.Primary {
			ks.shard.HeardPrimary(now)
		}
		ks.shard.skipTo(freshest.head, ks.trusts(freshest))
		if s := ks.shard; s.next.Applied == freshest.head {
			// The first feed may yet come from the other keeper, which may have none.
			s.landmark, s.restart = freshest.stream.landmark, freshest.stream.restart
		}
		ks.trustOnly(freshest)
		ks.followKeeper(now, freshest)
	} else if best != nil && best != ks.source {
		ks.followKeeper(now, best)
	}
}

func (ks *Keepers) followKeeper(now clock.Instant, k *Link) {
	ks.source = k
	ks.askAgain(now, k)
}

func (ks *Keepers) askAgain(now clock.Instant, k *Link) {
	ks.pollKeeper(now, k, 0)
	if ks.readers.AwaitFeed() {
		ks.pollKeeper(now, k, ks.asked)
	}
}
