package cache

import (
	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/flaw"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/store"
	"github.com/freshet/freshet/internal/wal"
)

// view is what a read needs to know of a shard. It is immutable, and is published only after
// the changes up to applied are in the store.
type view struct {
	history wal.History
	// booted names the run of the history's primary.
	booted  origin.ServerTime
	lineage lineage
	// factsAt is when the node last learned that the shard's catalog or buckets had changed.
	factsAt clock.Instant
	// Entries from floor on are tracked, and reflect every commit up to applied.
	floor, applied wal.LSN
	// horizon is an instant before which every acknowledged write is at or below applied.
	horizon clock.Instant
	// settled was durable more than the staleness bound ago, so no token needs to name it.
	settled wal.LSN
	// solo says that the shard is one server, whose fills may be ahead of what it has flushed.
	solo bool
	// quorum says that the store is declared never to lose an acknowledged write.
	quorum bool
	// byPrimary says that positions have lately been checked on a primary, which flushes a catalog
	// change before it shows it. So a position may have been reached under the catalog before.
	byPrimary bool
	bypass    bool
	scouted   scouted
}

// evidence is what can be proved of one value.
type evidence struct {
	// The value reflects every commit up to through, and every write acknowledged before fresh.
	through wal.LSN
	fresh   clock.Instant
	// vouched is the part of fresh that the value owes to its own fill.
	vouched clock.Instant
	// version is a position that a session must not go back behind, once it has seen the value.
	version wal.Position
}

// keeps reports whether a fork has spared an entry.
func (v *view) keeps(meta *store.Meta) bool {
	return meta.Timeline == v.history.Timeline ||
		v.history.Contains(wal.Position{Timeline: meta.Timeline, LSN: meta.Upper}) || flaw.On(flaw.Fork)
}

func versionOf(meta *store.Meta) wal.Position {
	if flaw.On(flaw.UpperBound) {
		return wal.Position{Timeline: meta.Timeline, LSN: meta.Lower}
	}
	return wal.Position{Timeline: meta.Timeline, LSN: meta.Upper}
}

// ownEvidence is what a value brings with it.
func ownEvidence(meta *store.Meta) evidence {
	return evidence{meta.Lower, meta.Vouched, meta.Vouched, versionOf(meta)}
}

// evidence adds what the feed proves of a stored entry.
func (v *view) evidence(meta *store.Meta) evidence {
	through, fresh := meta.Lower, meta.Vouched
	if meta.Lower >= v.floor {
		through, fresh = max(through, v.applied), max(fresh, v.horizon)
	}
	return evidence{through, fresh, meta.Vouched, versionOf(meta)}
}

// Try implements Reader.
func (c *Cache) Try(read *Read, answer *Answer) bool {
	ref, found := c.store.PeekNext(read.Batch, read.Key)
	if !found {
		if c.sendElsewhere(keyspace.SlotOf(read.Key), answer) {
			return true
		}
		c.store.CountMiss(read.Key)
		return false
	}
	slot := ref.Slot()
	if c.sendElsewhere(slot, answer) {
		ref.Release()
		return true
	}
	ref.CountUse()
	s, absent := c.admit(ref, slot, read, answer)
	switch {
	case s == nil:
		ref.Release()
		return false
	case read.Borrows:
		answer.setRow(absent, ref.Row())
		answer.lender = ref
	default:
		answer.setRow(absent, append(answer.Row[:0], ref.Row()...))
		ref.Release()
	}
	read.Tally.add(s)
	return true
}

const elsewhere = "this node does not hold the key's slot"

// sendElsewhere answers a read if its slot is not held.
func (c *Cache) sendElsewhere(slot keyspace.Slot, answer *Answer) bool {
	if c.layout.Load().slots.set.Has(slot) {
		return false
	}
	answer.Status, answer.Reason = Elsewhere, elsewhere
	answer.Row, answer.Token, answer.FreshUntil = answer.Row[:0], answer.Token[:0], 0
	return true
}

// serve answers with a copy of an entry if it can, and returns the entry's shard if it did.
func (c *Cache) serve(ref store.Ref, slot keyspace.Slot, read *Read, answer *Answer) *shard {
	s, absent := c.admit(ref, slot, read, answer)
	if s != nil {
		answer.setRow(absent, append(answer.Row[:0], ref.Row()...))
	}
	return s
}

// admit returns an entry's shard if the entry may answer a read, and then fills in all of the
// answer but its status and row.
func (c *Cache) admit(ref store.Ref, slot keyspace.Slot, read *Read, answer *Answer) (_ *shard, absent bool) {
	var meta store.Meta
	ref.ReadMeta(&meta)
	l, s, v := c.locate(slot, &meta)
	if s == nil || v.bypass || l.bypasses(read.Key) ||
		!l.satisfy(s, v, v.evidence(&meta), read, answer) && !l.satisfyByScout(s, v, &meta, read, answer) {
		return nil, false
	}
	return s, meta.Absent
}

// locate returns a live entry's shard and view. The caller holds the entry's lock, so no change
// that the view covers can still be on its way to the entry.
func (c *Cache) locate(slot keyspace.Slot, meta *store.Meta) (*layout, *shard, *view) {
	for {
		l := c.layout.Load()
		s := l.owner(slot, meta)
		if s == nil {
			return nil, nil, nil
		}
		// A view can move past a release, or without a slot, only after the layout has said so.
		if v := s.view.Load(); l == c.layout.Load() {
			if !v.keeps(meta) {
				return nil, nil, nil
			}
			return l, s, v
		}
	}
}

// satisfy reports whether the evidence is enough for a read, and if so gives the answer its
// token and its lifetime.
func (l *layout) satisfy(s *shard, v *view, e evidence, read *Read, answer *Answer) bool {
	answer.FreshUntil = e.fresh.Add(protocol.Usable)
	if read.Arrived >= answer.FreshUntil && !flaw.On(flaw.Horizon) {
		return false
	}
	if read.Mode == Bounded || len(read.Token) == 0 && read.Mode == Session && e.version.LSN <= v.settled {
		answer.Token = answer.Token[:0]
		return true
	}
	return l.satisfySession(s, v, e, read, answer)
}

func (a *Answer) setRow(absent bool, row []byte) {
	a.Status, a.Row, a.Reason = Found, row, ""
	if absent {
		a.Status = Absent
	}
}
