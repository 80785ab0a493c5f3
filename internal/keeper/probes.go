package keeper

import (
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	probeInterval = 100 * time.Millisecond
	// A member that is marked out is asked less often, unless a quorum's proof can use its answer.
	outInterval = 500 * time.Millisecond
	// Waiting reads bring probes forward, to at most one a member in urgentGap, or in awaitedGap if
	// the stream has brought what they wait for. Commits that no read waits for are in less of a hurry.
	urgentGap  = time.Millisecond
	awaitedGap = urgentGap / 2
	heldGap    = 3 * time.Millisecond
	// A member is taken for unreachable when its last answer is older than this.
	answerAge = 500 * time.Millisecond
)

// probes schedules the questions to the members, one at a time for each.
type probes struct {
	members []probe
	// round is the latest instant for which someone wants a proof.
	round    clock.Instant
	forkedAt clock.Instant
	// writer has been the primary's oldest write transaction since writerSince.
	writer      origin.XID
	writerSince clock.Instant
	quiet       quiet
	leftovers   leftovers
	// received is what proof.Ledger.Received was when the stream's primary was last probed.
	received wal.LSN
}

type probe struct {
	sent     clock.Instant
	inFlight bool
	// roundTrip is about the shortest of the recent ones, and so shows the distance rather than the load.
	roundTrip time.Duration
	// err is why the last probe failed.
	err error
	// stalledSince is when a probe or its stream last showed the member further on than before.
	stalledSince clock.Instant
	// slotAt is when it last showed a slot of the tier, which a new stream can copy.
	slotAt clock.Instant
	// shunnedUntil is when a member that refused streams is worth another try.
	shunnedUntil clock.Instant
	// refuses says that it has refused refuseAfter streams in a row, and started none since.
	refuses  bool
	address  address
	sighting sighting
	// witness is its latest sample that showed the keeper's facts.
	witness proof.Member
}

func (p *probe) noteRoundTrip(took time.Duration) {
	p.roundTrip = min(took, p.roundTrip+p.roundTrip/2+time.Millisecond)
}

func (p *probes) urgeRound(now clock.Instant) { p.round = now }

// Probed takes a member's answer.
func (k *Keeper) Probed(now clock.Instant, member int, sample origin.Sample) {
	if sample.Ownership.Epoch != 0 && sample.Ownership.Shard != k.config.Shard {
		k.ProbeFailed(now, member, fmt.Errorf("it was set up as shard %d", sample.Ownership.Shard))
		return
	}
	p := &k.probes.members[member]
	p.inFlight, p.err, k.recording.due = false, nil, true
	if k.config.Spec.Members[member].Out {
		k.ledger.ObserveOut(member, p.sent, now, sample)
		return
	}
	if sample.Replayed != k.ledger.Member(member).Replayed {
		p.stalledSince = now
	}
	if sample.Restart.After != 0 {
		p.slotAt = now
	}
	p.noteRoundTrip(now.Sub(p.sent))
	k.guard.observe(member, p.sent, now, sample)

	before := k.ledger.History()
	if startOver := k.ledger.Observe(member, p.sent, now, sample); startOver {
		k.forked(now, 0)
	} else if history := k.ledger.History(); !history.Equal(before) {
		k.forked(now, history.Shared(before))
	}
	if k.ledger.IsPrimary(member) && sample.OldestWriter != k.probes.writer {
		k.probes.writer, k.probes.writerSince = sample.OldestWriter, now
	}
	if len(k.probes.members) == 1 {
		k.probes.quiet.observe(&sample)
		k.probes.leftovers.observe(k.ledger.Member(member).Sent, &sample, &k.config)
	}
	k.learnFacts(now, member)
	k.learnDoubts(member)
	if sample.Primary && member == k.stream.member {
		k.trust.unsettled(sample.Unsettled, sample.Replayed)
	}
	if k.ledger.OnHistory(member) && k.ledger.Verified(member) {
		// A replica that is replaying a writer's commit shows it as ended, and cannot say where that record ends.
		if sample.Primary || sample.After <= sample.Replayed {
			k.trust.writersEnded(sample.Catalog, sample.Straddled, sample.After)
		}
		k.noteRestart(sample.Restart)
	}
	if sample.Overheld && member == k.stream.member {
		k.StreamEnded(now, k.stream.id, errOverheld)
	}
	k.leases.recheck = true
	if k.stream.state == closed || member == k.stream.member {
		k.steerStream(now)
	}
}

