package cache

import (
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/flaw"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/store"
	"github.com/freshet/freshet/internal/wal"
)

// scouted is what a keeper's scout has seen beyond a late feed: which keys change from the
// applied position up to through. It holds under one history, version of the facts and
// registration, and the zero value says nothing.
type scouted struct {
	through wal.LSN
	// horizon is an instant before which every acknowledged write is at or below through.
	horizon clock.Instant
	changes *comingChanges
}

// comingChanges is shared by successive views. A read with an older view may find later changes
// in it, or that it has forgotten earlier ones. Either only costs it a hit.
type comingChanges struct {
	// last maps a key to the wal.LSN of its last change, unless that is at or before forgotten.
	last      sync.Map
	forgotten atomic.Uint64

	// These belong to the shard's lock.
	commits []origin.Commit
	heardAt clock.Instant
}

// spare reports whether no change to the key is known after a position.
func (c *comingChanges) spare(key []byte, since wal.LSN) bool {
	at, _ := c.last.Load(string(key))
	last, _ := at.(wal.LSN)
	return max(last, wal.LSN(c.forgotten.Load())) <= since
}

func (c *comingChanges) note(commit origin.Commit) {
	c.commits = append(c.commits, commit)
	for i := range commit.Changes {
		c.last.Store(commit.Changes[i].Key, commit.End)
	}
}

// forget drops the changes that the feed has brought. It says so first, and spare asks last.
func (c *comingChanges) forget(through wal.LSN) {
	c.forgotten.Store(uint64(through))
	for len(c.commits) > 0 && c.commits[0].End <= through {
		for _, change := range c.commits[0].Changes {
			c.last.CompareAndDelete(change.Key, c.commits[0].End)
		}
		c.commits[0], c.commits = origin.Commit{}, c.commits[1:]
	}
}

// satisfyByScout is the second try for an entry that its view's horizon and position fall short for.
// If it is tracked and its key has not changed since, it is as good as the scout's.
func (l *layout) satisfyByScout(s *shard, v *view, meta *store.Meta, read *Read, answer *Answer) bool {
	if v.scouted.changes == nil || meta.Lower < v.floor {
		return false
	}
	e := v.evidence(meta)
	if !v.scouted.changes.spare(read.Key, e.through) && !flaw.On(flaw.ScoutKeys) {
		return false
	}
	e.through, e.fresh = max(e.through, v.scouted.through), max(e.fresh, v.scouted.horizon)
	return l.satisfy(s, v, e, read, answer)
}

// scoutFrom is where a piece has to begin, at the latest, to leave no gap.
func (v *view) scoutFrom() wal.LSN { return max(v.applied, v.scouted.through) }

// applyScouted takes a report's piece, which may be nil, from either keeper.
func (s *shard) applyScouted(now clock.Instant, piece *protocol.Scouted) {
	v := &s.next
	from, changes := v.scoutFrom(), v.scouted.changes
	if piece == nil || piece.From > from && !flaw.On(flaw.ScoutGap) {
		if changes != nil && now.Sub(changes.heardAt) > protocol.Bound {
			s.dropScouted()
		}
		return
	}
	if changes == nil {
		changes = new(comingChanges)
	}
	for _, commit := range piece.Commits {
		if commit.End > from {
			changes.note(commit)
		}
	}
	v.scouted = scouted{max(from, piece.To), max(v.scouted.horizon, piece.Horizon), changes}
	s.publish()
	changes.heardAt = now
	changes.forget(v.applied)
}

// dropScouted must come before any change of history, facts or registration.
func (s *shard) dropScouted() {
	if s.next.scouted.changes != nil {
		s.next.scouted = scouted{}
		s.publish()
	}
}
