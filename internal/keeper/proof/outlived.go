package proof

import (
	"cmp"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// A promotion is a failover only if the named primary did not go on after it:
//
//  1. B is split off and promoted, out of the keepers' reach. A takes writes for a day.
//  2. A restarts, and B comes within reach meanwhile.
//
// The fork does not tell that from a failover to a replica that lagged by a day. The promotion's age does, together with what
// was seen of A since. A keeper that saw nothing has the record, which lists the members that A has not outlived.

// failoverOverlap is how long the old primary may go on after a promotion, or a promotion go unseen, with no question asked.
const failoverOverlap = 2 * time.Second

// activity is what the keeper has seen of the named primary's commits.
type activity struct {
	// It has committed since wroteAfter. It has not between idleSince and its last answer.
	wroteAfter, idleSince clock.Instant
}

// tenure is what is known of a member's role over time. It outlasts marks.
type tenure struct {
	// It last answered as a standby on the record's history at standbyAt, and in service on a later one at followerAt.
	standbyAt, followerAt clock.Instant
	// It was first seen to lead its history at noticedAt, when the promotion was at least so old.
	noticedAt clock.Instant
	age       time.Duration
	leads     wal.History
	// vague says that it may have been much older.
	vague bool
}

// Turn is how a keeper came by its list of members, if it had to wait while an earlier keeper went on with another.
type Turn struct {
	// The node had the list at Listed, and the keeper was to start at Due.
	Listed, Due clock.Instant
	// These are the earlier keeper's Leadership.WroteAfter and Ledger.VacantSince.
	WroteAfter, VacantSince clock.Instant
}

// explains reports whether a promotion was seen late only because of the wait or the earlier list, and the named primary did not go on meanwhile.
func (turn Turn) explains(t tenure) bool {
	promotedAt := t.noticedAt.Add(-t.age)
	seenInTurn := turn.Due != 0 && t.noticedAt.Sub(turn.Due) <= failoverOverlap
	inVacancy := turn.VacantSince != 0 && turn.VacantSince.Sub(promotedAt) <= failoverOverlap
	return seenInTurn && (promotedAt >= turn.Listed || inVacancy) && turn.WroteAfter.Sub(promotedAt) <= failoverOverlap
}

// TakeTurn must come before any answer.
func (l *Leadership) TakeTurn(turn Turn) { l.turn = turn }

// WroteAfter returns the last instant after which the named primary was seen to commit, or zero.
func (l *Leadership) WroteAfter() clock.Instant { return l.record.wroteAfter }

// VacantSince returns when the named primary fell silent, or zero if either keeper still reaches it.
func (l *Ledger) VacantSince() clock.Instant {
	i := l.Leadership.named()
	if i < 0 || l.partnerReaches == l.servers[i] {
		return 0
	} else if m := &l.members[i]; m.Sent != 0 {
		return m.silentSince
	}
	return cmp.Or(l.Leadership.turn.VacantSince, l.members[i].silentSince)
}

// noteTenure takes a member's next answer, whether or not it is marked out. A late one shows a standby only as of the question.
func (l *Leadership) noteTenure(m *Member, sent clock.Instant, next *origin.Sample) {
	m.reading.take(sent, l.now, next.Clock)
	switch t := &m.tenure; {
	case !next.Primary && l.record.passesThrough(next.History):
		*t = tenure{standbyAt: sent}
	case !next.Primary && !m.absence.marked && next.History.Descends(l.record.History):
		*t = tenure{standbyAt: t.standbyAt, followerAt: sent}
	case !next.Primary:
		*t = tenure{standbyAt: t.standbyAt}
	case !t.leads.Equal(next.History):
		// The age is taken once, so that a later jump of the server's clock does not count.
		*t = tenure{standbyAt: t.standbyAt, noticedAt: l.now, leads: next.History}
		if next.Promotion.By != 0 {
			t.age = max(0, time.Duration(next.Clock-next.Promotion.By)*time.Microsecond)
		}
		// It goes by a file's date, which a file server's clock may have set. The keeper's own sight outranks that.
		if t.standbyAt != 0 {
			t.age = min(t.age, l.now.Sub(t.standbyAt))
		}
		t.vague = next.Promotion.Vague && (t.standbyAt == 0 || l.now.Sub(t.standbyAt) > failoverOverlap)
	}
}

// noteActivity takes the next answer of a member in service.
func (l *Leadership) noteActivity(i int, next *origin.Sample) {
	r, m := &l.record, &l.members[i]
	if i != l.named() || !next.Primary || !next.History.Equal(r.History) {
		return
	}
	watched := r.idleSince != 0 && m.leads(r.History)
	moved := m.transacted(next)
	switch {
	case !watched:
		r.idleSince = l.now
	case moved && l.mayAcknowledge(*next):
		r.activity = activity{wroteAfter: m.Sent, idleSince: l.now}
	}
}

// successors returns Record.Successors, as of the named primary's last answer.
func (n namer) successors(named int) []string {
	r := &n.Leadership.record
	servers := slices.DeleteFunc(slices.Clone(r.Successors), func(server string) bool {
		standbyAt, wroteAt := clock.Instant(0), r.idleSince
		if i := n.listed(server); i >= 0 {
			// One that goes over to a promotion in plain sight is the witness of that failover, however long the old primary goes on.
			standbyAt = max(n.members[i].tenure.standbyAt, n.members[i].tenure.followerAt)
			if n.shard.Members[i].Out {
				wroteAt = r.wroteAfter // It takes the operator to bring this one back, so a mere doubt does not count.
			}
		}
		// The other keeper may have seen it when this version was written.
		missed := n.members[named].Sent.Sub(max(standbyAt, r.seenAt)) > failoverOverlap
		return server == n.servers[named] || missed && wroteAt > standbyAt
	})
	for i, server := range n.servers {
		if i != named && n.Leadership.recent(n.members[i].tenure.standbyAt) && !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	return servers
}

// outlived reports whether a member is a primary whose promotion the named one has, or may have, gone on committing after.
func (l *Leadership) outlived(i int) bool {
	r, m := &l.record, &l.members[i]
	onRecord := l.servers[i] == r.Server || l.servers[i] == r.Former
	// The operator has taken the named one off the list, or left only this one in service, as after a recovery from the archive.
	replaced := l.listed(r.Server) < 0 || l.Solo()
	// It may be taking the shard's writes: with no interlock, by a record that has been lost, or as the named one at a new address.
	mayBeInUse := !l.awaitsNaming(i) && (r.Seal == 0 || r.Doubted || m.leads(r.History))
	if !m.Primary || onRecord || replaced || mayBeInUse || l.followedBySuccessor(i) {
		return false
	}
	seen := r.wroteAfter != 0 && r.wroteAfter.Sub(m.tenure.noticedAt)+m.tenure.age > failoverOverlap
	// Only the last promotion has a date. It may have left the named one by an earlier one, or by being started as a primary.
	undated := m.leads(r.History) || !r.passesThrough(promotedFrom(m.History))
	mayBeOld := undated || m.tenure.vague || m.tenure.age > failoverOverlap && !l.turn.explains(m.tenure)
	afterPrimary := !undated && !m.tenure.vague && l.promotedSinceLastSeen(i)
	return seen || mayBeOld && !slices.Contains(r.Successors, l.servers[i]) && !afterPrimary
}

// passesThrough reports whether a history is the record's or a forerunner of it. With no record, any may be.
func (r *recorded) passesThrough(history wal.History) bool {
	return r.History.System == 0 || r.History.Equal(history) || r.History.Descends(history)
}

// promotedFrom returns a history as it was before its last fork, if it has one.
func promotedFrom(history wal.History) wal.History {
	if last := len(history.Forks) - 1; last >= 0 {
		return wal.History{System: history.System, Timeline: history.Forks[last].Timeline, Forks: history.Forks[:last]}
	}
	return history
}

// followedBySuccessor reports whether a replica that stayed with the named primary has since gone over to this member's history.
func (l *Leadership) followedBySuccessor(i int) bool {
	return l.count(func(j int) bool {
		m := &l.members[j]
		follows := !m.Primary && m.Receiver != 0 && m.History.Equal(l.members[i].History) && !m.History.Equal(l.record.History)
		return follows && l.current(j) && slices.Contains(l.record.Successors, l.servers[j])
	}) > 0
}
