package lineage

import (
	"slices"

	"github.com/freshet/freshet/internal/model/wal"
)

// A restore leaves two logs at the same positions of one timeline: the one that it discarded, and the one written since.
// Copies of the first may remain, so a later run that begins there may have either:
//
//  1. Run A writes as far as 900. Run B is restored from a copy that ends at 100, and writes as far as 300.
//  2. Run C begins at 500. If it is a copy of A's log, B's writes are gone, though C begins past them.
//
// Unless C looks like a plain restart or failover of B, both logs count as lost from 100 on. None is ever brought back.

// stopBytes is ample for what an idle server logs between its last probe and the end of its shutdown.
const stopBytes wal.LSN = 4096

// SwitchBytes is ample if the shutdown also switches segments.
func (g *Lineage) SwitchBytes() wal.LSN { return g.segment() + stopBytes }

// cutShort reports whether a later run discarded some of the run's log.
func (r *run) cutShort() bool { return r.Wrote.Lacks(r.Held) }

// discardedAt reports whether a copy of the run's discarded log may end at a position of a history.
func (r *run) discardedAt(history wal.History, at wal.LSN) bool {
	return r.History.Equal(history) && r.cutShort() && r.Wrote.Resumed < at && at <= r.Held+stopBytes
}

// HasTwoLogsAt reports whether a restore has discarded other log at a position of the history that the node follows.
func (g *Lineage) HasTwoLogsAt(at wal.LSN) bool {
	return slices.ContainsFunc(g.runs, func(r run) bool { return r.discardedAt(g.history, at) })
}

// cutOverlaps finds the restores that no one node saw both sides of. Two runs that wrote at the same positions have different logs.
func (g *Lineage) cutOverlaps() {
	for n := range g.runs {
		later := &g.runs[n]
		for i := range n {
			if r := &g.runs[i]; r.History.Equal(later.History) && later.Start.Lacks(r.Held) && r.Start.Lacks(later.Held) {
				r.cut(later.Start, true)
			}
		}
	}
}

// suspect works out where later runs may have left each one's log. That rests on how far the runs were seen
// to get, of which other nodes may know more. So it becomes a cut only once the current run has ended.
func (g *Lineage) suspect() {
	for i := range g.runs {
		g.runs[i].suspected = whole
	}
	for n := 1; n < len(g.runs); n++ {
		earlier, next := g.runs[:n], &g.runs[n]
		for i := range earlier {
			if old := &earlier[i]; old.cutShort() && g.mayReturnTo(old, earlier, next) {
				for j := range earlier {
					if r := &earlier[j]; r.History.Equal(old.History) {
						r.suspected = r.suspected.Min(old.Wrote)
					}
				}
			}
		}
	}
}

// mayReturnTo reports whether the run after some earlier ones may have the log that one of them lost.
func (g *Lineage) mayReturnTo(old *run, earlier []run, next *run) bool {
	last := predecessor(earlier, next.History)
	at, restored := next.History.Shared(old.History), slices.Contains(next.History.Targeted, old.History.Timeline)
	lastWasLeft := last.cutShort() || last != &earlier[len(earlier)-1]
	switch {
	case next.History.Equal(old.History) && lastWasLeft && old.discardedAt(old.History, next.Start.Replayed):
		return true
	case next.History.Equal(old.History):
		at, restored = min(last.Wrote.Replayed, next.Start.Replayed), last.cutShort()
	case earlier[len(earlier)-1].History.Shared(old.History) == at:
		return false // It leaves that timeline where the run before it did.
	case !last.History.Equal(old.History):
		restored = true
	}
	return old.discardedAt(old.History, at) && (restored || !g.carriesOn(last, old, at, restores(earlier) > 1))
}

// restores counts the runs that began short of the log before them.
func restores(runs []run) (count int) {
	for n := 1; n < len(runs); n++ {
		next := &runs[n]
		if last := predecessor(runs[:n], next.History); last.History.Equal(next.History) && next.Start.Lacks(last.Held) {
			count++
		}
	}
	return count
}

// predecessor returns the run whose log a new one of a history takes up. That is the last, unless it has gone back to a history that had been left.
func predecessor(earlier []run, history wal.History) *run {
	for i := len(earlier) - 1; i >= 0; i-- {
		if earlier[i].History.Equal(history) {
			return &earlier[i]
		}
	}
	return &earlier[len(earlier)-1]
}

// carriesOn reports whether a run that begins at a position looks like a restart or a failover of the last, and not like a copy of an old one.
// Where copies have been restored repeatedly, only one that begins just where the last was seen to end does.
func (g *Lineage) carriesOn(last, old *run, at wal.LSN, repeatedly bool) bool {
	if discards := at+stopBytes < last.Held; discards && (repeatedly || at >= old.Held) {
		return false
	}
	inReach := at <= last.Held+g.SwitchBytes()
	// With archiving a shutdown switches segments, so that any two logs end at the same byte.
	if at <= last.Held+stopBytes || inReach && at%g.segment() <= stopBytes {
		return true
	}
	// To begin where the old run began or ended is hardly chance.
	return inReach && !repeatedly && at != old.Start.Replayed && at < old.Held
}

// affirm turns the suspicions into cuts, once the run that they are about has ended.
func (g *Lineage) affirm() {
	g.runs = slices.Clone(g.runs)
	for i := range g.runs {
		g.runs[i].cut(g.runs[i].suspected, true)
	}
}

// astrayBranch returns where the next run leaves an earlier one's log, if its server was astray. It has not left that of a timeline
// which began afterwards and is in its history, since it must have followed that one's primary.
func (g *Lineage) astrayBranch(earlier, next *run) wal.Seam {
	followed := earlier.History.Descends(g.astrayOn) && next.History.Descends(earlier.History)
	if followed || !slices.Contains(g.astray, next.member) {
		return whole
	}
	return g.astrayFrom
}

// returned finds direct signs that the next run has a log which had been discarded, and returns where that parts from the last one's.
func (g *Lineage) returned(next *run) wal.Seam {
	branch := whole
	if len(g.runs) == 0 {
		return branch
	}
	last, at := predecessor(g.runs, next.History), next.Start.Replayed
	known := g.index(&next.Run)
	again := known >= 0 && known < len(g.runs)-1
	for i := range g.runs {
		old := &g.runs[i]
		// A copy ran elsewhere for a while. Now the old run answers again, or one that was promoted from its log does, or its server has restarted.
		left := next.History.Shared(old.History)
		leftAlike := g.runs[len(g.runs)-1].History.Shared(old.History) == left
		answers := again && (i == known || !leftAlike && old.discardedAt(old.History, left))
		ownServer := next.member != "" && next.member == old.member && next.member != last.member && next.History.Equal(last.History)
		restarted := ownServer && next.History.Equal(old.History) && old.Held <= at && at <= old.Held+g.SwitchBytes()
		if old.cutShort() && (answers || restarted) {
			branch = branch.Min(old.Wrote)
		}
	}
	return branch
}
