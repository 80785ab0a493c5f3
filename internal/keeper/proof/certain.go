package proof

import (
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
)

// Secure goes by the list that the primary showed last, which may have changed since:
//
//  1. The list names replica A, and is changed to B. A commit reaches only A.
//  2. A read sees it. The primary dies, B is promoted, and the next read goes back.
//
// Had the list stayed, that commit would be acknowledged, and the replicas would answer just the same. So it is served,
// and a session is told if it goes. A strict read must never go back, and so sees only what is certain: log that every
// replica has, or that satisfied a list which the primary still showed afterwards.

// certainty is the evidence for Certain.
type certainty struct {
	through wal.LSN
	// pending says how far this list was satisfied, and by when. It awaits the primary's next answer.
	pending []sighting
	awaited []int
	needs   int
}

// maxPending is reached only while the primary takes writes and does not answer.
const maxPending = 32

// learnCertain takes how far the list is satisfied, once a member has answered.
func (d *Durability) learnCertain(member int, satisfied wal.LSN) {
	c, p := &d.certainty, &d.policy
	if c.needs != p.needs || !slices.Equal(c.awaited, p.awaited) {
		c.pending, c.awaited, c.needs = nil, p.awaited, p.needs
	}
	c.through = max(c.through, min(d.everywhere(), satisfied))
	for _, s := range c.pending {
		if d.leadership.IsPrimary(member) && s.at <= d.members[member].Sent {
			c.through = max(c.through, s.lsn)
		}
	}
	c.pending = slices.DeleteFunc(c.pending, func(s sighting) bool { return s.lsn <= c.through })
	if n := len(c.pending); satisfied > c.through && (n == 0 || satisfied > c.pending[n-1].lsn) {
		c.pending = append(c.pending[:min(n, maxPending-1)], sighting{satisfied, d.now})
	}
}

// everywhere returns how much of the log every replica in service holds.
func (d *Durability) everywhere() wal.LSN {
	lsn := wal.Never
	for i := range d.members {
		if !d.shard.Members[i].Out && (i != d.continuity.leader || d.leadership.IsReplica(i)) {
			lsn = min(lsn, d.continuity.holds(i))
		}
	}
	return lsn
}

// Certain returns how far strict reads may see the log under acks: quorum. Where the list is empty, they
// may see all that the primary has.
func (d *Durability) Certain() wal.LSN {
	if !d.Secures() {
		return d.continuity.incarnation.Held
	}
	return d.certainty.through
}

// UncertainSince returns an instant after which a probe of the primary must leave to make a position certain, or zero if none would.
func (d *Durability) UncertainSince(lsn wal.LSN) clock.Instant {
	for _, s := range d.certainty.pending {
		if s.lsn >= lsn {
			return s.at
		}
	}
	return 0
}
