package proof

import (
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// divergence tracks whether a replica has log that its primary has since lost, as after the primary was
// restored from a snapshot. Such a replica is astray: it answers without error, and its positions would pass for current.
type divergence struct {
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
func (c *Continuity) Astray(i int) bool { return c.members[i].divergence.astray }

// checkReplicas holds each replica against an answer of the primary, and lists those that are astray in its next incarnation.
// restored says that the primary has started anew with less log. It reports whether a replica has just gone astray.
func (c *Continuity) checkReplicas(primary *Member, next *protocol.Incarnation, restored bool) (lost bool) {
	kept := func(s *divergence) bool { return primary.Explains(s.replayed) }
	if restored {
		// What it has written since is not what the replicas had then. Without a loss, a replica past
		// Resumed may simply have followed the new incarnation before the old one's last answer arrived.
		kept = func(s *divergence) bool { return s.held <= next.Resumed }
	}
	for i := range c.members {
		m := &c.members[i]
		if m.Primary {
			m.divergence, m.supply = divergence{}, supply{}
			continue
		}
		c.confirmSupply(i, primary)
		s := &m.divergence
		ahead := c.verify(m, primary)
		if ahead || m.History.Equal(c.leadership.history) && !kept(s) {
			lost = lost || !s.astray
			c.markAstray(m, next.Booted)
		} else {
			c.reviewAstray(i, next.Booted)
		}
		s.replayed, s.held = m.Replayed, m.Held
		if s.astray {
			next.Astray = append(next.Astray, c.servers[i])
		}
	}
	return lost
}

// markAstray is for a replica with log that the primary's run, which booted then, lacks.
func (c *Continuity) markAstray(m *Member, booted origin.ServerTime) {
	s := &m.divergence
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

// reviewAstray is for any other replica. One that was astray counts again once its log or the primary's has changed, and it is verified.
func (c *Continuity) reviewAstray(i int, booted origin.ServerTime) {
	m := &c.members[i]
	s := &m.divergence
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

// forgetReplicas is for a new log, against which every replica must be verified anew.
func (c *Continuity) forgetReplicas() {
	for i := range c.members {
		c.members[i].divergence, c.members[i].descent = divergence{}, descent{}
	}
}

// Beware takes a node's word that a replica was astray, which may be from before this keeper started.
func (c *Continuity) Beware(i int) {
	if m := &c.members[i]; !m.divergence.astray && !m.Primary && !c.Verified(i) {
		m.divergence.astray, m.divergence.restarted = true, true
	}
}
