package follow

import (
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// bulkChanges is the size of a commit whose rows only replace entries. A smaller commit's rows
// are stored unasked, since what was just written is soon read.
const bulkChanges = 256

// adoptFacts takes a report's catalog and claims on buckets (its facts) if they are newer than the node's, and
// reports whether the two now have the same. A feed may be applied only under the facts that it was sent with.
func (s *Shard) adoptFacts(now clock.Instant, report *protocol.Report) bool {
	have := s.Facts.Version()
	if report.Version == have {
		return s.Facts.Catalog != nil
	}
	// Facts are ordered by the position at which they were seen. At the very position of a change, a primary may
	// show the facts from before it or after it, so there only those first seen no earlier than ours can be newer,
	// and none of a lower epoch.
	if since := s.Facts.Since; report.Facts == nil || report.FactsThrough < since ||
		report.FactsThrough == since && (report.Facts.Since < since || report.Version.Epoch < have.Epoch) {
		return false
	}
	if report.Facts.Ownership.Badge != s.next.Badge {
		s.knowledge.KeepIfHanded(s.id)
	}
	s.dropScouted()
	if report.Version.Fingerprint != have.Fingerprint || s.Facts.Catalog == nil {
		s.adoptCatalog(now, report.Facts)
	}
	s.next.FactsAt, s.next.Badge = now, report.Facts.Ownership.Badge
	s.next.Birthplace = 0
	if report.Facts.Ownership.Native {
		s.next.Birthplace = report.History.System
	}
	before := s.Facts.Ownership
	s.noteContents(report.Facts)
	s.next.Lineage.RestoreTable(report.Facts.Ownership.TableRestored)
	s.next.Lineage.NoteMark(report.Facts.Ownership.RestoreMark)
	s.next.RenewsMark = report.Facts.Ownership.RenewsMark
	s.setFacts(*report.Facts)
	if before != nil && before.Heritage != s.Facts.Ownership.Heritage {
		// Its records were written anew, as from a dump. That is another run, though of the same server.
		s.noteNewRun(now, false)
		s.next.BootedAt = now
		s.publish()
	}
	return true
}

func (s *Shard) setFacts(facts protocol.Facts) {
	s.Facts = facts
	s.publish()
	s.changeLayout(func(l *fresh.Layout) { l.Learn(s.id, s.Facts) })
}

// skipTo goes on from a later position. The entries from before it stop being tracked, since their changes were missed.
// If the log may be another, no entry is of any use.
func (s *Shard) skipTo(lsn wal.LSN, sameLog bool) {
	cutoff := fresh.Cutoff{Floor: lsn}
	if !sameLog {
		cutoff = fresh.Cutoff{Since: s.nextGeneration(), Floor: max(lsn, s.next.Applied)}
		s.dropScouted()
	}
	s.dropShard(cutoff, "no keeper could continue the feed without a gap")
	s.landmark, s.restart = origin.Landmark{}, origin.Restart{}
	s.next.Applied, s.idle.lasts = max(s.next.Applied, lsn), false
	s.next.Lineage.EndLull()
	s.lastCommit, s.stamps = origin.Landmark{Through: s.next.Applied}, nil
	s.publish()
}

func (s *Shard) apply(now clock.Instant, feed *protocol.Feed) {
	v, l := &s.next, s.knowledge.Layout()
	s.fence.noteAll(feed.Commits, v.Applied)
	prefetched := 0
	for c := range feed.Commits {
		commit := &feed.Commits[c]
		if commit.End <= v.Applied {
			continue
		}
		if commit.Filter != nil {
			v.Filters = append(slices.Clip(v.Filters), &fresh.Filtered{End: commit.End, Keys: commit.Filter})
			s.fence.forget(commit.End)
			s.loading.noteFilter(commit.Filter)
		}
		for _, change := range commit.Tables {
			s.dropTable(now, strings.Clone(change.Table), origin.LosesEntries, fresh.Cutoff{Floor: commit.End}, change.Why)
		}
		for i := range commit.Changes {
			if prefetched == 0 {
				prefetched = s.prefetch(commit.Changes[i:], feed.Commits[c+1:])
			}
			prefetched--
			s.applyChange(now, l, commit, &commit.Changes[i])
		}
	}
	s.listCommits(feed)
	v.Applied, v.Horizon = max(v.Applied, feed.To), max(v.Horizon, feed.Horizon)
	v.ByPrimary = now.Sub(s.primaryAt) < protocol.Bound || v.Applied < s.copiedByPrimary
	s.publish()
}

// prefetch fetches the entries of the first few changes, which go on in later commits, and returns how many.
func (s *Shard) prefetch(changes []origin.Change, later []origin.Commit) int {
	keys := make([]string, 0, memory.PrefetchKeys)
	for len(keys) < cap(keys) && len(changes)+len(later) > 0 {
		if len(changes) == 0 {
			changes, later = later[0].Changes, later[1:]
		} else {
			keys, changes = append(keys, changes[0].Key), changes[1:]
		}
	}
	s.memory.Prefetch(keys)
	return len(keys)
}

// HeardPrimary must come before any use of a position that was checked on a primary.
func (s *Shard) HeardPrimary(now clock.Instant, position wal.LSN) {
	s.primaryAt, s.primaryThrough = now, max(s.primaryThrough, position)
	s.sayByPrimary()
}

// heardReplica comes before a feed that was checked on a replica, which shows a catalog change before it passes it.
// Once that covers every position from a primary, none is in doubt. Otherwise one fill from the primary
// would have each read of an own write ask for a round of probes, for two seconds.
func (s *Shard) heardReplica(through wal.LSN) {
	if through >= s.primaryThrough {
		s.primaryAt = 0
	}
}

func (s *Shard) sayByPrimary() {
	if !s.next.ByPrimary {
		s.next.ByPrimary = true
		s.publish()
	}
}

func (s *Shard) applyChange(now clock.Instant, l *fresh.Layout, commit *origin.Commit, change *origin.Change) {
	at, unasked := commit.End, len(commit.Changes) < bulkChanges
	s.loading.noteKey(change.Key)
	r := l.Route(change.Bucket)
	if r == nil || r.Shard != s.id && !flaw.On(flaw.Ownership) {
		return // It is a move's copy or clean-up, or of a reference table that is read from another shard.
	}
	carried := change.Op != origin.Invalidate || change.HasOverlay()
	if carried {
		s.next.RowsAt = at
	}
	if s.replaced.pins != nil {
		s.keepReplaced(now, l, change.Key, commit)
	}
	table := s.Facts.Table(change.Key)
	whole := carried && table != nil && s.takesRows(commit, table) && s.follows(l, change.Slot) &&
		(at >= r.From || flaw.On(flaw.Ownership))
	meta := memory.Meta{Lower: at, Upper: at, Timeline: s.next.History.Timeline,
		Generation: l.Generation, Bucket: change.Bucket, Absent: change.Op == origin.Delete}
	row := change.Row
	if whole && change.Op == origin.Edit {
		setForm(&meta, table)
		if meta.Sole && s.editor.Puts(change.Row) {
			row, whole = s.editor.Apply(nil, change.Row, list.Bound{Sole: true})
		} else {
			row, whole = s.edited(now, l, table, change, at)
			unasked = flaw.On(flaw.EditCreates) // the entry may have been removed meanwhile
		}
		meta.Absent = len(row) == 0
	} else if whole && change.HasOverlay() {
		row, whole = s.overlaid(now, l, change, at)
		unasked = false
	}

	s.memory.Update(change.Key, func(old memory.Meta, found bool) (memory.Meta, []byte, memory.Action) {
		s.key = append(s.key[:0], change.Key...)
		live := found && s.live(l, change.Slot, s.key, &old)
		switch {
		case live && old.Lower >= at:
			return old, nil, memory.Keep // a fill got there first
		case !whole, !live && !unasked:
			return old, nil, memory.Remove // also one that is not live, or it could yet be patched
		case live && at >= old.Upper:
			meta.OwnHorizon = old.OwnHorizon
		}
		if meta.List && flaw.On(flaw.EditUpper) {
			meta.Upper = old.Upper
		}
		// If the change lies between a fill's bounds, it may be older than the fill's row. It is stored all the same.
		// A session that saw the fill has its upper bound in its token, and so waits until the feed is past that.
		return meta, row, memory.Write
	})
}

// takesRows reports whether a commit's rows of a table may be stored. If it also changed rows that
// it does not name, it may have changed these again.
func (s *Shard) takesRows(commit *origin.Commit, table *origin.Table) bool {
	return table.Problem == "" && s.drops.Of(table.Name).Cause != protocol.Distrusted &&
		!slices.ContainsFunc(commit.Tables, func(c origin.TableChange) bool { return c.Table == table.Name })
}

// follows reports whether the feed that the node asked for covers a slot, and has since the node took the slot on.
func (s *Shard) follows(l *fresh.Layout, slot keyspace.Slot) bool {
	return l.Slots.HeldSince(slot, s.slots.Generation) && s.slots.Set.Has(slot)
}

// live reports whether an entry is this shard's and has not been dropped.
func (s *Shard) live(l *fresh.Layout, slot keyspace.Slot, key []byte, meta *memory.Meta) bool {
	return l.Owner(slot, meta) == &s.Published && s.next.Keeps(key, meta)
}

// applyScouted takes a report's piece, which may be nil, from either keeper.
func (s *Shard) applyScouted(now clock.Instant, piece *protocol.Scouted) {
	if piece != nil && (piece.From <= s.next.ScoutFrom() || flaw.On(flaw.ScoutGap)) {
		s.next.Scout(piece)
		s.publish()
		s.scoutedAt = now
	} else if now.Sub(s.scoutedAt) > protocol.Bound {
		s.dropScouted()
	}
}

// dropScouted must come before any change of facts, registration or history.
func (s *Shard) dropScouted() {
	if s.next.Scouted.Active() {
		s.next.Scouted = fresh.Scouted{}
		s.publish()
	}
}

// FactsCurrent reports whether the facts were seen to hold within the staleness bound before an instant. It needs no lock.
func (s *Shard) FactsCurrent(at clock.Instant) bool {
	return at.Sub(s.Published.Heard()) < protocol.Usable
}
