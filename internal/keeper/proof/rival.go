package proof

import (
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// The number of a timeline does not say which primary's writes will survive: a failover may be undone, and a replica
// that has missed some promotions takes a low number. So there is no proof while a second member may be acknowledging commits.

// noteCommits takes a member's next answer, and remembers whether it has committed as the primary of another history.
func (l *Ledger) noteCommits(m *Member, next *origin.Sample) {
	same := m.Primary && next.Primary && m.History.Equal(next.History)
	moved := m.Snapshot.Next != next.Snapshot.Next || !slices.Equal(m.Snapshot.Running, next.Snapshot.Running)
	m.commitsApart = same && !m.History.Equal(l.history) && (m.commitsApart || moved && m.Sent > l.historyAt)
	if moved || !same || m.Started != next.Started {
		m.committed = max(next.Held, next.After, origin.PrimaryUpper(next.Inserted))
	}
	if !m.Primary && next.Primary {
		m.promotedAt = l.now
	}
}

// Rival reports whether a member in service may be acknowledging writes that proofs would not cover.
func (l *Ledger) Rival(i int) bool {
	m := &l.members[i]
	switch {
	case !m.Primary || l.shard.Members[i].Out || l.history.System == 0 || flaw.On(flaw.Rival):
		return false
	case m.History.Equal(l.history):
		return l.count(func(j int) bool {
			other := &l.members[j]
			return other.Primary && other.History.Equal(l.history) && other.Started != m.Started &&
				other.Sent > m.promotedAt && m.Sent > other.promotedAt
		}) > 0
	case l.Quorum(), l.excused(i):
		return m.Sent > l.historyAt && l.acknowledgesUnseen(m)
	}
	// Here every proof waits for its answer, so it does no harm until it shows a commit past the fork.
	return m.committed > l.history.Shared(m.History) && (m.CanAcknowledge() || m.commitsApart)
}

// acknowledgesUnseen reports whether a primary needs no member in service for a commit. Such a one would show it by its history.
func (l *Ledger) acknowledgesUnseen(m *Member) bool {
	return m.CanAcknowledge() && (!m.WaitsForStandbys() || slices.ContainsFunc(m.SyncStandbys, l.stranger))
}

// Reverted reports whether the history's last primary now leads another history. It was not deposed, but restored or replaced,
// and the replicas may have just the log that the operator meant to discard.
func (l *Ledger) Reverted(i int) bool {
	m := &l.members[i]
	return l.primarySince != 0 && l.leader == i && !l.shard.Members[i].Out && m.Primary && !m.History.Equal(l.history)
}

// MayHoldWrites ends each remedy that could lead to the loss of a member's log.
const MayHoldWrites = "; before you rewind or rebuild a server, save the acknowledged writes that only it may have"

// RevertedProblem explains Reverted to the operator.
const RevertedProblem = "it was the primary, and has come back with another history, as after a restore or pg_upgrade; " +
	"to keep that, mark the replicas out or rebuild them, and otherwise stop it and then promote one" + MayHoldWrites

// RivalProblem explains Rival to the operator.
func (l *Ledger) RivalProblem(i int) string { return rivalProblem(l.members[i].History, l.history) }

func rivalProblem(history, against wal.History) string {
	if history.System != against.System {
		return "it is the primary of another database system than the other members, as after pg_upgrade or a restore from a dump; " +
			"if the application writes to it, mark the others out until they are its replicas, and otherwise mark it out" + MayHoldWrites
	}
	return fmt.Sprintf("it is a second primary, on timeline %d, and can acknowledge writes; "+
		"stop the wrong one and run freshet member out for it, or make it a replica"+MayHoldWrites, history.Timeline)
}

// dispute says why the history's primary may not be the only one, if that is so.
func (l *Ledger) dispute() string {
	for i, member := range l.shard.Members {
		switch {
		case l.Usurps(i):
			return fmt.Sprintf("member %s: %s", member.Name, l.UsurperProblem(i))
		case l.Reverted(i):
			return fmt.Sprintf("member %s: %s", member.Name, RevertedProblem)
		case l.Rival(i):
			return fmt.Sprintf("member %s: %s", member.Name, l.RivalProblem(i))
		}
	}
	if problem := l.hearsayProblem(); problem != "" {
		return problem
	}
	if l.awaitsHeir() {
		return "the primary was restarted and promoted again, and no replica has followed it yet"
	}
	return l.censusProblem()
}
