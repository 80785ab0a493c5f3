package lineage

import (
	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/model/wal"
)

// SurvivingRuns returns what the board needs of the last runs, the newest first.
func (v *Log) SurvivingRuns() []board.Run {
	runs := make([]board.Run, 0, board.MaxRuns)
	for i := len(v.Lineage.runs) - 1; i >= 0 && len(runs) < board.MaxRuns; i-- {
		runs = append(runs, v.surviving(i))
	}
	return runs
}

// surviving returns the stretch of a run's log in which judge finds every part familiar, and settle and place move none.
func (v *Log) surviving(i int) board.Run {
	g := &v.Lineage
	r := &g.runs[i]
	end, onHistory := v.History.End(r.History.Timeline)
	ofThisLog := onHistory && r.History.System == v.History.System && !g.upgraded(r)
	awaited := g.unverified.ofCurrent || (g.unverified.ofEarlier && r.name != g.Current)
	if !ofThisLog || awaited || (!g.isCurrent(i) && g.hasNamesake(i)) {
		return board.Run{Name: r.name, Timeline: r.History.Timeline, Since: wal.Never}
	}
	sure := r.suspected.Min(wal.SeamAt(min(end, r.shared)))
	wrote, kept := sure.Min(r.seam(true)), sure.Min(r.seam(false))
	return board.Run{Name: r.name, Mark: g.markOf(r), Timeline: r.History.Timeline, Since: max(r.since, r.floor, r.RolledBack),
		Wrote: min(wrote.Replayed, wrote.Resumed, g.recordedEnd(r.name)), Kept: min(kept.Replayed, kept.Resumed)}
}

// hasNamesake reports whether a run's server has had another database, or another history, on the same timeline.
func (g *Lineage) hasNamesake(i int) bool {
	for j := range g.runs {
		if j != i && g.runs[j].name == g.runs[i].name && g.runs[j].History.Timeline == g.runs[i].History.Timeline {
			return true
		}
	}
	return false
}
