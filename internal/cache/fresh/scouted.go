package fresh

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Scouted is what a keeper's scout has seen beyond a late feed: which keys change from the
// applied position up to through. It holds on any history that has that log, under one version of the
// facts and one registration, and the zero value says nothing.
type Scouted struct {
	through wal.LSN
	// horizon is an instant before which every acknowledged write is at or below through.
	horizon clock.Instant
	changes *comingChanges
	filters []*Filtered
}

// comingChanges is shared by successive views. A read with an older view may find later changes
// in it, or that it has forgotten earlier ones. Either only costs it a hit.
type comingChanges struct {
	// last maps a key, or a table's name, to the wal.LSN of its last change, unless that is at or before forgotten.
	last      sync.Map
	forgotten atomic.Uint64

	// commits belongs to the shard's lock.
	commits []notedCommit
}

type notedCommit struct {
	end   wal.LSN
	names []string
}

// spare reports whether no change to the key is known after a position.
func (c *comingChanges) spare(key []byte, since wal.LSN) bool {
	table, _, _ := bytes.Cut(key, []byte(":"))
	return max(c.lastOf(key), c.lastOf(table), wal.LSN(c.forgotten.Load())) <= since
}

func (c *comingChanges) lastOf(name []byte) wal.LSN {
	at, _ := c.last.Load(string(name))
	last, _ := at.(wal.LSN)
	return last
}

func (c *comingChanges) note(commit origin.Commit) {
	noted := notedCommit{end: commit.End}
	for i := range commit.Changes {
		noted.names = append(noted.names, strings.Clone(commit.Changes[i].Key))
	}
	for _, change := range commit.Tables {
		noted.names = append(noted.names, strings.Clone(change.Table))
	}
	for _, name := range noted.names {
		c.last.Store(name, commit.End)
	}
	c.commits = append(c.commits, noted)
}

// forget drops the changes that the feed has brought. It says so first, and spare asks last.
func (c *comingChanges) forget(through wal.LSN) {
	c.forgotten.Store(uint64(through))
	for len(c.commits) > 0 && c.commits[0].end <= through {
		for _, name := range c.commits[0].names {
			c.last.CompareAndDelete(name, c.commits[0].end)
		}
		c.commits[0], c.commits = notedCommit{}, c.commits[1:]
	}
}

// Active reports whether anything has been scouted.
func (s *Scouted) Active() bool { return s.changes != nil }

// ScoutFrom is where a piece has to begin, at the latest, to leave no gap.
func (v *View) ScoutFrom() wal.LSN { return max(v.Applied, v.Scouted.through) }

// scoutedEvidence is the second try for an entry that its view's horizon and position fall short for.
// If it is tracked and its key has not changed since, it is as good as the scout's.
func (v *View) scoutedEvidence(meta *memory.Meta, key []byte) (Evidence, bool) {
	var e Evidence
	v.Evidence(key, meta, &e)
	s := &v.Scouted
	if s.changes == nil || !v.Tracks(key, meta) || !s.changes.spare(key, e.through) && !flaw.On(flaw.ScoutKeys) {
		return e, false
	}
	if len(s.filters) > 0 && FilterFloor(s.filters, origin.HashKey(key), e.through) != 0 {
		return e, false
	}
	e.through, e.fresh = max(e.through, s.through), max(e.fresh, s.horizon)
	return e, true
}

// Scout adds a piece that leaves no gap. Earlier views see its changes too.
func (v *View) Scout(piece *protocol.Scouted) {
	from, changes := v.ScoutFrom(), v.Scouted.changes
	if changes == nil {
		changes = new(comingChanges)
	}
	filters := slices.DeleteFunc(slices.Clone(v.Scouted.filters), func(f *Filtered) bool { return f.End <= v.Applied })
	for _, commit := range piece.Commits {
		if commit.End > from {
			changes.note(commit)
			if commit.Filter != nil {
				filters = append(filters, &Filtered{commit.End, commit.Filter})
			}
		}
	}
	v.Scouted = Scouted{max(from, piece.To), max(v.Scouted.horizon, piece.Horizon), changes, filters}
	changes.forget(v.Applied)
}
