package prober

import (
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
)

const (
	Interval = 100 * time.Millisecond
	// Tick paces all that no read waits for. At each multiple of it every keeper of a node reads its
	// stream, probes once and feeds, so that they share their wake-ups and a peer gets one packet.
	// A read that needs more asks for it, and waits for no tick.
	Tick = 20 * time.Millisecond
	// A probe that left less than tickLead before a tick serves for it. The commits that it missed show that much later at worst.
	tickLead = 6 * time.Millisecond
	// A member that is marked out is asked less often while it fails. One that answers may begin to take writes,
	// and the staleness bound leaves only one Interval to notice that.
	outInterval = 500 * time.Millisecond
	// Waiting reads bring probes forward, to at most one a member in UrgentGap, or in awaitedGap if
	// the stream has brought what they wait for. Commits that no read waits for are in less of a hurry.
	UrgentGap  = time.Millisecond
	awaitedGap = UrgentGap / 2
	heldGap    = 3 * time.Millisecond
	// A member is taken for unreachable when its last answer is older than this.
	AnswerAge = 500 * time.Millisecond
	// A quorum's proofs wait for an answer this much longer than the member's round trip. It is what a frozen primary costs
	// strict reads, and is short enough that nodes do not take the proofs for stalled.
	reachPatience = 250 * time.Millisecond
)

type probe struct {
	sent     clock.Instant
	inFlight bool
	// urged is the latest instant after which someone wants it asked.
	urged     clock.Instant
	roundTrip roundTrip
	// err is why the last probe failed.
	err error
	// stalledSince is when a probe or its stream last showed the member further on than before.
	stalledSince clock.Instant
	address      address
}

// roundTrip is about the shortest of the recent ones, and so shows the distance rather than the load.
type roundTrip time.Duration

func (r *roundTrip) note(took time.Duration) {
	*r = min(roundTrip(took), *r+*r/2+roundTrip(time.Millisecond))
}

func (pr *Prober) sendProbes(now clock.Instant, needs Needs) {
	for i := range pr.members {
		p := &pr.members[i]
		if p.inFlight {
			pr.awaitAnswer(now, i)
			continue
		}
		if due := pr.probeDue(now, i, needs); due > now {
			pr.alarm.By(due)
			continue
		}
		unhurried := p.sent >= max(pr.round, p.urged) && needs.Haste(i) == Regular
		p.sent, p.inFlight = now, true
		question := needs.Question(now, i)
		question.Unhurried = unhurried
		question.LeaveHomeSlot = pr.ledger.WantsHomeSlot(i, pr.config.FormerLists)
		pr.effects.Probe(i, question)
	}
}

// awaitAnswer tells the ledger of a probe that has been out for too long.
func (pr *Prober) awaitAnswer(now clock.Instant, member int) {
	p := &pr.members[member]
	if now.Sub(p.sent) >= AnswerAge {
		pr.noteSilence(now, member)
	}
	overdueAt := p.sent.Add(pr.RoundTrip(member) + reachPatience)
	if now >= overdueAt {
		pr.ledger.OutOfReach(now, member)
	} else if pr.config.Spec.Acks == config.AcksQuorum {
		pr.alarm.By(overdueAt)
	}
}

func (pr *Prober) probeDue(now clock.Instant, member int, needs Needs) clock.Instant {
	p := &pr.members[member]
	out := pr.config.Spec.Members[member].Out
	if out && p.err != nil {
		return p.sent.Next(outInterval)
	}
	// Regular probes leave together, so that a proof is as new as its newest part.
	regular := p.sent.Next(Interval)
	answered := p.sent
	if p.err != nil {
		answered = 0
	}
	if pr.ledger.Continuity.OwnedAwaits(member, answered) {
		return min(regular, p.sent.Add(UrgentGap))
	}
	if p.err != nil || (out && !pr.ledger.Durability.Quorum()) { // Only a quorum's proof can use a marked member's answer.
		return regular
	}
	// Asking again and again helps only while the member moves or someone new is waiting.
	again := func(gap time.Duration) clock.Instant {
		return min(regular, p.sent.Add(max(gap, now.Sub(max(p.stalledSince, pr.round))/4)))
	}
	switch {
	case p.sent < p.urged:
		return min(regular, p.sent.Add(awaitedGap))
	case p.sent < pr.round:
		return min(regular, p.sent.Add(UrgentGap))
	case out:
		return regular
	}
	switch needs.Haste(member) {
	case Urgent:
		return again(UrgentGap)
	case Awaited:
		return again(awaitedGap)
	case Held:
		return again(heldGap)
	case Young:
		return min(regular, p.sent.Add(tickLead).Next(pr.Tick))
	case Regular:
	}
	return regular
}

// Moved says that a member's stream has shown it further on, so that asking again is worth while.
func (pr *Prober) Moved(now clock.Instant, member int) { pr.members[member].stalledSince = now }

// Busy reports whether a member's probe is under way.
func (pr *Prober) Busy(member int) bool { return pr.members[member].inFlight }
