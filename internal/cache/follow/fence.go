package follow

import (
	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// fence closes the fill race:
//
//  1. A fill reads v7.
//  2. The feed brings v8, which finds no entry, or is evicted again.
//  3. The fill stores v7, and no later change would ever correct it.
//
// It remembers the last change to each of a fixed number of groups of keys, so it never
// overflows. Each key is in two groups. If other keys have changed in both, its fill is used but not stored.
type fence struct {
	// from is how far back the fence knows of changes, and altered a later such position for some tables.
	from    wal.LSN
	altered map[string]wal.LSN
	changed []wal.LSN
	// lapsed is where the primary stood after the last lapse. An earlier read may be of a lost log.
	lapsed wal.LSN
}

const fenceGroups = 4096

func groupsOf(key string) (first, second uint64) {
	hash := xxhash.Sum64String(key)
	return hash % fenceGroups, hash >> 32 % fenceGroups
}

// noteAll takes the commits that end after a position. With no lock between them, their writes wait for memory together.
func (f *fence) noteAll(commits []origin.Commit, after wal.LSN) {
	for c := range commits {
		for i, commit := 0, &commits[c]; i < len(commit.Changes) && commit.End > after; i++ {
			f.note(commit.Changes[i].Key, commit.End)
		}
	}
}

func (f *fence) note(key string, at wal.LSN) {
	if f.changed == nil {
		f.changed = make([]wal.LSN, fenceGroups)
	}
	first, second := groupsOf(key)
	f.changed[first], f.changed[second] = at, at
}

// Need returns the position of the feed's last change to a key, or a later one. An outside entry passes the
// fence if its lower bound is at least that.
func (s *Shard) Need(key string) wal.LSN { return max(s.fence.lastChange(key), s.fence.lapsed) }

func (f *fence) lastChange(key string) wal.LSN {
	table, _ := keyspace.TableName(key)
	from := max(f.from, f.altered[table])
	if f.changed == nil {
		return from
	}
	first, second := groupsOf(key)
	return max(from, min(f.changed[first], f.changed[second]))
}

func (f *fence) forget(before wal.LSN) { f.from = max(f.from, before) }

func (f *fence) forgetTable(name string, before wal.LSN) {
	if f.altered == nil {
		f.altered = map[string]wal.LSN{}
	}
	f.altered[name] = max(f.altered[name], before)
}

func (f *fence) rewind(to wal.LSN) {
	f.from, f.lapsed = min(f.from, to), min(f.lapsed, to)
	for name, at := range f.altered {
		f.altered[name] = min(at, to)
	}
	for i, at := range f.changed {
		f.changed[i] = min(at, to)
	}
}

// Recognize gives an outside entry its Meta, if it was read under the history, definition of its table and
// ownership that this node knows.
func (s *Shard) Recognize(l *fresh.Layout, entry *protocol.Entry, ownHorizon clock.Instant) (memory.Meta, bool) {
	if s.next.Solo && entry.Booted != s.next.Booted {
		ownHorizon = 0 // its keeper may have yet to find that the address has moved
	}
	meta := memory.Meta{Lower: entry.Lower, Upper: entry.Upper, OwnHorizon: ownHorizon, Timeline: entry.Timeline,
		Generation: l.Generation, Bucket: entry.Bucket, Absent: entry.Absent, TooLarge: entry.TooLarge}
	r := l.Route(entry.Bucket)
	table, _ := keyspace.TableName(entry.Key)
	t := s.Facts.Catalog.Table(table)
	if t != nil && t.Problem != "" {
		return meta, false // A doubt leaves the fingerprint as it is, and the entry may have been on its way.
	}
	if t != nil {
		setForm(&meta, t)
	}
	sameOwner := r != nil && r.Shard == s.id && r.Epoch == entry.Epoch
	sameTable := entry.System == s.next.History.System && entry.Fingerprint == s.Facts.Catalog.FingerprintOf(table)
	ofKnownRun := (s.undone == 0 || entry.Booted != s.undone) && s.heardOf(entry.Booted)
	discarded := s.next.Lineage.Discarded(entry.Booted, entry.Upper) || s.mayPrecedeRollback(&meta)
	return meta, sameOwner && sameTable && ofKnownRun && !discarded && s.next.Keeps(keyspace.View(entry.Key), &meta)
}

// Insert stores a recognized outside entry, unless it is behind the feed or the stored entry.
func (s *Shard) Insert(now clock.Instant, l *fresh.Layout, entry *protocol.Entry, meta memory.Meta) {
	slot := keyspace.SlotOf(keyspace.View(entry.Key))
	if !s.follows(l, slot) {
		return
	}
	if s.replaced.pins != nil && !s.admitsOverPin(now, entry.Key) {
		return
	}
	passes := meta.Lower >= s.Need(entry.Key)
	s.memory.Update(entry.Key, func(old memory.Meta, found bool) (memory.Meta, []byte, memory.Action) {
		live := found && s.live(l, slot, keyspace.View(entry.Key), &old)
		switch {
		case flaw.On(flaw.Fence):
		case live && old.Lower >= meta.Upper && old.Lower > meta.Lower:
			old.OwnHorizon = max(old.OwnHorizon, meta.OwnHorizon)
			return old, nil, memory.Amend
		case !passes:
			return old, nil, memory.Keep
		case live && meta.Lower >= old.Upper:
			meta.OwnHorizon = max(meta.OwnHorizon, old.OwnHorizon)
		case live && (old.Lower > meta.Lower || old.OwnHorizon > meta.OwnHorizon):
			return old, nil, memory.Keep
		}
		s.backdate(now, l, entry, &meta)
		s.reach = max(s.reach, meta.Upper)
		return meta, entry.Row, memory.Write
	})
}

// RecognizeCopy is Recognize for an entry from another node. That node must have heard of every drop
// of the table, and no change to the key may have come since, so the copy is as good as a stored entry.
func (s *Shard) RecognizeCopy(l *fresh.Layout, entry *protocol.Entry, ownHorizon clock.Instant) (memory.Meta, bool) {
	table, _ := keyspace.TableName(entry.Key)
	meta, ok := s.Recognize(l, entry, ownHorizon)
	if ok && entry.ByPrimary && entry.Lower > s.next.Applied {
		s.copiedByPrimary = max(s.copiedByPrimary, entry.Lower)
		s.sayByPrimary()
	}
	return meta, ok && entry.Drops >= s.drops.Of(table).Count && s.follows(l, keyspace.SlotOf(keyspace.View(entry.Key))) &&
		(meta.Lower >= s.Need(entry.Key) || flaw.On(flaw.Fence))
}

// InsertCopy stores an entry from another node, unless the node tracks one of its own. It reports whether that was fit to serve.
func (s *Shard) InsertCopy(now clock.Instant, entry *protocol.Entry) (had bool) {
	if s.Tracks(entry.Key) {
		return now.Sub(s.next.Horizon) < protocol.Usable
	}
	l := s.knowledge.Layout()
	// A copy has no horizon of its own, so only this node's proofs can make it fresh.
	var ownHorizon clock.Instant
	if flaw.On(flaw.CopyProof) {
		ownHorizon = now
	}
	if flaw.On(flaw.CopyFence) {
		entry.Lower, entry.Upper = max(entry.Lower, s.next.Applied), max(entry.Upper, s.next.Applied)
	}
	if meta, ok := s.RecognizeCopy(l, entry, ownHorizon); ok {
		if entry.Wanted {
			s.memory.Expect(keyspace.View(entry.Key))
		}
		if entry.Hot {
			s.memory.Expect(keyspace.View(entry.Key)) // A second miss earns a credit.
		}
		s.Insert(now, l, entry, meta)
	}
	return false
}

// Predates reports whether a copy that the node lacks is from before all that the fence lets pass.
func (s *Shard) Predates(entry *protocol.Entry) bool {
	return entry.Lower < max(s.fence.from, s.fence.lapsed) && !s.Tracks(entry.Key)
}

// Tracks reports whether a key has an entry that is Tracked, so that all it can lack is a newer proof.
func (s *Shard) Tracks(key string) bool {
	ref, ok := s.memory.Peek(keyspace.View(key))
	if !ok {
		return false
	}
	defer ref.Release()
	return s.Tracked(keyspace.View(key), ref)
}

// Tracked reports whether reads may use a key's entry, and the feed keeps it current.
func (s *Shard) Tracked(key []byte, ref memory.Ref) bool {
	l, meta := s.knowledge.Layout(), ref.Meta()
	return s.live(l, ref.Slot(), key, &meta) && s.next.Tracks(key, &meta) && !s.next.Bypass && !l.Bypasses(key)
}
