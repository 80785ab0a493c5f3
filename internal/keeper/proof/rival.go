package proof

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// The number of a timeline does not say which primary's writes will survive: a failover may be undone, and a replica
// that has missed some promotions takes a low number. So there is no proof while a second member may be acknowledging commits.

// noteCommits takes a member's next answer, and remembers whether it has committed as the primary of another history.
func (l *Leadership) noteCommits(m *Member, next *origin.Sample) {
	same := m.Primary && next.Primary && m.History.Equal(next.History)
	moved := m.transacted(next)
	m.commitsApart = same && !m.History.Equal(l.history) && (m.commitsApart || moved && m.Sent > l.historyAt)
	// A commit before a restart would show in the snapshot after it, unless the log is a copy that has grown back.
	restartedIdle := len(m.Snapshot.Running) == 0 && next.Resumed >= m.Held
	if moved || !same || m.Started != next.Started && !restartedIdle {
		m.committed = max(next.Held, next.After, origin.PrimaryUpper(next.Inserted))
	}
	if unwritten(next, l.history) {
		m.committed, m.commitsApart = min(m.committed, next.UnwrittenSince), false
	} else if m.Dispute != nil || m.UnwrittenSince != 0 && next.Held > m.Held {
		m.committed = max(m.committed, next.Held) // A commit may have shown before it was flushed.
	}
	if next.Primary && !same {
		m.promotedAt = l.now
	}
}

// unwritten reports whether a primary's log has been read, and has no write that a history lacks.
func unwritten(s *origin.Sample, history wal.History) bool {
	return s.UnwrittenSince != 0 && s.UnwrittenSince <= history.Shared(s.History)
}

// Rival reports whether a member in service may be acknowledging writes that proofs would not cover.
func (l *Ledger) Rival(i int) bool {
	m := &l.members[i]
	switch {
	case !m.Primary || !l.Leadership.heeded(i) || l.Leadership.history.System == 0 || flaw.On(flaw.Rival):
		return false
	case m.History.Equal(l.Leadership.history):
		return l.count(func(j int) bool {
			other := &l.members[j]
			return other.leads(l.Leadership.history) && l.Leadership.heeded(j) && other.Started != m.Started &&
				other.Sent > m.promotedAt && m.Sent > other.promotedAt
		}) > 0
	case l.Durability.Quorum():
		return m.Sent > l.Leadership.historyAt && l.acknowledgesUnseen(m)
	}
	// Here every proof waits for its answer, so it does no harm until it shows a commit past the fork.
	// One that it made while it was silent counts too:
	//
	//  1. A freezes. B is promoted and named.
	//  2. A wakes, and the operator goes back to it. It acknowledges a write before it answers the keeper.
	return m.committed > l.Leadership.history.Shared(m.History) && (m.commitsApart || m.CanAcknowledge()) || l.missesKeys(i)
}

// acknowledgesUnseen reports whether a primary needs no member in service for a commit. Such a one would show it by its history.
func (l *Ledger) acknowledgesUnseen(m *Member) bool {
	byOthers := slices.ContainsFunc(m.SyncStandbys, l.stranger) || slices.ContainsFunc(m.Subscribers, m.Lists)
	return m.SyncPending || m.CanAcknowledge() && (!m.WaitsForStandbys() || byOthers)
}

// Reverted reports whether the history's last primary now leads another history. It was not deposed, but restored or replaced,
// and the replicas may have just the log that the operator meant to discard.
func (c *Continuity) Reverted(i int) bool {
	m := &c.members[i]
	return c.primarySince != 0 && c.leader == i && c.leadership.heeded(i) && m.Primary && !m.History.Equal(c.leadership.history)
}

// MayHoldWrites ends each remedy that could lead to the loss of a member's log.
const MayHoldWrites = "; before you rewind or rebuild a server, save the acknowledged writes that only it may have"

// RevertedProblem explains Reverted to the operator.
const RevertedProblem = "it was the primary, and has come back with another history, as after a restore or pg_upgrade; " +
	"to keep that, mark the replicas out or rebuild them, and otherwise stop it and then promote one" + MayHoldWrites

// RivalProblem explains Rival to the operator.
func (l *Leadership) RivalProblem(i int) string {
	history := l.members[i].History
	if history.System != l.history.System {
		return "it is the primary of another database system than the other members, as after pg_upgrade or a restore from a dump; " +
			"if the application writes to it, mark the others out until they are its replicas, and otherwise mark it out" + MayHoldWrites
	}
	return fmt.Sprintf("it is a second primary, on timeline %d, and can acknowledge writes; "+
		"stop the wrong one and run freshet member out for it and freshet promoted for the other, or make it a replica"+MayHoldWrites, history.Timeline)
}

// Apart reports whether a member has been seen to gain writes that the named primary lacks.
func (l *Leadership) Apart(i int) bool {
	seen := l.members[i].writesApart || slices.Contains(l.record.Rivals, l.servers[i])
	return seen && !l.shard.Members[i].Out && !flaw.On(flaw.Apart) && !flaw.On(flaw.Rival)
}

