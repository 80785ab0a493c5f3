package proof

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

const (
	// outPatience is how long proofs wait for a member that is marked out, and has been answering.
	outPatience = 300 * time.Millisecond
	// promotionPatience is how long they wait for the history of one that has just said that it is no replica any more.
	promotionPatience = 3 * time.Second
	// firstPatience is how long they wait for its first answer, which needs a new connection. A stand-in's trial lasts longer.
	firstPatience = 600 * time.Millisecond
	// usurperSilence is how long one that may have been promoted before its mark must stay silent for the mark to be believed.
	usurperSilence = 10 * time.Second
)

// absence is what a member has shown since it was marked out.
type absence struct {
	// sent is when the last probe that it answered left.
	sent clock.Instant
	// awaitedUntil is how long proofs wait for its next answer.
	awaitedUntil clock.Instant
	// glimpsed says that it has since left recovery, and has yet to show its history.
	glimpsed bool
	// elsewhere says that it then showed a history which does not lead to the ledger's.
	elsewhere bool
	// leads is the history of which it was then the primary, and disowned one that the operator is known to have given up.
	leads, disowned wal.History
	// broke says that it is known to have been promoted, or to have committed, since its mark. replica says that it was none then.
	broke, replica bool
	committed      origin.XID
	// writes says that it has committed while it could acknowledge.
	writes bool
	// unsettled says that it may hold writes which only one member in service has.
	unsettled bool
}

// markOut notes the operator's word. A member that answers as a primary is disowned on purpose.
func (l *Ledger) markOut(now clock.Instant, m *Member) {
	l.markedAt, m.absence = now, absence{unsettled: true}
	if m.Primary && now.Sub(m.Received) < protocol.Bound {
		m.absence.disowned = m.History
	}
	m.absence.replica = m.Sent != 0 && !m.Primary
}

// AwaitOut has proofs wait a little for the first probe of a member that is marked out.
func (l *Ledger) AwaitOut(i int, sent clock.Instant) {
	l.members[i].absence.awaitedUntil = sent.Add(firstPatience)
}

// MissOut ends that wait, since the probe has failed.
func (l *Ledger) MissOut(i int) {
	if a := &l.members[i].absence; a.sent == 0 {
		a.awaitedUntil = 0
	}
}

// GlimpseOut takes part of an answer, in which a member that is marked out is a primary. Only a promotion counts this early.
func (l *Ledger) GlimpseOut(i int, sent, received clock.Instant, sample origin.Sample) {
	switch a := &l.members[i].absence; {
	case !a.replica || a.leads.Timeline != 0:
	case sample.History.Timeline != 0:
		l.ObserveOut(i, sent, received, sample)
	case !a.glimpsed:
		a.awaitedUntil, a.glimpsed = received.Add(promotionPatience), true
	}
}

// ObserveOut takes the answer of a member that is marked out, which may show that the operator's word was broken.
func (l *Ledger) ObserveOut(i int, sent, received clock.Instant, sample origin.Sample) {
	a := &l.members[i].absence
	a.elsewhere = !sample.History.Equal(l.history) && !l.history.Descends(sample.History)
	a.awaitedUntil, a.glimpsed = sent.Add(outPatience), false
	if l.now, a.sent = received, sent; sample.Primary {
		moved := a.leads.Equal(sample.History) && a.committed != sample.Snapshot.Next
		a.broke, a.writes = a.broke || a.replica || moved, a.writes || moved && sample.CanAcknowledge()
		a.leads, a.committed = sample.History, sample.Snapshot.Next
	} else {
		a.leads, a.broke, a.writes, a.replica = wal.History{}, false, false, true
	}
	l.noteAttachment(i, sent, &sample)
	l.takeCensus()
	l.prove()
}

// Usurps reports whether a member that is marked out may be acknowledging the shard's writes. If it has broken
// its mark, silence does not end that, since it may only be cut off. The primary of an earlier part of the history
// was deposed before its mark, unless it goes on to take writes.
func (l *Ledger) Usurps(i int) bool {
	a := &l.members[i].absence
	if !l.shard.Members[i].Out || a.leads.Timeline == 0 || a.leads.System != l.history.System || a.leads.Equal(a.disowned) {
		return false
	}
	heard := l.now.Sub(a.sent) < usurperSilence
	if l.history.Descends(a.leads) {
		return a.writes && heard
	}
	return a.broke || heard
}

// UsurperProblem explains Usurps to the operator.
func (l *Ledger) UsurperProblem(i int) string { return usurperProblem(l.members[i].absence.replica) }

func usurperProblem(promoted bool) string {
	seen := "was last seen as a primary"
	if promoted {
		seen = "has been promoted"
	}
	return "it is marked out, but " + seen + "; if it is the shard's one right primary, run freshet member in for it; " +
		"otherwise stop it, and run freshet promoted for the member that is"
}

// disowned lists the histories that marked members lead with the operator's knowledge.
func (l *Ledger) disowned() (histories []wal.History) {
	for i := range l.members {
		if a := &l.members[i].absence; l.shard.Members[i].Out && a.disowned.Timeline != 0 {
			histories = append(histories, a.disowned)
		}
	}
	return histories
}

// inheritDisowned takes another keeper's list, for the members that this one has only known as primaries.
func (l *Ledger) inheritDisowned(histories []wal.History) {
	for i := range l.members {
		if a := &l.members[i].absence; !a.replica && slices.ContainsFunc(histories, a.leads.Equal) {
			a.disowned = a.leads
		}
	}
}

// Heeds reports whether proofs wait for a member although it is marked out.
func (l *Ledger) Heeds(i int) bool {
	return l.shard.Members[i].Out && l.now < l.members[i].absence.awaitedUntil
}

// heardOutAt returns an instant since which all those members have answered.
func (l *Ledger) heardOutAt() clock.Instant {
	at := clock.Never
	for i := range l.members {
		if l.Heeds(i) {
			at = min(at, l.members[i].absence.sent)
		}
	}
	return at
}

// unpartneredAt returns an instant at which no replica in service had been promoted with a marked member as its
// standby. Those two would hold a write that no witness has. So either the replicas or the marked members must answer.
func (l *Ledger) unpartneredAt() clock.Instant {
	replicas, marked := clock.Never, clock.Never
	for i := range l.members {
		switch m := &l.members[i]; {
		case l.shard.Members[i].Out && m.absence.elsewhere:
			marked = 0
		case l.shard.Members[i].Out:
			marked = min(marked, m.absence.sent)
		case !l.IsPrimary(i):
			replicas = min(replicas, m.Sent)
		}
	}
	return max(replicas, marked)
}

// Marked reports whether any member is marked out.
func (l *Ledger) Marked() bool { return l.inService() < len(l.members) }

// unsettledMarks counts the members that have been marked out since every other last gave a proof together with a primary.
func (l *Ledger) unsettledMarks() (n int) {
	for i := range l.members {
		if l.shard.Members[i].Out && l.members[i].absence.unsettled {
			n++
		}
	}
	return n
}
