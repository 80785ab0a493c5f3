package follow

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

const (
	// maxLookedBytes bounds what a node remembers of one shard's answers, and lookedBytes is what one takes besides its key.
	maxLookedBytes, lookedBytes = 2 << 20, 96
	// foundFor is how long a stray row is taken to be there. The feed may not name its deletion.
	foundFor = time.Second
)

// Presence is what is known of a key's row on a shard that does not own it.
type Presence uint8

// The presences.
const (
	Unknown Presence = iota
	Vacant
	Present
)

// foreign is what the node knows of the shard's rows in buckets that it does not own. Reading it needs no lock of the caller's.
type foreign struct {
	// strays is nil until a keeper has told of them.
	strays atomic.Pointer[[]origin.Strays]

	mu     sync.Mutex
	looked map[string]look
	bytes  int
	// found is the last key that was Present, until that is in doubt.
	found string
}

// look is the shard's answer for one key. It counts until an instant, and if it is tracked, also while an entry with its meta would.
type look struct {
	presence Presence
	until    clock.Instant
	tracked  bool
	// writtenAfter, unless zero, is the epoch of a release after which the feed has brought a write of the row.
	// If its transaction began before the release, the shard takes the row for one that the move left behind.
	writtenAfter keyspace.Epoch
	meta         memory.Meta
}

// MayHaveStrays is false for a shard that has only its own rows, as is usual.
func (s *Shard) MayHaveStrays() bool {
	strays := s.foreign.strays.Load()
	return strays == nil || len(*strays) > 0
}

// Presence says whether the shard has a row that another owns, for a read that arrived at an instant.
func (s *Shard) Presence(key string, bucket keyspace.Bucket, arrived clock.Instant) Presence {
	if !s.foreign.covers(key, bucket) {
		return Vacant
	}
	s.foreign.mu.Lock()
	l := s.foreign.looked[key]
	s.foreign.mu.Unlock()
	if arrived < l.until || l.tracked && s.stillTracks([]byte(key), &l.meta) {
		return l.presence
	}
	return Unknown
}

func (s *Shard) stillTracks(key []byte, meta *memory.Meta) bool {
	v := s.Published.Load()
	return meta.Timeline == v.History.Timeline && v.Keeps(key, meta) && v.Tracks(key, meta) &&
		s.knowledge.Layout().Slots.HeldSince(keyspace.SlotOf(key), meta.Generation)
}

// covers reports whether a bucket of the key's table may have stray rows.
func (f *foreign) covers(key string, bucket keyspace.Bucket) bool {
	strays := f.strays.Load()
	if strays == nil {
		return true
	}
	table, _ := keyspace.TableName(key)
	for i := range *strays {
		if s := &(*strays)[i]; s.Table == table {
			_, listed := slices.BinarySearch(s.Buckets, bucket)
			return s.Anywhere || listed
		}
	}
	return false
}

// Looked takes a fill of a key that the shard does not own.
func (s *Shard) Looked(now clock.Instant, result *protocol.Result) {
	entry, layout, f := &result.Entry, s.knowledge.Layout(), &s.foreign
	table, _ := keyspace.TableName(entry.Key)
	f.mu.Lock()
	defer f.mu.Unlock()
	l := look{presence: Present, until: now.Add(foundFor), writtenAfter: f.looked[entry.Key].writtenAfter}
	if result.Outcome == origin.Vacant || result.Outcome == origin.LeftBehind && entry.Epoch != l.writtenAfter {
		l = look{presence: Vacant, writtenAfter: l.writtenAfter, meta: memory.Meta{
			Lower: entry.Lower, Upper: entry.Upper, Timeline: entry.Timeline, Generation: layout.Generation, Absent: true}}
		if result.OwnHorizon != 0 {
			l.until = result.OwnHorizon.Add(protocol.UsableAlone)
		}
		if l.tracked = s.next.Applied != 0 && entry.Lower >= s.Need(entry.Key) && s.follows(layout, keyspace.SlotOf([]byte(entry.Key))) &&
			entry.System == s.next.History.System && entry.Booted == s.next.Booted && entry.Fingerprint == s.Facts.Catalog.FingerprintOf(table); l.tracked {
			l.until = min(l.until, now)
		}
	}
	f.put(entry.Key, l)
}

// noteForeign takes a change in a bucket that the shard is not known to own.
func (s *Shard) noteForeign(change *origin.Change, at wal.LSN) {
	s.foreign.mu.Lock()
	defer s.foreign.mu.Unlock()
	s.foreign.drop(change.Key)
	// A write from before the facts may be from before the release.
	if claim, had := s.Facts.Ownership.Claim(change.Bucket); had && !claim.Owned && change.Leaves() && at > s.Facts.Since {
		s.foreign.put(change.Key, look{writtenAfter: claim.Epoch})
	}
}

func (f *foreign) put(key string, l look) {
	f.drop(key)
	for other := range f.looked {
		if f.bytes < maxLookedBytes {
			break
		}
		f.drop(other)
	}
	if f.looked == nil {
		f.looked = map[string]look{}
	}
	key = strings.Clone(key)
	if f.looked[key], f.bytes = l, f.bytes+lookedBytes+len(key); l.presence == Present {
		f.found = key
	}
}

// Misplaced returns the last key that a read found on the shard and not on its owner, or "" if that row may have gone.
func (s *Shard) Misplaced() string {
	s.foreign.mu.Lock()
	defer s.foreign.mu.Unlock()
	if !s.MayHaveStrays() {
		return ""
	}
	return s.foreign.found
}

func (f *foreign) drop(key string) {
	if _, have := f.looked[key]; have {
		delete(f.looked, key)
		if f.bytes -= lookedBytes + len(key); f.found == key {
			f.found = ""
		}
	}
}

// doubtAll is for when any key may have changed.
func (f *foreign) doubtAll() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for key, l := range f.looked {
		if f.looked[key] = (look{writtenAfter: l.writtenAfter}); l.writtenAfter == 0 {
			f.drop(key)
		}
	}
	f.found = ""
}
