package fresh

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Scouted is what a keeper's scout has seen beyond a late feed: which keys change from the
// applied position up to through. It holds under one history, one version of the
// facts and one registration, and the zero value says nothing.
type Scouted struct {
	through wal.LSN
	// horizon is an instant before which every acknowledged write is at or below through.
	horizon clock.Instant
	changes *comingChanges
	filters []*Filtered
}

// comingChanges is shared by successive views. A read with an older view may find later changes
// in it, or that it has forgotten earlier ones. Either only costs it a hit, as do two names with one hash.
//
// A bulk load puts a million keys here, so it holds nothing that the collector must visit.
type comingChanges struct {
	// mu is held for at most namesAtOnce.
	mu sync.RWMutex
	// last has the last change of each key, or of a whole table, unless that is at or before forgotten.
	last      map[nameHash]wal.LSN
	forgotten wal.LSN

	// noted belongs to the shard's lock.
	noted []notedNames
}

// nameHash stands for a key, or for a table's name.
type nameHash uint64

const (
	namesAtOnce = 256
	// Each piece forgets at most this many more elements of noted than it adds, however far the feed has leapt.
	forgetAtOnce = 256
)

// notedNames are some or all of one commit's.
type notedNames struct {
	end   wal.LSN
	names []nameHash
}

// spare reports whether no change to the key is known after a position.
func (c *comingChanges) spare(key []byte, since wal.LSN) bool {
	table, _, _ := bytes.Cut(key, []byte(":"))
	c.mu.RLock()
	defer c.mu.RUnlock()
	return max(c.last[nameHash(xxhash.Sum64(key))], c.last[nameHash(xxhash.Sum64(table))], c.forgotten) <= since
}

func (c *comingChanges) note(commit origin.Commit) {
	all := make([]nameHash, 0, len(commit.Changes)+len(commit.Tables))
	for i := range commit.Changes {
		all = append(all, nameHash(xxhash.Sum64String(commit.Changes[i].Key)))
	}
	for _, change := range commit.Tables {
		all = append(all, nameHash(xxhash.Sum64String(change.Table)))
	}
	for names := range slices.Chunk(all, namesAtOnce) {
		c.mu.Lock()
		for _, name := range names {
			c.last[name] = commit.End
		}
		c.mu.Unlock()
		c.noted = append(c.noted, notedNames{commit.End, names})
	}
}

// forget drops changes that the feed has brought, up to some number of elements of noted.
func (c *comingChanges) forget(through wal.LSN, most int) {
	c.mu.Lock()
	c.forgotten = through
	c.mu.Unlock()
	for ; most > 0 && len(c.noted) > 0 && c.noted[0].end <= through; most-- {
		oldest := c.noted[0]
		c.noted[0], c.noted = notedNames{}, c.noted[1:]
		c.mu.Lock()
		for _, name := range oldest.names {
			if c.last[name] == oldest.end {
				delete(c.last, name)
			}
		}
		c.mu.Unlock()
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
		changes = &comingChanges{last: map[nameHash]wal.LSN{}}
	}
	before := len(changes.noted)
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
	changes.forget(v.Applied, len(changes.noted)-before+forgetAtOnce)
}
