package proof

import "github.com/freshet/freshet/internal/model/wal"

// holds returns how much of the history a replica has on disk.
func (c *Continuity) holds(i int) wal.LSN {
	if !c.acknowledges(i) {
		return 0
	}
	return min(c.members[i].Held, c.leadership.history.Shared(c.members[i].History))
}

// Replayed returns how far some replica has replayed.
func (c *Continuity) Replayed() (lsn wal.LSN) {
	for i := range c.members {
		if c.leadership.IsReplica(i) && c.Verified(i) {
			lsn = max(lsn, c.members[i].Replayed)
		}
	}
	return lsn
}

// Replicated returns how far commits no longer depend on a replica's acknowledgement: as far as
// one has replayed, or as far as the primary has flushed if it waits for none.
func (c *Continuity) Replicated() (lsn wal.LSN) {
	for i := range c.members {
		if m := &c.members[i]; c.acknowledges(i) || c.leadership.IsPrimary(i) && len(m.SyncStandbys) == 0 {
			lsn = max(lsn, m.Replayed)
		}
	}
	return lsn
}

// Received is like Replicated, but counts what a replica has on disk and has yet to replay.
func (c *Continuity) Received() wal.LSN {
	lsn := c.Replicated()
	for i := range c.members {
		lsn = max(lsn, c.holds(i))
	}
	return lsn
}

// Durable returns a position that no promotion can lose and that every later proof covers.
func (d *Durability) Durable() wal.LSN {
	if d.Quorum() {
		return min(d.continuity.Replicated(), d.secure)
	}
	lsn := wal.Never
	for i := range d.members {
		if m := &d.members[i]; !d.shard.Members[i].Out {
			lsn = min(lsn, m.Replayed, d.leadership.history.Shared(m.History))
			if !d.continuity.Verified(i) {
				return 0
			}
		}
	}
	if lsn == wal.Never {
		return 0
	}
	// Commits that wait for a replica are not acknowledged. Once marks are withdrawn, a quorum's proof may leave them out.
	if len(d.members) > 1 {
		lsn = min(lsn, d.continuity.Replicated())
	}
	return lsn
}
