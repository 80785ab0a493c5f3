package fresh

import (
	"slices"

	"github.com/freshet/freshet/internal/model/wal"
)

// A restore leaves two logs at the same positions of one timeline: the one that it cut short, and the one written since.
// Those positions are the restore's shadow. A later run that begins there may have either log, since copies of the first may remain.

const (
	// stopBytes is ample for what an idle server logs between its last probe and the end of its shutdown.
	stopBytes wal.LSN = 4096
	// switchBytes is ample if the shutdown also switches segments.
	switchBytes = 16<<20 + stopBytes
)

// shadows reports whether a restore cut the run's log short, and a copy of it may have ended at a position past that.
func (r *run) shadows(history wal.History, at wal.LSN) bool {
	return r.History.Equal(history) && r.Wrote.Lacks(r.Held) && r.Wrote.Resumed < at && at <= r.Held+stopBytes
}

// Shadowed reports whether a position of the history that the node follows is in the shadow of a restore.
func (g *Lineage) Shadowed(at wal.LSN) bool {
	return slices.ContainsFunc(g.runs, func(r run) bool { return r.shadows(g.history, at) })
}

// suspectReturn takes the next run. If that begins in a shadow, and is no plain restart or failover
// of the last one, it may be a copy of the log that was cut short. All that was written since is then taken for lost.
func (g *Lineage) suspectReturn(next *run) {
	if len(g.runs) == 0 {
		return
	}
	last := g.runs[len(g.runs)-1]
	seam, restored := next.Start, next.Start.Lacks(last.Held)
	if !next.History.Equal(last.History) {
		seam, restored = wal.SeamAt(next.History.Shared(last.History)), slices.Contains(next.History.Targeted, last.History.Timeline)
	}
	at := seam.Replayed
	for i := range g.runs {
		old := &g.runs[i]
		// To begin at the very end of the old log is hardly chance.
		returned := at >= old.Held && at > last.Held+stopBytes
		if !old.shadows(last.History, at) || !restored && !returned && at <= last.Held+switchBytes {
			continue
		}
		for j := range g.runs {
			if j != i && g.runs[j].History.Equal(last.History) {
				g.runs[j].cut(old.Wrote, true)
			}
		}
		if returned {
			old.Wrote, old.Kept = seam, seam
		}
	}
}
