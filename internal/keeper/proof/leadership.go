package proof

import (
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/wal"
)

// Leadership decides which history is the shard's, and which member leads it. It goes by the answers and the record.
// It takes positions at face value: whether two members have the same log under them is for Continuity.
type Leadership struct {
	*roster
	record  recorded
	turn    Turn
	history wal.History
	// historyAt is when the history was adopted.
	historyAt clock.Instant
	// announced is a member that the operator has named and that has not answered since, or -1. No other counts as the primary meanwhile.
	announced   int
	announcedAt clock.Instant
	// markedAt is when a member was last marked out. It may have been the primary until then, so what
	// the others said earlier is no longer all that there is to know.
	markedAt clock.Instant
}

// Reconfigure takes a new declaration for the same list of members.
func (l *Leadership) Reconfigure(now clock.Instant, shard config.Shard) {
	for i, member := range shard.Members {
		if member.Out && !l.shard.Members[i].Out {
			l.markOut(now, &l.members[i])
		}
		if member.Out && l.announced == i {
			l.announced = -1
		}
	}
	l.shard = shard
}

// History is the newest that any member has shown.
func (l *Leadership) History() wal.History { return l.history }

// Announced reports whether a member is said to be the primary, and has not answered since.
func (l *Leadership) Announced(i int) bool { return l.announced == i }

// OnHistory reports whether all that a member in service has replayed is part of the newest
// history, so that its positions compare as plain numbers.
func (l *Leadership) OnHistory(i int) bool {
	m := &l.members[i]
	if m.Sent == 0 || l.shard.Members[i].Out || m.History.System != l.history.System {
		return false
	}
	if m.Primary {
		return m.History.Equal(l.history) && (l.announced < 0 || l.announced == i) && l.eligible(i) || flaw.On(flaw.Zombie) && l.heeded(i)
	}
	return m.Replayed <= l.history.Shared(m.History) && !m.divergence.astray
}

// eligible reports whether the record lets a member that answers as a primary count as the history's.
func (l *Leadership) eligible(i int) bool {
	return !l.Unadmitted(i) && !l.doubles(i) && !l.record.Discards(l.members[i].History)
}

// IsPrimary reports whether the member is a primary of the newest history.
func (l *Leadership) IsPrimary(i int) bool { return l.members[i].Primary && l.OnHistory(i) }

// IsReplica reports whether the member is a replica on the newest history.
func (l *Leadership) IsReplica(i int) bool { return !l.members[i].Primary && l.OnHistory(i) }

// Primary returns the primary that answered last, or -1.
func (l *Leadership) Primary() int {
	primary := -1
	for i := range l.members {
		if l.IsPrimary(i) && l.heeded(i) && (primary < 0 || l.members[i].Sent > l.members[primary].Sent) {
			primary = i
		}
	}
	return primary
}

// heeded reports whether a member's last answer has a say in which history is the shard's. A deposed primary
// that died with commits past the fork would otherwise stop the shard for good.
func (l *Leadership) heeded(i int) bool {
	dismissed := l.members[i].silentSince != 0 && l.Covered(i) && !flaw.On(flaw.Dismiss)
	return !l.shard.Members[i].Out && !dismissed && !l.Unadmitted(i) && !l.record.Discards(l.members[i].History)
}
