package proof

import (
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Member is the last that was heard from one server.
type Member struct {
	origin.Sample
	// Sent is when the probe left, and zero before the first answer.
	Sent     clock.Instant
	Received clock.Instant
	// firstHeard is when the server first answered since it started, and firstAsked when that probe left.
	firstAsked, firstHeard clock.Instant
	// firstPrimary says that it was a primary in that answer.
	firstPrimary bool
	// silentSince is when it was found silent, or zero if it has answered since.
	silentSince clock.Instant
	// outOfReach says that a probe has failed or been overdue since its last answer.
	outOfReach bool
	// writesApart says that it has gained writes on another history than the record's, since that was named.
	writesApart bool
	// promotedAt is when it first answered as the primary of its history. commitsApart says that it has committed since its history was left.
	promotedAt   clock.Instant
	commitsApart bool
	// committed is past every commit that it has shown as a primary.
	committed wal.LSN

	// rose says that it is a primary, and was a replica of an earlier timeline until it was last seen to take no writes.
	rose bool

	// A restart can lose what a replica had acknowledged. It counts again once it holds
	// target, a primary's position sampled after suspectSince.
	suspectSince clock.Instant
	target       wal.LSN
	caughtUp     bool

	// A connection that was made at dialed reached the primary that booted at reached.
	dialed  clock.Instant
	reached origin.ServerTime
	// addressAt is when a new connection last showed that the address leads to no other primary: it reached this server, or a standby.
	addressAt clock.Instant
	// confirmedAt is when one last led to this very primary.
	confirmedAt clock.Instant

	descent    descent
	supply     supply
	divergence divergence
	absence    absence
	tenure     tenure
	reading    reading
	// inherited is how much it was known to have of the log of the primary's run before this one.
	inherited wal.LSN

	link  link
	claim claim
}

func (m *Member) suspect(now clock.Instant) { m.suspectSince, m.target, m.caughtUp = now, 0, false }

// Tried reports whether the member has answered this keeper, or been found silent.
func (m *Member) Tried() bool { return m.Sent != 0 || m.silentSince != 0 }

func (m *Member) leads(history wal.History) bool { return m.Primary && m.History.Equal(history) }

// takesWrites reports whether the member last answered as a primary that needs no admission, or has one.
func (m *Member) takesWrites() bool { return m.Primary && !m.Interlock.Closed }

// promotedInThisRun reports whether the member has been promoted since it last started, and has never been admitted on that timeline.
// One that merely starts as a primary may have been deposed while it was down.
func (m *Member) promotedInThisRun() bool {
	neverAdmitted := m.Interlock.Closed && !m.Interlock.Lapsed
	startedBeforeFork := m.Resumed != 0 && m.Resumed <= m.History.Began()
	return neverAdmitted && startedBeforeFork
}

// reachedSince reports whether a connection that was made since an instant has led to the server that gave the member's last
// answer, and found it in its present role. An older one may be to a server that the address has left.
func (m *Member) reachedSince(at clock.Instant) bool {
	var expected origin.ServerTime
	if m.Primary {
		expected = m.Booted
	}
	byFirstAnswer := m.firstAsked >= at && m.firstPrimary == m.Primary
	return byFirstAnswer || (m.dialed >= at && m.reached == expected)
}

// transacted reports whether the member's next answer shows a transaction as ended that its last did not.
func (m *Member) transacted(next *origin.Sample) bool {
	return m.Snapshot.Next-origin.XID(len(m.Snapshot.Running)) != next.Snapshot.Next-origin.XID(len(next.Snapshot.Running)) ||
		slices.ContainsFunc(m.Snapshot.Running, next.Snapshot.Shows)
}

// relays reports whether a standby takes its log from the member.
func (m *Member) relays() bool {
	return slices.ContainsFunc(m.Standbys, func(s origin.Standby) bool { return !s.Backup })
}
