package proof

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// continuity decides whether a primary that has restarted or been promoted has kept the log, and which replicas have that log.
type continuity struct {
	leadership
	incarnation protocol.Incarnation
	restart     restart
	succession  succession
	// lastHeld is how far the last primary of an earlier history was seen to have flushed.
	lastHeld wal.LSN
	// leader is the member that last answered as the history's primary, unless primarySince is zero.
	leader int
	// primarySince is when the log was last found to have a new primary, or zero if the history's has not answered.
	primarySince clock.Instant
	// watchedSince is the same for the history before, until this one's primary has answered.
	watchedSince clock.Instant
	// movedAt is when this run of the primary was last seen to have moved, or zero.
	movedAt clock.Instant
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

// learnIncarnation takes the answer of a primary, and reports whether it shows that log was lost.
func (c *continuity) learnIncarnation(i int) (lost bool) {
	primary := &c.members[i]
	incarnation := protocol.Incarnation{Member: c.servers[i], Booted: primary.Booted,
		Resumed: primary.Resumed, Recovered: primary.Recovered, Held: primary.Held, Segment: primary.Segment, Seen: primary.Sent}
	if primary.Ownership != nil {
		incarnation.Heritage = primary.Ownership.Heritage
	}
	if incarnation.Booted != c.incarnation.Booted {
		c.restart = restart{c.incarnation.Booted, c.incarnation.Seen, primary.Received, c.bequeath(), rollbacks{}}
	}
	incarnation.Rollbacks, incarnation.Connection = c.countRollbacks(primary), primary.Connection
	same := incarnation.Booted == c.incarnation.Booted
	if !same && c.incarnation.Booted != 0 && primary.rose {
		// Another member has been this timeline's primary, and this one never followed it. Both were promoted, and share nothing of it.
		incarnation.Resumed = c.history.Began()
	}
	if lost = incarnation.Undoes(c.incarnation); same {
		incarnation.Unquorate = c.incarnation.Unquorate
		lost = incarnation.Rollbacks > c.incarnation.Rollbacks
		incarnation.Lost, incarnation.Resumed = c.incarnation.Lost, min(incarnation.Resumed, c.incarnation.Resumed)
	}
	kept := func(s *stray) bool { return primary.Explains(s.replayed) }
	if lost && !same {
		// What it has written since is not what the replicas had then. Without a loss, a replica past
		// Resumed may simply have followed the new incarnation before the old one's last answer arrived.
		kept = func(s *stray) bool { return s.held <= incarnation.Resumed }
	}
	if c.primarySince == 0 || !same {
		c.movedAt = 0
	} else if incarnation.Held != c.incarnation.Held {
		c.movedAt = primary.Received
	}
	var doubted bool
	if c.primarySince == 0 {
		doubted, lost = c.learnFirstPrimary(i), false
	} else if lost || !same {
		// Resumed is a mere bound if it is the very end of the log.
		if c.primarySince = primary.Received; lost || primary.Resumed >= primary.Held ||
			!joins(incarnation.Start(c.history), max(c.incarnation.Held, c.restart.bequest)) {
			c.doubtAll(0)
		} else {
			c.doubtAll(primary.Resumed + checkpointBytes)
		}
	}
	for j := range c.members {
		m := &c.members[j]
		if m.Primary {
			m.stray, m.supply = stray{}, supply{}
			continue
		}
		c.confirmSupply(j, primary)
		c.learnSender(j, primary)
		s := &m.stray
		if ahead := c.verify(m, primary); ahead || m.History.Equal(c.history) && !kept(s) {
			if s.at, s.regained = m.Held, false; !s.astray {
				if lost, s.from = true, 0; !same {
					s.from = c.incarnation.Booted
				}
			}
			// If the old incarnation's last answer was late, the position may be from after the replica's own restore.
			s.astray, s.restarted, m.descent = true, s.restarted && m.firstHeard > c.incarnation.Seen, descent{}
		} else if s.astray && !same && s.held <= s.at {
			// It took no record of the run that lacked its log. One that did may have both logs, and needs rebuilding.
			s.regained, m.descent = true, descent{}
		} else if (s.restarted || s.regained || s.from != 0 && s.from == incarnation.Booted) && c.Verified(j) {
			s.astray = false
		}
		if s.replayed, s.held = m.Replayed, m.Held; s.astray {
			incarnation.Astray = append(incarnation.Astray, c.servers[j])
		}
	}
	if lost || doubted {
		c.succession = succession{}
	} else {
		doubted = c.judgeSuccession(primary)
	}
	incarnation.Doubted = !lost && (doubted || same && c.incarnation.Doubted)
	incarnation.Lost = incarnation.Lost || lost || doubted
	c.incarnation, c.leader = incarnation, i
	return lost || doubted
}

// learnFirstPrimary takes the first answer of a history's primary. It reports whether that may have been
// promoted from another log than the last primary's, in which case the two differ before the fork.
func (c *continuity) learnFirstPrimary(i int) (lost bool) {
	primary := &c.members[i]
	follows := primary.descent.standing == verified && primary.supply.sourced() >= c.history.Began() ||
		primary.descent.former && c.history.Began() <= c.bequeath()
	lost = primary.stray.astray || c.awaitsHeir()
	if !lost && !follows && c.watchedSince != 0 && c.historyAt.Sub(c.watchedSince) > verifyTime {
		if lost = true; i == c.leader {
			c.succession, lost = succession{primary.Received, max(c.lastHeld, c.restart.bequest)}, false
		}
	}
	c.primarySince, c.watchedSince = primary.Received, 0
	if lost {
		c.forgetStrays()
	}
	for i := range c.members {
		m := &c.members[i]
		if m.stray.replayed, m.stray.held = 0, 0; !follows || m.descent.standing != verified {
			m.descent = descent{}
		}
	}
	return lost
}
