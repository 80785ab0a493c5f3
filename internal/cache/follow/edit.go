package follow

import (
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// setForm notes how an entry of a table is stored.
func setForm(meta *memory.Meta, table *origin.Table) {
	meta.List, meta.Sole = table.IsList(), table.Entry == keyspace.SoleRow
}

// edited returns what a commit's edits make of a cached entry, unless that is left to a fill. The result is the whole
// entry as of that commit, and is stored as a streamed row is. So no reader sees half of a commit, or waits for this work.
func (s *Shard) edited(now clock.Instant, l *fresh.Layout, table *origin.Table, change *origin.Change, at wal.LSN) (entry []byte, known bool) {
	key, bound := []byte(change.Key), list.BoundOf(&table.Table)
	ref, found := s.memory.Peek(key)
	if !found {
		if table.IsList() && flaw.On(flaw.EditCreates) {
			empty, _ := list.Build(nil)
			return s.editor.Apply(empty, change.Row, bound)
		}
		return nil, false
	}
	defer ref.Release()
	old := ref.Meta()
	editable := (old.List || old.Sole) && !old.TooLarge
	if !editable || !s.standsJustBefore(l, change.Slot, key, &old, at) || !s.effort.affords(now, editWork(ref.Stored())) {
		return nil, false
	}
	return s.editor.Apply(ref.Stored(), change.Row, bound)
}

// overlaid is edited for a row whose commit left its large values unchanged.
func (s *Shard) overlaid(now clock.Instant, l *fresh.Layout, change *origin.Change, at wal.LSN) (row []byte, known bool) {
	key := keyspace.View(change.Key)
	ref, found := s.memory.Peek(key)
	if !found {
		return nil, false
	}
	defer ref.Release()
	old := ref.Meta()
	if !s.standsJustBefore(l, change.Slot, key, &old, at) || !s.effort.affords(now, overlayWeight*len(ref.Stored())) {
		return nil, false
	}
	return origin.Overlay(make([]byte, 0, len(ref.Stored())+len(change.Row)), ref.Stored(), change.Row)
}

// standsJustBefore reports whether an entry is live, and has every commit before a position and none after it.
// A change that brings a whole row needs neither. A list that is not tracked may lack one:
//
//  1. A gap in the feed hides an insert, and raises the floor.
//  2. An edit moves the list's bounds past the floor, so it is served again, without that row.
//
// And a fill may have seen any commit up to its upper bound:
//
//  1. It sees commit 5, which adds stop A, and commit 6, which puts B in its place.
//  2. The feed brings commit 5. The list now has both stops, which was never so.
func (s *Shard) standsJustBefore(l *fresh.Layout, slot keyspace.Slot, key []byte, meta *memory.Meta, at wal.LSN) bool {
	lacksNone := s.next.Tracks(key, meta) || flaw.On(flaw.EditUntracked)
	hasNoLater := meta.Upper <= at || flaw.On(flaw.EditBetween)
	return s.live(l, slot, key, meta) && lacksNone && hasNoLater
}
