package prober

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

const (
	// A replica is current while it has replayed a proof that is at most CurrentLag older than the newest.
	CurrentLag = time.Second
	// A write transaction that has been open for LongWriter would hold up a new slot.
	LongWriter = time.Second
	// A position that takes StuckAge to arrive is probably inside an unfinished record.
	StuckAge = 500 * time.Millisecond
)

// Writer has been the primary's oldest write transaction since an instant. Its XID is zero if none is open.
type Writer struct {
	XID   origin.XID
	Since clock.Instant
}

// OldestWriter is as the primary's last answer showed it.
func (pr *Prober) OldestWriter() Writer { return pr.writer }

// ForkedAt is when the history last changed.
func (pr *Prober) ForkedAt() clock.Instant { return pr.forkedAt }

// Err is why a member's last probe failed, if it did.
func (pr *Prober) Err(member int) error { return pr.members[member].err }

// Sent is when a member's last probe left.
func (pr *Prober) Sent(member int) clock.Instant { return pr.members[member].sent }

// RoundTrip is about the shortest time that a member's recent probes took.
func (pr *Prober) RoundTrip(member int) time.Duration {
	return time.Duration(pr.members[member].roundTrip)
}

// Overdue reports whether a member's probe has been out for longer than a round trip and a margin.
func (pr *Prober) Overdue(now clock.Instant, member int, margin time.Duration) bool {
	p := &pr.members[member]
	return p.inFlight && now.Sub(p.sent) > margin+pr.RoundTrip(member)
}

// Answering reports whether a member's last probe succeeded, recently.
func (pr *Prober) Answering(now clock.Instant, member int) bool {
	return pr.members[member].err == nil && now.Sub(pr.ledger.Member(member).Received) < AnswerAge
}

// PrimaryAnswers reports whether a primary is known, and Answering.
func (pr *Prober) PrimaryAnswers(now clock.Instant) bool {
	primary := pr.ledger.Leadership.Primary()
	return primary >= 0 && pr.Answering(now, primary)
}

// ReplicaCurrent reports whether a member is a replica that answers, and replays on time.
func (pr *Prober) ReplicaCurrent(now clock.Instant, member int) bool {
	return pr.replicaAt(now, member, pr.ledger.Member(member).Replayed)
}

// ReplicaReceives reports whether a member is a replica that answers, and receives on time.
func (pr *Prober) ReplicaReceives(now clock.Instant, member int) bool {
	return pr.replicaAt(now, member, pr.ledger.Member(member).Held)
}

// replicaAt reports whether a member is a replica that answers, and one of its positions is current.
func (pr *Prober) replicaAt(now clock.Instant, member int, position wal.LSN) bool {
	behind := pr.ledger.Newest().At.Sub(pr.ledger.Within(position).At)
	// Until there are proofs to go by, a replica has the benefit of the doubt.
	young := now.Sub(max(pr.started, pr.forkedAt)) < CurrentLag
	return pr.Answering(now, member) && pr.ledger.Leadership.IsReplica(member) && (behind < CurrentLag || young)
}

// AnyReplica reports whether a test, such as ReplicaCurrent, holds for some member.
func (pr *Prober) AnyReplica(now clock.Instant, is func(clock.Instant, int) bool) bool {
	for i := range pr.config.Spec.Members {
		if is(now, i) {
			return true
		}
	}
	return false
}

// Beware takes the servers that a node was last told are astray, which a new keeper may be unable to see.
func (pr *Prober) Beware(astray []string) {
	for i, member := range pr.config.Spec.Members {
		if len(astray) > 0 && slices.Contains(astray, member.Server()) {
			pr.ledger.Continuity.Beware(i)
		}
	}
}
