package cache

import (
	"slices"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/flaw"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/store"
	"github.com/freshet/freshet/internal/wal"
)

// bulkChanges is the size of a commit whose rows only replace entries. A smaller commit's rows
// are admitted unasked, since what was just written is soon read.
const bulkChanges = 256

// adoptHistory moves on to a newer history, and reports whether the node is now on this one.
func (s *shard) adoptHistory(now clock.Instant, history wal.History) bool {
	v := &s.next
	if history.System == 0 || history.System == v.history.System && history.Timeline <= v.history.Timeline {
		return history.System != 0 && history.Equal(v.history)
	}
	s.rewind(now, history, history.Shared(v.history))
	return true
}

// rewind continues on a history from the last position that it shares with what was applied.
// Entries that reach past the fork are dropped by their own bounds. The others were true at
// the fork, so the feed carries on from there.
func (s *shard) rewind(now clock.Instant, history wal.History, shared wal.LSN) {
	s.dropScouted()
	v := &s.next
	if v.applied > shared {
		s.counts.drops.Add(1)
	}
	if shared == 0 {
		s.facts, v.horizon = protocol.Facts{}, 0
	}
	if s.facts.Since > shared {
		// The new timeline may reach the same epoch by other moves, so the version would not tell.
		s.facts = protocol.Facts{}
	}
	if v.history.System != 0 {
		s.cache.changeLayout(func(l *layout) { l.rewind(s, shared) })
	}
	v.history, s.historyAt, s.run = history, now, protocol.Run{}
	v.floor, v.applied, v.settled = min(v.floor, shared), min(v.applied, shared), min(v.settled, shared)
	s.durable = slices.DeleteFunc(s.durable, func(seen sighting) bool { return seen.lsn > shared })
	s.fence.rewind(shared)
	s.publish()
	s.source = nil
	for _, k := range s.keepers {
		k.source = nil
	}
}

// adoptFacts takes newer facts, and reports whether the node now has the report's.
func (s *shard) adoptFacts(report *protocol.Report) bool {
	have := s.facts.Version()
	if report.Version == have {
		return s.facts.Catalog != nil
	}
	// At the position of a change itself, a primary may show the facts before it or after it.
	// There, only facts that were first seen no earlier than ours can be the newer.
	if since := s.facts.Since; report.Facts == nil || report.FactsThrough < since ||
		report.FactsThrough == since && report.Facts.Since < since {
		return false
	}
	s.dropScouted()
	rowsChanged := s.facts.Catalog == nil || report.Version.Fingerprint != have.Fingerprint
	if rowsChanged {
		// A fill from a member that has not yet replayed the change must not be tracked past it.
		// Nor does what was proved under other facts speak for entries stored under these.
		s.next.horizon = 0
		s.raiseFloor(max(report.Facts.Since, s.next.applied))
	}
	s.facts, s.next.factsAt = *report.Facts, s.heardAt
	s.publish()
	s.cache.changeLayout(func(l *layout) { l.learn(s, s.facts, rowsChanged) })
	return true
}

// raiseFloor stops tracking every entry that may be older than a position.
func (s *shard) raiseFloor(to wal.LSN) {
	if s.next.applied != 0 {
		s.counts.drops.Add(1)
	}
	s.next.floor = max(s.next.floor, to)
	s.publish()
}

// skipTo accepts a gap in the feed.
func (s *shard) skipTo(lsn wal.LSN) {
	s.raiseFloor(lsn)
	s.next.applied = max(s.next.applied, lsn)
	s.publish()
}

func (s *shard) apply(now clock.Instant, feed *protocol.Feed) {
	v, l := &s.next, s.cache.layout.Load()
	for _, commit := range feed.Commits {
		if commit.End <= v.applied {
			continue
		}
		if commit.Flush {
			s.raiseFloor(commit.End)
		}
		for i := range commit.Changes {
			s.applyChange(l, commit.End, &commit.Changes[i], len(commit.Changes) < bulkChanges)
		}
	}
	wasBehind := s.behind(now)
	v.applied, v.horizon = max(v.applied, feed.To), max(v.horizon, feed.Horizon)
	v.byPrimary = now.Sub(s.primaryAt) < protocol.Bound
	s.publish()
	s.fed(now, feed, wasBehind)
}

func (s *shard) applyChange(l *layout, at wal.LSN, change *origin.Change, admit bool) {
	s.fence.note(change.Key, at)
	r := l.route(change.Bucket)
	if r == nil || r.shard != s.id && !flaw.On(flaw.Ownership) {
		return
	}
	table, ok := s.facts.Table(change.Key)
	whole := change.Op != origin.Invalidate && ok && table.Problem == "" && s.follows(l, change.Slot) &&
		(at >= r.from || flaw.On(flaw.Ownership))
	meta := store.Meta{Lower: at, Upper: at, Timeline: s.next.history.Timeline,
		Stamp: l.stamp, Bucket: change.Bucket, Absent: change.Op == origin.Delete}

	s.cache.store.Update(change.Key, func(old store.Meta, found bool) (store.Meta, []byte, store.Action) {
		live := found && s.live(l, change.Slot, &old)
		switch {
		case live && old.Lower >= at:
			return old, nil, store.Keep // a fill got there first
		case !whole:
			return old, nil, store.Remove
		case !live && !admit:
			return old, nil, store.Keep
		case live && at >= old.Upper:
			meta.Vouched = old.Vouched
		}
		// A change inside the entry's bounds may be older than the entry. It still replaces it
		// whole: a session that saw the entry holds its upper bound, and waits for that.
		return meta, change.Row, store.Write
	})
}

// follows reports whether the registration has covered a slot for as long as the node has held it.
func (s *shard) follows(l *layout, slot keyspace.Slot) bool {
	return l.slots.set.Has(slot) && l.slots.since[slot] <= s.slots.stamp && s.slots.set.Has(slot)
}

// live reports whether an entry is this shard's and has not been dropped.
func (s *shard) live(l *layout, slot keyspace.Slot, meta *store.Meta) bool {
	return l.owner(slot, meta) == s && s.next.keeps(meta)
}