// ProbeFailed takes the failure of a probe.
func (k *Keeper) ProbeFailed(now clock.Instant, member int, err error) {
	p := &k.probes.members[member]
	p.inFlight, p.err = false, err
	k.ledger.Silent(member, now)
	k.guard.lose(member)
}

// forked takes back whatever was believed about the log beyond the point where the new history
// leaves the old. Commits beyond it stay in the log, and go out again if the source turns out
// to have followed the new timeline.
func (k *Keeper) forked(now clock.Instant, shared wal.LSN) {
	if shared == 0 || k.facts.Since > shared {
		// The new timeline may reach the same epoch by other moves, so the version would not tell.
		k.facts, k.trust.renew = protocol.Facts{}, true
	}
	k.trust.forked(shared)
	k.forgetSightings()
	k.factsThrough = min(k.factsThrough, shared)
	k.proven.Through, k.probes.forkedAt = min(k.proven.Through, shared), now
	// What a scout put in front of the log cannot be cut in the middle.
	// A stream that is still opening may be in a database that has since been replaced.
	if k.gaps.forked(shared); shared == 0 || shared < max(k.log.base, k.trust.scouted) {
		k.closeStream(now)
		k.log = log{}
	}
	k.log.checked = min(k.log.checked, shared)
	for _, n := range k.nodes.list {
		n.follow, n.gap, n.reportDue = 0, origin.Restart{}, true
	}
	k.probes.urgeRound(now)
}

// learnDoubts goes by the primary's settings, since they are the writers'.
func (k *Keeper) learnDoubts(member int) {
	if m := k.ledger.Member(member); k.ledger.IsPrimary(member) && k.facts.Catalog != nil && factsOf(m).Version() == k.facts.Version() {
		if catalog := k.facts.Catalog.WithDoubts(m.Catalog.Doubts()); catalog != k.facts.Catalog {
			k.facts.Catalog = catalog
			k.nodes.reportToAll()
		}
	}
}

// answering reports whether a member's last probe succeeded, recently.
func (k *Keeper) answering(now clock.Instant, member int) bool {
	return k.probes.members[member].err == nil && now.Sub(k.ledger.Member(member).Received) < answerAge
}

func (k *Keeper) sendProbes(now clock.Instant) {
	for i := range k.probes.members {
		p := &k.probes.members[i]
		if p.inFlight {
			if now.Sub(p.sent) >= answerAge {
				k.ledger.Silent(i, now)
			}
			continue
		}
		if due := k.probeDue(now, i); due > now {
			k.wakeAt(due)
			continue
		}
		p.sent, p.inFlight = now, true
		if k.config.Spec.Members[i].Out {
			k.guard.lose(i)
			k.effects.Probe(i, origin.Question{})
		} else {
			k.effects.Probe(i, origin.Question{
				Locks: k.guard.locksFor(now, i), Admit: k.ledger.Admits(i), DDL: k.asksForDDL(i), Shown: k.asksForShown(now, i),
			})
		}
	}
}

func (k *Keeper) probeDue(now clock.Instant, member int) clock.Instant {
	p, m := &k.probes.members[member], k.ledger.Member(member)
	if k.config.Spec.Members[member].Out && (p.err != nil || !k.ledger.Quorum()) {
		return p.sent.Next(outInterval)
	}
	// Regular probes leave together, so that a proof is as new as its newest part.
	regular := p.sent.Next(probeInterval)
	if p.err != nil {
		return regular
	}
	// Asking again and again helps only while the member moves or someone new is waiting.
	again := func(gap time.Duration) clock.Instant {
		return min(regular, p.sent.Add(max(gap, now.Sub(max(p.stalledSince, k.probes.round))/4)))
	}
	switch {
	case p.sent < k.probes.round:
		return min(regular, p.sent.Add(urgentGap))
	case k.config.Spec.Members[member].Out:
		return regular
	case k.leases.awaitReplay() && !m.Primary && m.Replayed < k.ledger.Newest().Through, k.leases.awaitFlush(member, m.Held),
		k.factsAwaitFlush(member):
		return again(urgentGap)
	case !k.validationNeeds(member):
		return regular
	case k.nodes.waiting > 0 || k.leases.awaitReplay():
		return again(awaitedGap)
	case !k.log.ready() || k.nodes.followers > 0 && k.log.holdsCommits():
		return again(heldGap)
	}
	return regular
}
