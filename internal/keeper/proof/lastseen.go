package proof

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// A standby that is no successor may still be the target of a failover:
//
//  1. B is unlisted, or out of the keepers' reach, while A takes writes.
//  2. A dies, and B is promoted.
//  3. A new keeper finds that promotion a minute later.
//
// Only the order of the events tells B from a side copy. So whenever there is such a standby and an answer of
// the primary may have been its last, the record dates that answer.

// strikeOff returns the next record with the successors as of the named primary's last answer.
func (n namer) strikeOff(next protocol.Record, named int) protocol.Record {
	primary, kept := &n.members[named], n.successors(named)
	struck := func(server string) bool { return server != next.Server && !slices.Contains(kept, server) }
	if slices.ContainsFunc(next.Successors, struck) {
		next.LastSeen = n.lastAnswer(primary)
	} else if primary.Sent.Sub(n.Leadership.record.seenAt) > failoverOverlap {
		next.LastSeen = protocol.Sighting{}
	}
	for _, server := range next.Successors {
		if next.Doubted && struck(server) && !slices.Contains(next.Struck, server) {
			next.Struck = append(slices.Clone(next.Struck), server)
		}
	}
	next.Successors = kept
	return next
}

// noteSilence dates the last answer of a named primary that has just fallen silent. The other keeper may have had later
// answers than an old one. Where every standby is a successor, no write comes before the naming.
func (n namer) noteSilence(next protocol.Record) protocol.Record {
	named := n.Leadership.NamedPrimary()
	if named < 0 || next.Server != n.servers[named] || next.LastSeen.Held != 0 {
		return next
	}
	primary := &n.members[named]
	justSilent := n.VacantSince() != 0 && n.now.Sub(primary.Sent) < failoverOverlap
	if justSilent && n.mayLackSuccessor(next, primary) {
		next.LastSeen = n.lastAnswer(primary)
	}
	return next
}

// mayLackSuccessor reports whether a failover could go to a server that is none of a record's successors.
func (n namer) mayLackSuccessor(r protocol.Record, primary *Member) bool {
	struckOff := func(server string) bool { return server != r.Server && !slices.Contains(r.Successors, server) }
	unlisted := len(r.Successors) < max(1, len(primary.Standbys)) || len(n.Unlisted()) > 0
	return unlisted || slices.ContainsFunc(n.servers, struckOff)
}

// reading is one of a member's clock, which showed at most so much when it was asked.
type reading struct {
	asked clock.Instant
	shown origin.ServerTime
}

// take keeps a late answer only for want of another, since it does not say when the clock was read.
func (r *reading) take(sent, received clock.Instant, shown origin.ServerTime) {
	if r.asked == 0 || received.Sub(sent) < promptAnswer {
		*r = reading{sent, shown}
	}
}

const promptAnswer = 250 * time.Millisecond

func (n namer) lastAnswer(primary *Member) protocol.Sighting {
	seen := protocol.Sighting{Held: primary.Held, Clocks: map[string]origin.ServerTime{}}
	for i, server := range n.servers {
		if r := n.members[i].reading; r.asked != 0 {
			seen.Clocks[server] = r.shown + origin.ServerTime(primary.Sent.Sub(r.asked).Microseconds())
		}
	}
	return seen
}

// promotedSinceLastSeen reports whether a member's fork, or else the date of its promotion, comes after the record's
// sighting of a primary that no longer answers as one. A primary that has been restored can be behind an old fork, so the date, which has to be exact, must not gainsay that.
func (l *Leadership) promotedSinceLastSeen(i int) bool {
	r, m := &l.record, &l.members[i]
	if r.LastSeen.Held == 0 || !m.History.Descends(r.History) || l.namedMayLead() {
		return false
	}
	forksLater := m.History.Shared(r.History) >= r.LastSeen.Held
	promotedAt, seenAt := m.tenure.noticedAt.Add(-m.tenure.age), l.lastSeenAt()
	if seenAt == clock.Never {
		// Two servers' clocks may differ, so they can only speak against it.
		return forksLater && time.Duration(r.LastSeen.Clocks[r.Server]-m.Promotion.By)*time.Microsecond <= failoverOverlap
	}
	return forksLater && seenAt.Sub(promotedAt) <= failoverOverlap || promotedAt >= seenAt
}

func (l *Leadership) namedMayLead() bool {
	i := l.named()
	return i >= 0 && l.members[i].silentSince == 0 && (l.members[i].Sent == 0 || l.members[i].Primary)
}

// lastSeenAt puts the record's sighting on the keeper's clock, or returns Never. A server's clock may have leapt
// ahead, so the one that has run least counts.
func (l *Leadership) lastSeenAt() clock.Instant {
	var instants []clock.Instant
	for i, server := range l.servers {
		m := &l.members[i]
		if then, noted := l.record.LastSeen.Clocks[server]; noted && m.Sent != 0 {
			instants = append(instants, m.Received.Add(time.Duration(then-m.Clock)*time.Microsecond))
		}
	}
	if len(instants) == 0 {
		return clock.Never
	}
	return slices.Max(instants)
}
