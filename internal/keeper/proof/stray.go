package proof

import (
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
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
