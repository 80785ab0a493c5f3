package lineage

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// When the primary has been out of sight, keepers read its physical log to see whether it is the one that the node knew: see
// follow's lookback.go. A part that the answer bears on is in doubt until then. The answer changes the runs, so Judge needs no case for it.

// unverified says which parts await such an answer. The zero value says that none does.
type unverified struct {
	// ofCurrent stands for all parts of the current run, and ofEarlier for those of other runs past recorded.
	ofCurrent, ofEarlier bool
	recorded             wal.LSN
	// runs are those that the node knew when it asked.
	runs []origin.ServerTime
}

func (g *Lineage) awaitsLookback(part *token.Part) bool {
	if part.Incarnation == g.Current {
		return g.unverified.ofCurrent && !part.Open()
	}
	return g.unverified.ofEarlier && !part.Open() && part.Place().LSN > g.unverified.recorded
}

// DoubtCurrent holds the parts of the current run, whose machine may have been rolled back.
func (g *Lineage) DoubtCurrent() { g.unverified = unverified{ofCurrent: true} }

// DoubtEarlier holds the parts of earlier runs that the notes do not vouch for. The last that the node knew booted at a time, and began at a position.
func (g *Lineage) DoubtEarlier(booted origin.ServerTime, began wal.LSN) {
	g.unverified = unverified{ofEarlier: true}
	for _, r := range g.runs {
		g.unverified.runs = append(g.unverified.runs, r.Booted)
	}
	for _, note := range g.notes[:max(0, len(g.notes)-1)] {
		if !note.Replaced && (note.Booted == booted || note.Began <= began) {
			g.unverified.recorded = max(note.Began, note.Reach)
		}
	}
}

// EndDoubt lets the parts be judged again.
func (g *Lineage) EndDoubt() { g.unverified = unverified{} }

// KeepOnlyRecorded cuts the earlier runs back to what the notes vouch for. It comes between DoubtEarlier and EndDoubt.
//
// The answer says nothing of a run that the node has heard of only since it asked. That may be the very restore that took
// the landmark away, and the nodes that saw it have looked back for themselves.
func (g *Lineage) KeepOnlyRecorded() {
	g.editEarlier(func(r *run) {
		if slices.Contains(g.unverified.runs, r.Booted) {
			r.cut(wal.SeamAt(g.unverified.recorded), false)
		}
	})
}

// Retrace notes that the log has a landmark, and has what an earlier run wrote from there on. Interrupted is as in origin.LookbackResult.
func (g *Lineage) Retrace(booted origin.ServerTime, landmark, interrupted wal.LSN) {
	g.editEarlier(func(r *run) {
		if r.Booted != booted {
			return
		}
		r.Watched = r.Watched || landmark > r.Start.Resumed
		if interrupted != 0 {
			r.Interrupted = interrupted
			r.cut(wal.SeamAt(interrupted), false)
		}
	})
}

// NextFile returns where the file of the log begins that follows the one with a position.
func (g *Lineage) NextFile(lsn wal.LSN) wal.LSN { return lsn - lsn%g.segment() + g.segment() }

// Watched reports whether some node saw an earlier run give way to the next.
func (g *Lineage) Watched(booted origin.ServerTime) bool {
	return slices.ContainsFunc(g.runs, func(r run) bool { return r.Booted == booted && r.Watched })
}

// editEarlier changes each earlier run of the present database system.
func (g *Lineage) editEarlier(change func(*run)) {
	g.edit()
	for i := range g.runs {
		if r := &g.runs[i]; !g.isCurrent(i) && r.History.System == g.history.System {
			change(r)
		}
	}
	g.measure()
}
