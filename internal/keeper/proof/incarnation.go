package proof

import (
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// stray tracks whether a replica has log that its primary has since lost, as after the primary was
// restored from a snapshot. Such a replica is astray: it answers without error, and its positions would pass for current.
type stray struct {
	// replayed and held are the replica's positions as of the primary's last answer, and so before the
	// primary's next probe was sent.
	replayed, held wal.LSN
	astray         bool
	// restarted says that it may have been rebuilt since it went astray.
	restarted bool
	// It went astray when another run replaced the one that booted at from, which may yet return. It held at when it was last found ahead.
	from origin.ServerTime
	at   wal.LSN
	// regained says that the primary may have got back the log that it had lost.
	regained bool
}

// Incarnation is the latest incarnation of the history's primary. One that awaits an heir counts as not heard from.
func (l *Ledger) Incarnation() protocol.Incarnation {
	if l.awaitsHeir() {
		return protocol.Incarnation{}
	}
	incarnation, r := l.incarnation, l.restart
	for i := range l.members {
		if incarnation.Booted != 0 && l.Verified(i) {
			incarnation.Supplied = max(incarnation.Supplied, min(l.holds(i), l.members[i].supply.sourced()))
		}
		if incarnation.Booted != 0 && l.leadsBeside(i) {
			incarnation.Twin = max(incarnation.Twin, l.members[i].Held)
		}
		if m := &l.members[i]; incarnation.Booted != 0 && l.IsReplica(i) && m.firstHeard <= r.lastSeen && m.Sent >= r.noticed {
			// Nodes may have rows from any replica, so a witness needs as much of the old log as the furthest had.
			if incarnation.Continues = r.before; l.Verified(i) && m.inherited >= r.bequest {
				incarnation.Witnessed, incarnation.Inherited = max(incarnation.Witnessed, m.Held), m.inherited
			}
		}
	}
	return incarnation
}

// leadsBeside reports whether a member leads the history beside the incarnation, and so may have been promoted at the same position.
func (l *Ledger) leadsBeside(i int) bool {
	m := &l.members[i]
	another := m.Booted != l.incarnation.Booted && m.leads(l.history) && l.history.Began() != 0
	return another && (l.doubles(i) || l.Rival(i))
}

// restart is how the present incarnation followed another.
type restart struct {
	// The one that booted at before still answered at lastSeen, and its successor was first heard from at noticed.
	before            origin.ServerTime
	lastSeen, noticed clock.Instant
	// bequest is the most that a replica had of its log.
	bequest wal.LSN
	// since is what has been heard of rollbacks since.
	since rollbacks
}

// Astray reports whether a replica holds log that the primary has lost.
func (l *Ledger) Astray(i int) bool { return l.members[i].stray.astray }

// learnIncarnation takes the answer of a primary, and reports whether it shows that log was lost.
func (l *Ledger) learnIncarnation(i int) (lost bool) {
	primary := &l.members[i]
	incarnation := protocol.Incarnation{Member: l.servers[i], Booted: primary.Booted,
		Resumed: primary.Resumed, Recovered: primary.Recovered, Held: primary.Held, Segment: primary.Segment, Seen: primary.Sent}
	if primary.Ownership != nil {
		incarnation.Heritage = primary.Ownership.Heritage
	}
	if incarnation.Booted != l.incarnation.Booted {
		l.restart = restart{l.incarnation.Booted, l.incarnation.Seen, primary.Received, l.bequeath(), rollbacks{}}
	}
	incarnation.Rollbacks, incarnation.Connection = l.countRollbacks(primary), primary.Connection
	same := incarnation.Booted == l.incarnation.Booted
	if !same && l.incarnation.Booted != 0 && primary.rose {
		// Another member has been this timeline's primary, and this one never followed it. Both were promoted, and share nothing of it.
		incarnation.Resumed = l.history.Began()
	}
	if lost = incarnation.Undoes(l.incarnation); same {
		incarnation.Unquorate = l.incarnation.Unquorate
		lost = incarnation.Rollbacks > l.incarnation.Rollbacks
		incarnation.Lost, incarnation.Resumed = l.incarnation.Lost, min(incarnation.Resumed, l.incarnation.Resumed)
	}
	kept := func(s *stray) bool { return primary.Explains(s.replayed) }
	if lost && !same {
		// What it has written since is not what the replicas had then. Without a loss, a replica past
		// Resumed may simply have followed the new incarnation before the old one's last answer arrived.
		kept = func(s *stray) bool { return s.held <= incarnation.Resumed }
	}
	if l.primarySince == 0 || !same {
		l.movedAt = 0
	} else if incarnation.Held != l.incarnation.Held {
		l.movedAt = primary.Received
	}
	var doubted bool
	if l.primarySince == 0 {
		doubted, lost = l.learnFirstPrimary(i), false
	} else if lost || !same {
		// Resumed is a mere bound if it is the very end of the log.
		if l.primarySince = primary.Received; lost || primary.Resumed >= primary.Held ||
			!joins(incarnation.Start(l.history), max(l.incarnation.Held, l.restart.bequest)) {
			l.doubtAll(0)
		} else {
			l.doubtAll(primary.Resumed + checkpointBytes)
		}
	}
	for j := range l.members {
		m := &l.members[j]
		if m.Primary {
			m.stray, m.supply = stray{}, supply{}
			continue
		}
		l.confirmSupply(j, primary)
		l.learnSender(j, primary)
		s := &m.stray
		if ahead := l.verify(m, primary); ahead || m.History.Equal(l.history) && !kept(s) {
			if s.at, s.regained = m.Held, false; !s.astray {
				if lost, s.from = true, 0; !same {
					s.from = l.incarnation.Booted
				}
			}
			// If the old incarnation's last answer was late, the position may be from after the replica's own restore.
			s.astray, s.restarted, m.descent = true, s.restarted && m.firstHeard > l.incarnation.Seen, descent{}
		} else if s.astray && !same && s.held <= s.at {
			// It took no record of the run that lacked its log. One that did may have both logs, and needs rebuilding.
			s.regained, m.descent = true, descent{}
		} else if (s.restarted || s.regained || s.from != 0 && s.from == incarnation.Booted) && l.Verified(j) {
			s.astray = false
		}
		if s.replayed, s.held = m.Replayed, m.Held; s.astray {
			incarnation.Astray = append(incarnation.Astray, l.servers[j])
		}
	}
	if lost || doubted {
		l.succession = succession{}
	} else {
		doubted = l.judgeSuccession(primary)
	}
	incarnation.Doubted = !lost && (doubted || same && l.incarnation.Doubted)
	incarnation.Lost = incarnation.Lost || lost || doubted
	l.incarnation, l.leader = incarnation, i
	return lost || doubted
}

// learnQuorum notes whether a quorum was in force at the primary's answer. A mark that comes after its death changes nothing.
func (l *Ledger) learnQuorum() {
	if r := &l.incarnation; !l.Quorum() && !l.strangersAbsent() {
		r.Unquorate = wal.Never
	} else if r.Unquorate == wal.Never {
		r.Unquorate = r.Held
	}
}

// strangersAbsent reports whether a quorum lacks only that the primary names servers out of service, of which none is connected.
func (l *Ledger) strangersAbsent() bool {
	p, primary := &l.policy, &l.members[l.Primary()]
	acknowledges := func(s origin.Standby) bool {
		return l.stranger(s.Name) && (slices.Contains(p.names, s.Name) || slices.Contains(p.names, "*"))
	}
	return l.shard.Acks == config.AcksQuorum && !p.weak && !p.pending && !p.borrowed && len(p.names) > 0 && !slices.ContainsFunc(primary.Standbys, acknowledges)
}

// learnFirstPrimary takes the first answer of a history's primary. It reports whether that may have been
// promoted from another log than the last primary's, in which case the two differ before the fork.
func (l *Ledger) learnFirstPrimary(i int) (lost bool) {
	primary := &l.members[i]
	follows := primary.descent.standing == verified && primary.supply.sourced() >= l.history.Began() ||
		primary.descent.former && l.history.Began() <= l.bequeath()
	lost = primary.stray.astray || l.awaitsHeir()
	if !lost && !follows && l.watchedSince != 0 && l.historyAt.Sub(l.watchedSince) > verifyTime {
		if lost = true; i == l.leader {
			l.succession, lost = succession{primary.Received, max(l.lastHeld, l.restart.bequest)}, false
		}
	}
	l.primarySince, l.watchedSince = primary.Received, 0
	if lost {
		l.forgetStrays()
	}
	for i := range l.members {
		m := &l.members[i]
		if m.stray.replayed, m.stray.held = 0, 0; !follows || m.descent.standing != verified {
			m.descent = descent{}
		}
	}
	return lost
}

// forgetStrays is for a new log, against which every replica must be verified anew.
func (l *Ledger) forgetStrays() {
	for i := range l.members {
		l.members[i].stray, l.members[i].descent = stray{}, descent{}
	}
}

// Beware takes a node's word that a replica was astray, which may be from before this keeper started.
func (l *Ledger) Beware(i int) {
	if m := &l.members[i]; !m.stray.astray && !m.Primary && !l.Verified(i) {
		m.stray.astray, m.stray.restarted = true, true
	}
}

// abandonHistory goes back from a history that no member in service has any more, such as that of
// a replica that was promoted by mistake and then marked out. It reports whether it did.
func (l *Ledger) abandonHistory(now clock.Instant) bool {
	var primary *Member
	for i := range l.members {
		switch m := &l.members[i]; {
		case l.carriesOn(i):
			return false
		case !l.heeded(i):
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

// carriesOn reports whether a member that awaits its naming has been promoted from a history that was not named either.
// To go back to the record's meanwhile would tell the nodes of an undone failover, and sessions of a loss.
func (l *Ledger) carriesOn(i int) bool {
	m := &l.members[i]
	awaits := !l.shard.Members[i].Out && m.silentSince == 0 && l.Unadmitted(i)
	return awaits && m.History.Descends(l.history) && l.history.Descends(l.record.History)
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
		if m := &l.members[i]; l.heeded(i) && m.History.Timeline >= l.history.Timeline && !m.History.Equal(l.history) {
			return 0
		}
	}
	if l.dispute() != "" {
		return 0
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
			at = min(at, l.heardAt(i))
		}
	}
	if at < l.markedAt {
		return 0
	}
	return at
}
