package proof

import (
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// stray tracks whether a replica has replayed log that its primary has since lost, as after the primary was
// restored from a snapshot. Such a replica is astray: it answers without error, and its positions would pass for current.
type stray struct {
	// replayed is the replica's position as of the primary's last answer, and so before the
	// primary's next probe was sent.
	replayed wal.LSN
	astray   bool
	// restarted says that it may have been rebuilt since it went astray.
	restarted bool
}

// Incarnation is the latest incarnation of the history's primary.
func (l *Ledger) Incarnation() protocol.Incarnation {
	incarnation, r := l.incarnation, l.restart
	for i := range l.members {
		if m := &l.members[i]; incarnation.Booted != 0 && l.IsReplica(i) && m.firstHeard <= r.lastSeen && m.Sent >= r.noticed {
			incarnation.Continues, incarnation.Witnessed = r.before, max(incarnation.Witnessed, m.Held)
		}
	}
	return incarnation
}

// SeenWithPrimary reports whether the history's primary has answered since a member started. Until
// then the two may have been restored together, and nothing would tell their log from the one before.
func (l *Ledger) SeenWithPrimary(i int) bool { return l.members[i].seenWithPrimary }

// restart is how the present incarnation followed another.
type restart struct {
	// The one that booted at before still answered at lastSeen, and its successor was first heard from at noticed.
	before            origin.ServerTime
	lastSeen, noticed clock.Instant
}

// Astray reports whether a replica holds log that the primary has lost.
func (l *Ledger) Astray(i int) bool { return l.members[i].stray.astray }

// learnIncarnation takes the answer of a primary, and reports whether it shows that log was lost.
func (l *Ledger) learnIncarnation(i int) (lost bool) {
	primary := &l.members[i]
	incarnation := protocol.Incarnation{Member: l.shard.Members[i].Name, Booted: primary.Booted,
		Resumed: primary.Resumed, Held: primary.Held, Seen: primary.Sent}
	if incarnation.Booted != l.incarnation.Booted {
		l.restart = restart{l.incarnation.Booted, l.incarnation.Seen, primary.Received}
	}
	lost, kept := incarnation.Undoes(l.incarnation), primary.Explains
	if incarnation.Booted == l.incarnation.Booted {
		// Within an incarnation the log shrinks only if the machine was rolled back, memory and all.
		lost = incarnation.Held < l.incarnation.Held
		incarnation.Lost, incarnation.Resumed = l.incarnation.Lost, min(incarnation.Resumed, l.incarnation.Resumed)
	} else if lost {
		// What it has written since is not what the replicas had then. Without a loss, a replica past
		// Resumed may simply have followed the new incarnation before the old one's last answer arrived.
		kept = func(replayed wal.LSN) bool { return replayed <= incarnation.Resumed }
	}
	for j := range l.members {
		m := &l.members[j]
		if m.Primary || l.shard.Members[j].Out || !m.History.Equal(l.history) {
			m.stray = stray{}
			continue
		}
		if s := &m.stray; !kept(s.replayed) {
			lost = lost || !s.astray
			// If the old incarnation's last answer was late, the position may be from after the replica's own restore.
			s.astray, s.restarted = true, s.restarted && m.suspectSince > l.incarnation.Seen
		} else if s.restarted && s.replayed != 0 {
			s.astray = false
		}
		if m.stray.replayed = m.Replayed; m.stray.astray {
			incarnation.Astray = append(incarnation.Astray, l.shard.Members[j].Name)
		}
	}
	incarnation.Lost = incarnation.Lost || lost
	l.incarnation = incarnation
	return lost
}

// abandonHistory goes back from a history that no member in service has any more, such as that of
// a replica that was promoted by mistake and then marked out. It reports whether it did.
func (l *Ledger) abandonHistory(now clock.Instant) bool {
	var primary *Member
	for i := range l.members {
		switch m := &l.members[i]; {
		case l.shard.Members[i].Out:
		case m.Sent <= l.historyAt || m.History.Equal(l.history):
			return false
		case m.Primary && m.History.System == l.history.System && (primary == nil || m.History.Timeline > primary.History.Timeline):
			primary = m
		}
	}
	if primary != nil {
		l.setHistory(now, primary.History)
	}
	return primary != nil
}

// Reached records which primary a new connection to a member has led to.
func (l *Ledger) Reached(i int, dialed clock.Instant, primary origin.ServerTime) {
	m := &l.members[i]
	if dialed > m.dialed {
		m.dialed, m.reached = dialed, primary
	}
	if primary == 0 || primary == m.Booted {
		m.addressAt = max(m.addressAt, dialed)
	}
}

// Unreached records that a new connection to a member has failed, which is taken for no news.
func (l *Ledger) Unreached(i int, now clock.Instant) { l.members[i].addressAt = now }

// Unanimous returns an instant since which every member in service has answered with no history
// that rivals the ledger's, or has been excused. It is zero if there is none.
func (l *Ledger) Unanimous() clock.Instant {
	for i := range l.members {
		if m := &l.members[i]; !l.shard.Members[i].Out && m.History.Timeline >= l.history.Timeline && !m.History.Equal(l.history) {
			return 0
		}
	}
	at := min(l.incarnation.Seen, l.heardAllAt())
	if m := &l.members[0]; len(l.members) == 1 && !flaw.On(flaw.Dial) {
		// No other member would show that its address has moved to a promoted standby.
		if at = min(at, m.dialed); m.reached != l.incarnation.Booted {
			return 0
		}
	}
	return at
}

// heardAllAt returns an instant since which every member in service has answered or been excused.
// It is zero if that was before the last mark.
func (l *Ledger) heardAllAt() clock.Instant {
	at := clock.Never
	for i, member := range l.shard.Members {
		if !member.Out {
			at = min(at, l.unpromotedAt(i))
		}
	}
	if at < l.markedAt {
		return 0
	}
	return at
}