// ApartProblem explains Apart to the operator.
const ApartProblem = "it has shown writes on another history since the primary was admitted, so a second primary may be taking them; " +
	"stop the wrong one, and make it a replica or run freshet promoted for the right one" + MayHoldWrites

// mayHaveCommitted reports whether a replica may have committed a transaction that the primary still has as prepared. That needs no admission:
//
//  1. A has a prepared transaction, and crashes. B is promoted, commits it, and crashes before the record can name it.
//  2. A is promoted again, with B's timeline and fork, and is named.
//  3. B starts as a standby. By its history it is A's replica.
func (l *Ledger) mayHaveCommitted(i int) bool {
	m := &l.members[i]
	if m.Primary || m.Sent == 0 || l.Continuity.Verified(i) || l.shard.Members[i].Out || l.Durability.Quorum() {
		return false
	}
	primary := l.Leadership.Primary()
	onlyFollowed := l.Leadership.history.Descends(m.History) && m.Replayed <= l.Leadership.history.Shared(m.History)
	return primary >= 0 && l.members[primary].Promotion.Inherits && !onlyFollowed
}

const inheritedProblem = "it is not seen to follow the primary, and may have committed a transaction that is still prepared there; " +
	"finish those in the primary's pg_prepared_xacts, or make this member its replica, or mark it out" + MayHoldWrites

// secondPrimary names a member that shows a second primary, if there is one.
func (l *Ledger) secondPrimary() string {
	for i, member := range l.shard.Members {
		var problem string
		switch {
		case l.Leadership.Usurps(i):
			problem = UsurperProblem
		case l.Leadership.Discarded(i):
			problem = DiscardedProblem
		case l.Continuity.Reverted(i):
			problem = RevertedProblem
		case l.Rival(i):
			problem = l.Leadership.RivalProblem(i)
		case l.Leadership.Apart(i):
			problem = ApartProblem
		case !member.Out && l.Leadership.Unadmitted(i) && !l.Leadership.Sealed():
			problem = UnadmittedProblem + ", unless it commits a prepared one or lacks part of the set-up"
		case l.mayHaveCommitted(i):
			problem = inheritedProblem
		default:
			continue
		}
		return fmt.Sprintf("member %s: %s", member.Name, problem)
	}
	return ""
}

// dispute says why the history's primary may not be the only one, if that is so.
func (l *Ledger) dispute() string {
	if problem := cmp.Or(l.secondPrimary(), l.Leadership.recordProblem()); problem != "" {
		return problem
	}
	if l.Continuity.awaitsFollower() {
		return "the primary was restarted and promoted again, and no replica has followed it yet"
	}
	return ""
}

// apart reports whether a member that is not the named one is a primary that takes writes, or follows one past the fork.
func apart(s *origin.Sample, record protocol.Record) bool {
	if s.Primary {
		return !s.Interlock.Closed
	}
	return s.Receiver != 0 && s.Replayed > record.History.Shared(s.History) && !record.Allows(s.History)
}

// noteWritesApart takes a member's next answer, and remembers whether it has gained writes that the named primary lacks.
func (l *Leadership) noteWritesApart(i int, next *origin.Sample) {
	r, m := &l.record, &l.members[i]
	if r.History.System == 0 || r.Ordered || i == l.named() || !apart(next, r.Record) {
		m.writesApart = false
		return
	}
	sameRun := m.Sent >= r.namedAt && m.Started == next.Started && m.Primary == next.Primary && m.History.Equal(next.History)
	// An idle primary logs too, so a replica's gain counts only while its primary cannot show for itself whether it commits.
	heard := func(j int) bool { return l.members[j].leads(next.History) && l.members[j].silentSince == 0 }
	gained := next.Held > m.Held && !m.Backlog && l.count(heard) == 0
	if next.Primary {
		ended := next.Snapshot.Next != m.Snapshot.Next && !unwritten(next, r.History)
		gained = (ended || m.UnwrittenSince != 0 && next.Written) && l.mayAcknowledge(*next)
	}
	m.writesApart = m.writesApart || sameRun && apart(&m.Sample, r.Record) && gained
}

// Unanimous returns an instant since which every member in service has answered with no history
// that rivals the ledger's, or has been excused. It is zero if there is none.
func (l *Ledger) Unanimous() clock.Instant {
	for i := range l.members {
		if m := &l.members[i]; l.Leadership.heeded(i) && m.History.Timeline >= l.Leadership.history.Timeline && !m.History.Equal(l.Leadership.history) {
			return 0
		}
	}
	if l.dispute() != "" {
		return 0
	}
	at := min(l.Continuity.incarnation.Seen, l.Leadership.heardAllAt())
	if m := &l.members[0]; len(l.members) == 1 && !flaw.On(flaw.Dial) {
		// No other member would show that its address has moved to a promoted standby.
		at = min(at, m.dialed)
		if m.reached != l.Continuity.incarnation.Booted {
			return 0
		}
	}
	return at
}
