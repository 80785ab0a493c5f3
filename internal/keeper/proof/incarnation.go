package proof

import (
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Continuity decides whether a primary that has restarted or been promoted has kept the log, and which replicas have that log.
type Continuity struct {
	*roster
	leadership *Leadership

	incarnation protocol.Incarnation
	restart     restart
	shown       Shown
	repromotion repromotion
	// lastHeld is how far the last primary of an earlier history was seen to have flushed.
	lastHeld wal.LSN
	owned    wal.LSN
	// leader is the member that last answered as the history's primary, unless primarySince is zero.
	leader int
	// primarySince is when the log was last found to have a new primary, or zero if the history's has not answered.
	primarySince clock.Instant
	// watchedSince is the same for the history before, until this one's primary has answered.
	watchedSince clock.Instant
	// movedAt is when this run of the primary was last seen to have moved, or zero.
	movedAt clock.Instant
}

// Incarnation is the latest incarnation of the history's primary. One that awaits a follower counts as not heard from.
func (l *Ledger) Incarnation() protocol.Incarnation {
	if l.Continuity.awaitsFollower() {
		return protocol.Incarnation{}
	}
	incarnation, r := l.Continuity.incarnation, l.Continuity.restart
	for i := range l.members {
		if incarnation.Booted != 0 && l.Continuity.Verified(i) {
			incarnation.Supplied = max(incarnation.Supplied, min(l.Continuity.holds(i), l.members[i].supply.sourced()))
		}
		if incarnation.Booted != 0 && l.leadsBeside(i) {
			incarnation.Twin = max(incarnation.Twin, l.members[i].Held)
		}
		if m := &l.members[i]; incarnation.Booted != 0 && l.Leadership.IsReplica(i) && m.firstHeard <= r.lastSeen && m.Sent >= r.noticed {
			// Nodes may have rows from any replica, so a witness needs as much of the old log as the furthest had.
			incarnation.Continues = r.before
			if l.Continuity.Verified(i) && m.inherited >= r.replicated {
				incarnation.Witnessed, incarnation.Inherited = max(incarnation.Witnessed, m.Held), m.inherited
			}
		}
	}
	return incarnation
}

// Shown is a part of the incarnation's last answer, which its member may since have replaced with another run's.
type Shown struct {
	Seen                clock.Instant
	Snapshot            origin.Snapshot
	FlushedAfter, After wal.LSN
	Tickets             *origin.Tickets
}

// Shown is zero until a primary has answered.
func (c *Continuity) Shown() *Shown { return &c.shown }

// Leader is the member that last answered as the incarnation.
func (c *Continuity) Leader() int { return c.leader }

// leadsBeside reports whether a member leads the history beside the incarnation, and so may have been promoted at the same position.
func (l *Ledger) leadsBeside(i int) bool {
	m := &l.members[i]
	another := m.Booted != l.Continuity.incarnation.Booted && m.leads(l.Leadership.history) && l.Leadership.history.Began() != 0
	return another && (l.Leadership.doubles(i) || l.Rival(i))
}

// restart is how the present incarnation followed another.
type restart struct {
	// The one that booted at before still answered at lastSeen, and its successor was first heard from at noticed.
	before            origin.ServerTime
	lastSeen, noticed clock.Instant
	// replicated is the most that a replica had of its log.
	replicated wal.LSN
	// toldRollbacks is the highest count of the new incarnation's rollbacks that a node has had.
	toldRollbacks protocol.Count
}

// learnIncarnation takes the answer of a primary, and reports whether it shows that log was lost.
func (c *Continuity) learnIncarnation(i int) (lost bool) {
	primary := &c.members[i]
	incarnation := protocol.Incarnation{Member: c.servers[i], Booted: primary.Booted,
		Resumed: primary.Resumed, Recovered: primary.Recovered, Held: primary.Held, Segment: primary.Segment, Seen: primary.Sent}
	incarnation.Notes, incarnation.FirstXID, incarnation.NextXID = primary.Notes, primary.FirstXID, primary.Snapshot.Next
	if primary.Ownership != nil {
		incarnation.Heritage = primary.Ownership.Heritage
	}
	if incarnation.Booted != c.incarnation.Booted {
		c.restart = restart{before: c.incarnation.Booted, lastSeen: c.incarnation.Seen, noticed: primary.Received, replicated: c.noteInherited()}
	}
	incarnation.Rollbacks, incarnation.Connection = c.countRollbacks(primary), primary.Connection
	same := incarnation.Booted == c.incarnation.Booted
	if !same && c.incarnation.Booted != 0 && primary.rose {
		// Another member has been this timeline's primary, and this one never followed it. Both were promoted, and share nothing of it.
		incarnation.Resumed = c.leadership.history.Began()
	}
	lost = incarnation.Undoes(c.incarnation)
	if same {
		incarnation.Unquorate = c.incarnation.Unquorate
		lost = incarnation.Rollbacks > c.incarnation.Rollbacks
		incarnation.Lost, incarnation.Resumed = c.incarnation.Lost, min(incarnation.Resumed, c.incarnation.Resumed)
	}
	restored := lost && !same
	if c.primarySince == 0 || !same {
		c.movedAt = 0
	} else if incarnation.Held != c.incarnation.Held {
		c.movedAt = primary.Received
	}
	var doubted bool
	if c.primarySince == 0 {
		doubted, lost = c.learnFirstPrimary(i), false
	} else if lost || !same {
		c.primarySince = primary.Received
		// Resumed is a mere bound if it is the very end of the log.
		seamless := primary.Resumed < primary.Held && joins(incarnation.Start(c.leadership.history), max(c.incarnation.Held, c.restart.replicated))
		if lost || !seamless {
			c.doubtAll(0)
		} else {
			c.doubtAll(primary.Resumed + checkpointBytes)
		}
	}
	if c.checkReplicas(primary, &incarnation, restored) {
		lost = true
	}
	if lost || doubted {
		c.repromotion = repromotion{}
	} else {
		doubted = c.judgeRepromotion(primary)
	}
	incarnation.Doubted = !lost && (doubted || same && c.incarnation.Doubted)
	incarnation.Lost = incarnation.Lost || lost || doubted
	c.incarnation, c.leader = incarnation, i
	c.shown = Shown{Seen: primary.Sent, Snapshot: primary.Snapshot, FlushedAfter: primary.FlushedAfter, After: primary.After, Tickets: primary.Tickets}
	return lost || doubted
}

// learnFirstPrimary takes the first answer of a history's primary. It reports whether that may have been
// promoted from another log than the last primary's, in which case the two differ before the fork.
func (c *Continuity) learnFirstPrimary(i int) (lost bool) {
	primary := &c.members[i]
	follows := primary.descent.standing == verified && primary.supply.sourced() >= c.leadership.history.Began() ||
		primary.descent.former && c.leadership.history.Began() <= c.noteInherited()
	lost = primary.divergence.astray || c.awaitsFollower()
	if !lost && !follows && c.watchedSince != 0 && c.leadership.historyAt.Sub(c.watchedSince) > verifyTime {
		lost = true
		if i == c.leader {
			c.repromotion, lost = repromotion{primary.Received, max(c.lastHeld, c.restart.replicated)}, false
		}
	}
	c.primarySince, c.watchedSince = primary.Received, 0
	if lost {
		c.forgetReplicas()
	}
	for i := range c.members {
		m := &c.members[i]
		m.divergence.replayed, m.divergence.held = 0, 0
		if !follows || m.descent.standing != verified {
			m.descent = descent{}
		}
	}
	return lost
}
