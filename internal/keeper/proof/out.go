package proof

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// usurperRest is how long a primary that is marked out must go without a commit for the mark to be believed.
const usurperRest = 10 * time.Second

// absence is what a member has shown since it was marked out. Nothing is read from such a member, and it is never admitted.
type absence struct {
	// marked says that its last answer in service is from before a mark.
	marked bool
	// sent is when the last probe that it answered left.
	sent clock.Instant
	// elsewhere says that it then showed a history which does not lead to the ledger's.
	elsewhere bool
	// leads is the history under which it then took writes, if it did.
	leads wal.History
	// closed says that it was a primary which took none.
	closed bool
	// finished is the next transaction id of its last snapshot, and wroteAt when that last moved.
	finished origin.XID
	wroteAt  clock.Instant
	// standby says that it took no writes when it last answered, before or since the mark.
	standby bool
	// follows says that it was then a replica of the ledger's history, with a connection. One that only restarts has none.
	follows bool
	// broke says that it was seen to start taking writes on a history of its own, or to commit there. Silence does not end that.
	broke bool
	// disowned is the history of which it was known to be the primary when it was marked.
	disowned wal.History
	// unsettled says that it may hold writes which only one member in service has.
	unsettled bool
}

// markOut notes the operator's word. A member that answers as a primary is disowned on purpose.
func (l *Leadership) markOut(now clock.Instant, m *Member) {
	l.markedAt, m.absence = now, absence{marked: true, unsettled: true, standby: m.Sent != 0 && (!m.Primary || m.Interlock.Closed)}
	if m.Primary && m.silentSince == 0 {
		m.absence.disowned = m.History
	}
}

// ObserveOut takes the answer of a member that is marked out.
func (l *Ledger) ObserveOut(i int, sent, received clock.Instant, sample origin.Sample) {
	m := &l.members[i]
	a := &m.absence
	wrote := a.leads.Equal(sample.History) && a.finished != sample.Snapshot.Next && sample.CanAcknowledge()
	if wrote {
		a.wroteAt = received
	}
	l.now, m.silentSince, a.sent, a.leads, a.finished = received, 0, sent, wal.History{}, sample.Snapshot.Next
	l.Leadership.noteTenure(m, sent, &sample)
	a.elsewhere = !sample.History.Equal(l.Leadership.history) && !l.Leadership.history.Descends(sample.History)
	a.closed = sample.Interlock.Closed
	if sample.Primary && !a.closed {
		a.leads = sample.History
	}
	promotionUndone := l.servers[i] == l.Leadership.record.Server // The mark came after its admission.
	a.broke = a.elsewhere && !promotionUndone && l.Leadership.leadsUnbidden(a) && (a.broke || a.standby || wrote)
	a.standby, a.follows = a.leads.Timeline == 0, !sample.Primary && !a.elsewhere && sample.Receiver != 0
	l.prove()
}

// Usurps reports whether a member that is marked out is seen to take the shard's writes: it goes on committing, or has been
// promoted and admitted by hand, or with no interlock. An idle one that was deposed, or marked to undo its promotion, does not count.
func (l *Leadership) Usurps(i int) bool {
	m := &l.members[i]
	a := &m.absence
	switch {
	case !l.shard.Members[i].Out || a.leads.Timeline == 0 || a.leads.System != l.history.System:
		return false
	case m.silentSince != 0:
		return a.broke
	case a.wroteAt != 0 && l.now.Sub(a.wroteAt) < usurperRest:
		return true
	}
	return l.leadsUnbidden(a)
}

// leadsUnbidden reports whether a marked member takes writes on a history that was neither succeeded nor given up.
func (l *Leadership) leadsUnbidden(a *absence) bool {
	givenUp := a.leads.Equal(a.disowned) || l.record.Discards(a.leads)
	return a.leads.Timeline != 0 && a.leads.System == l.history.System && !givenUp && !l.history.Descends(a.leads)
}

// noteUsurpers makes rivals of the members that have broken their marks, until they follow the primary again:
//
//  1. C is marked out, and is promoted with no interlock. A keeper sees it take writes.
//  2. C is cut off from the keepers, or they are replaced. A still answers as a primary.
func (n namer) noteUsurpers(next protocol.Record) protocol.Record {
	usurpers := slices.Clone(next.Usurpers)
	for i, server := range n.servers {
		a := &n.members[i].absence
		switch {
		case !n.shard.Members[i].Out || !n.Leadership.recent(a.sent):
		case a.broke && !slices.Contains(usurpers, server):
			usurpers = append(usurpers, server)
		case a.follows:
			usurpers = slices.DeleteFunc(usurpers, func(s string) bool { return s == server })
		}
	}
	next.Usurpers, next.Rivals = usurpers, slices.Clone(next.Rivals)
	for _, server := range usurpers {
		if !slices.Contains(next.Rivals, server) {
			next.Rivals = append(next.Rivals, server)
		}
	}
	return next
}

// PromotedWhileOut reports whether a member that is marked out answers as a primary which awaits its admission.
func (r *roster) PromotedWhileOut(i int) bool {
	return r.shard.Members[i].Out && r.members[i].absence.closed && r.members[i].silentSince == 0
}

// UsurperProblem explains Usurps to the operator.
const UsurperProblem = "it is marked out, but is a primary that takes writes; " +
	"if it is the shard's one right primary, run freshet member in for it; otherwise stop it, and run freshet promoted for the member that is"

// unpartneredAt returns an instant at which no replica in service had been promoted with a marked member as its standby. Those
// two would hold a write that no witness has. So the replicas must answer, or the record for them, or else the marked members.
func (l *Leadership) unpartneredAt() clock.Instant {
	replicas, marked := clock.Never, clock.Never
	for i := range l.members {
		switch m := &l.members[i]; {
		case l.shard.Members[i].Out && m.absence.elsewhere:
			marked = 0
		case l.shard.Members[i].Out:
			marked = min(marked, m.absence.sent)
		case !l.IsPrimary(i):
			replicas = min(replicas, l.heardAt(i))
		}
	}
	return max(replicas, marked)
}

// unsettledMarks counts the members that have been marked out since every other last gave a proof together with a primary.
func (r *roster) unsettledMarks() (n int) {
	for i := range r.members {
		if r.shard.Members[i].Out && r.members[i].absence.unsettled {
			n++
		}
	}
	return n
}
