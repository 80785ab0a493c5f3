package lineage

import (
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/wal"
)

// lull is a stretch of a run's log, after from and up to through, in which the node's feed showed no change to any cached row.
type lull struct{ from, through wal.LSN }

// NotePiece takes a piece of the feed that brought the node from one position to another, and the last change by its end.
func (g *Lineage) NotePiece(from, to, lastChange wal.LSN) {
	l := &g.progress.lull
	if l.through != from {
		l.from = from
	}
	l.from, l.through = max(l.from, lastChange), to
}

// EndLull is for when the feed may have left the log that it followed.
func (g *Lineage) EndLull() { g.progress.lull = lull{} }

// lullSpans reports whether a position past a run's fork has just the rows that the fork has, and the fork has survived:
//
//  1. The last commit ends at 100. Transactions that never commit take the log on to 150, and a row is filled there.
//  2. A replica is promoted at 120. The row's reader has lost nothing.
//
// The fork must lie in what the run itself wrote, since its fate says nothing of the log that it began with.
func (g *Lineage) lullSpans(r *run, lsn wal.LSN) bool {
	unchanged := (r.lull.from <= r.shared || flaw.On(flaw.AnyLull)) && lsn <= min(r.lull.through, r.Held)
	wroteFork := r.Start.Replayed < r.shared
	return unchanged && wroteFork && g.surelyHas(r, lsn) && g.progress.Held >= r.shared
}
