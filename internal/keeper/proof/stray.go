package proof

import (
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

// Astray reports whether a replica holds log that the primary has lost.
func (c *continuity) Astray(i int) bool { return c.members[i].stray.astray }

// checkReplicas holds each replica against an answer of the primary, and lists those that are astray in its next incarnation.
// restored says that the primary has started anew with less log. It reports whether a replica has just gone astray.
func (c *continuity) checkReplicas(primary *Member, next *protocol.Incarnation, restored bool) (lost bool) {
	kept := func(s *stray) bool { return primary.Explains(s.replayed) }
	if restored {
		// What it has written since is not what the replicas had then. Without a loss, a replica past
		// Resumed may simply have followed the new incarnation before the old one's last answer arrived.
		kept = func(s *stray) bool { return s.held <= next.Resumed }
	}
	for i := range c.members {
		m := &c.members[i]
		if m.Primary {
			m.stray, m.supply = stray{}, supply{}
			continue
		}
		c.confirmSupply(i, primary)
		c.learnSender(i, primary)
		s := &m.stray
		ahead := c.verify(m, primary)
		if ahead || m.History.Equal(c.history) && !kept(s) {
			lost = lost || !s.astray
			c.markAstray(m, next.Booted)
		} else {
			c.reviewStray(i, next.Booted)
		}
		s.replayed, s.held = m.Replayed, m.Held
		if s.astray {
			next.Astray = append(next.Astray, c.servers[i])
		}
	}
	return lost
}

// markAstray is for a replica with log that the primary's run, which booted then, lacks.
func (c *continuity) markAstray(m *Member, booted origin.ServerTime) {
	s := &m.stray
	if !s.astray {
		s.from = 0
		if booted != c.incarnation.Booted {
			s.from = c.incarnation.Booted
		}
	}
	s.astray, s.at, s.regained = true, m.Held, false
	// If the old incarnation's last answer was late, the position may be from after the replica's own restore.
	s.restarted = s.restarted && m.firstHeard > c.incarnation.Seen
	m.descent = descent{}
}

// reviewStray is for any other replica. One that was astray counts again once its log or the primary's has changed, and it is verified.
func (c *continuity) reviewStray(i int, booted origin.ServerTime) {
	m := &c.members[i]
	s := &m.stray
	newRun := booted != c.incarnation.Booted
	itsRunIsBack := s.from != 0 && s.from == booted
	switch {
	case s.astray && newRun && s.held <= s.at:
		// It took no record of the run that lacked its log. One that did may have both logs, and needs rebuilding.
		s.regained, m.descent = true, descent{}
	case (s.restarted || s.regained || itsRunIsBack) && c.Verified(i):
		s.astray = false
	}
}

// forgetStrays is for a new log, against which every replica must be verified anew.
func (c *continuity) forgetStrays() {
	for i := range c.members {
		c.members[i].stray, c.members[i].descent = stray{}, descent{}
	}
}

// Beware takes a node's word that a replica was astray, which may be from before this keeper started.
func (c *continuity) Beware(i int) {
	if m := &c.members[i]; !m.stray.astray && !m.Primary && !c.Verified(i) {
		m.stray.astray, m.stray.restarted = true, true
	}
}
