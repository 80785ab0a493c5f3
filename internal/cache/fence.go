package cache

import (
	"hash/crc32"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/flaw"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/store"
	"github.com/freshet/freshet/internal/wal"
)

// fence closes the fill race:
//
//  1. A fill reads v7.
//  2. The feed brings v8, which finds no entry, or is evicted again.
//  3. The fill stores v7, and no later change would ever correct it.
//
// It remembers the last change to each of a fixed number of groups of keys, so it never
// overflows. Two keys in one group cost a fill that is used but not stored.
type fence struct {
	// from is how far back the fence knows of changes.
	from    wal.LSN
	changed []wal.LSN
}

const fenceGroups = 4096

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func fenceGroup(key string) uint32 { return crc32.Checksum([]byte(key), castagnoli) % fenceGroups }

func (f *fence) note(key string, at wal.LSN) {
	if f.changed == nil {
		f.changed = make([]wal.LSN, fenceGroups)
	}
	f.changed[fenceGroup(key)] = at
}

// passes reports whether the feed has brought no change to the key since a position.
func (f *fence) passes(key string, since wal.LSN) bool {
	return since >= f.from && (f.changed == nil || f.changed[fenceGroup(key)] <= since)
}

func (f *fence) forget(before wal.LSN) { f.from = max(f.from, before) }

func (f *fence) rewind(to wal.LSN) {
	f.from = min(f.from, to)
	for i, at := range f.changed {
		f.changed[i] = min(at, to)
	}
}

// recognize gives an outside entry its Meta, if it was read under the history, catalog and
// ownership that this node knows.
func (s *shard) recognize(l *layout, entry *protocol.Entry, vouched clock.Instant) (store.Meta, bool) {
	meta := store.Meta{Lower: entry.Lower, Upper: entry.Upper, Vouched: vouched, Timeline: entry.Timeline,
		Stamp: l.stamp, Bucket: entry.Bucket, Absent: entry.Absent}
	r := l.route(entry.Bucket)
	return meta, r != nil && r.shard == s.id && r.epoch == entry.Epoch && s.next.keeps(&meta) &&
		entry.System == s.next.history.System && entry.Fingerprint == s.facts.Version().Fingerprint &&
		(s.undone == 0 || entry.Booted != s.undone) && s.heardOf(entry.Booted)
}

// admit stores a recognized outside entry, unless it is behind the feed or the stored entry.
func (s *shard) admit(l *layout, entry *protocol.Entry, meta store.Meta) {
	slot := keyspace.SlotOf([]byte(entry.Key))
	if !s.follows(l, slot) {
		return
	}
	passes := s.fence.passes(entry.Key, meta.Lower)
	s.cache.store.Update(entry.Key, func(old store.Meta, found bool) (store.Meta, []byte, store.Action) {
		live := found && s.live(l, slot, &old)
		switch {
		case flaw.On(flaw.Fence):
		case live && old.Lower >= meta.Upper && old.Lower > meta.Lower:
			old.Vouched = max(old.Vouched, meta.Vouched)
			return old, nil, store.Amend
		case !passes:
			return old, nil, store.Keep
		case live && meta.Lower >= old.Upper:
			meta.Vouched = max(meta.Vouched, old.Vouched)
		case live && (old.Lower > meta.Lower || old.Vouched > meta.Vouched):
			return old, nil, store.Keep
		}
		return meta, entry.Row, store.Write
	})
}
