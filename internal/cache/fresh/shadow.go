package fresh

import (
	"slices"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/wal"
)

// A restore leaves two logs at the same positions of one timeline: the one that it cut short, and the one written since.
// Those positions are the restore's shadow. A later run that begins there may have either log, since copies of the first may remain.

// stopBytes is ample for what an idle server logs between its last probe and the end of its shutdown.
const stopBytes wal.LSN = 4096

// switchBytes is ample if the shutdown also switches segments.
func (g *Lineage) switchBytes() wal.LSN { return g.segment() + stopBytes }

// cutShort reports whether a later run discarded some of the run's log.
func (r *run) cutShort() bool { return r.Wrote.Lacks(r.Held) }

// branch is where the surviving log leaves the run's.
func (r *run) branch() wal.Seam {
	if r.Forsaken() {
		return r.Kept
	}
	return r.Wrote
}

// shadows reports whether a restore cut the run's log short, and a copy of it may have ended at a position past that.
func (r *run) shadows(history wal.History, at wal.LSN) bool {
	return r.History.Equal(history) && r.cutShort() && r.branch().Resumed < at && at <= r.Held+stopBytes
}

// endsNear reports whether a position is where the run's log would end if it had been idle since its last probe.
func (r *run) endsNear(at wal.LSN) bool { return r.Held <= at && at <= r.Held+stopBytes }

// mayStopAt reports whether a clean shutdown could take a run's log to a position. With archiving it switches
// segments, so that any two logs end at the same byte.
func (g *Lineage) mayStopAt(r *run, at wal.LSN) bool {
	return at <= r.Held+stopBytes || at <= r.Held+g.switchBytes() && at%g.segment() <= stopBytes
}

// Shadowed reports whether a position of the history that the node follows is in the shadow of a restore.
func (g *Lineage) Shadowed(at wal.LSN) bool {
	return slices.ContainsFunc(g.runs, func(r run) bool { return r.shadows(g.history, at) })
}

// suspectReturn takes the next run. If that continues a log which was cut short, that log is back. If it begins in a shadow,
// and is no plain restart or failover of the last one, it may have either log. Both are then taken for lost.
func (g *Lineage) suspectReturn(next *run) {
	if len(g.runs) == 0 {
		return
	}
	last := g.runs[len(g.runs)-1]
	for _, r := range g.runs {
		if r.History.Equal(next.History) && !next.History.Descends(last.History) {
			last = r // It has gone back to an earlier timeline.
		}
	}
	seam, restored := next.Start, next.Start.Lacks(last.Held)
	if !next.History.Equal(last.History) {
		seam, restored = wal.SeamAt(next.History.Shared(last.History)), slices.Contains(next.History.Targeted, last.History.Timeline)
	}
	at := seam.Replayed
	for i, old := range slices.Backward(g.runs) {
		if old.History.Equal(last.History) && g.continues(i, &last, next, at, restored) {
			g.goBackTo(i).cut(seam, true)
			return
		}
	}
	if restored && g.beganAt(last.History, at) {
		return
	}
	for i := range g.runs {
		old := g.runs[i]
		if !old.shadows(last.History, at) || !restored && at <= last.Held+g.switchBytes() {
			continue
		} else if !restored {
			// Other nodes may have seen more of the last run.
			g.runs[g.index(&last.Run)].Suspect(protocol.Suspicion{Branch: old.branch(), Unless: at - g.switchBytes()})
			continue
		}
		for j := range g.runs {
			if j != i && g.runs[j].History.Equal(last.History) {
				g.runs[j].cut(old.branch(), true)
			}
		}
	}
}

// weighSuspicions works out where the suspicions that no node has lifted would cut each run.
func (g *Lineage) weighSuspicions() {
	for i := range g.runs {
		g.runs[i].suspected = whole
	}
	for i, last := range g.runs {
		if last.Suspicion.Unless == 0 || g.reach(i) >= last.Suspicion.Unless {
			continue
		}
		for j := range g.runs {
			if r := &g.runs[j]; !g.isCurrent(j) && r.History.Equal(last.History) {
				r.suspected = r.suspected.Min(last.Suspicion.Branch)
			}
		}
	}
}

// reach returns how far a run's log was seen to get before the current run, through any plain restarts.
func (g *Lineage) reach(i int) wal.LSN {
	reach := g.runs[i].Held
	for j := i + 1; j < len(g.runs) && !g.isCurrent(j); j++ {
		r := &g.runs[j]
		if r.History.Equal(g.runs[i].History) && !r.Forsaken() && !r.Start.Lacks(reach) && r.Start.Replayed <= reach+g.switchBytes() {
			reach = max(reach, r.Held)
		}
	}
	return reach
}

// affirm turns the suspicions that stand into cuts, once the run that they are about has ended.
func (g *Lineage) affirm() {
	g.runs = slices.Clone(g.runs)
	for i := range g.runs {
		r := &g.runs[i]
		r.cut(r.suspected, true)
		r.Suspicion, r.suspected = protocol.Suspicion{}, whole
	}
}

// beganAt reports whether a run of the surviving log began at this very byte, as it does if a copy was made of the stopped server.
func (g *Lineage) beganAt(history wal.History, at wal.LSN) bool {
	return slices.ContainsFunc(g.runs, func(r run) bool { return r.History.Equal(history) && r.Start.Replayed == at && r.Wrote.Replayed >= at })
}

// continues reports whether the next run, which begins at a position, does so on the log of one that was cut short.
func (g *Lineage) continues(i int, last, next *run, at wal.LSN, restored bool) bool {
	old := &g.runs[i]
	restarted, plain := next.History.Equal(last.History), !restored && g.mayStopAt(last, at)
	switch {
	case at < old.Held || at <= old.branch().Resumed:
		return false
	case !restarted && plain:
		return false
	case old.cutShort() && next.member != "" && next.member == old.member && next.member != last.member &&
		(old.endsNear(at) || restarted && !old.Forsaken() && last.Held+stopBytes < at && at <= old.Held+g.switchBytes()):
		// Its own server has restarted, while a copy ran elsewhere. Short of the copy's end, it may have been given that log.
		return true
	case plain, restored && g.beganAt(last.History, at):
		return false
	}
	// To begin at the very end of the old log is hardly chance. If the last log is longer, that must hold to the byte.
	if old.cutShort() && old.endsNear(at) && !restored {
		return true
	}
	for _, after := range g.runs[i+1:] {
		if after.History.Equal(old.History) && after.Forsaken() == old.Forsaken() {
			return after.Start.Replayed == at && after.cutShort() && (!old.Forsaken() || old.endsNear(at))
		}
	}
	return false
}

// goBackTo notes that the store has the whole log of a run again, and returns that run.
func (g *Lineage) goBackTo(i int) *run {
	back, branch := g.runs[i], g.runs[i].branch()
	back.Wrote, back.Kept = whole, whole
	if g.runs[i].Forsaken() {
		// The order of the others says nothing of its log, so it is like one more restore.
		g.runs = slices.Delete(g.runs, i, i+1)
		for j := range g.runs {
			if r := &g.runs[j]; r.History.Equal(back.History) {
				r.cut(branch, true)
			}
		}
		g.runs = append(g.runs, back)
		return &g.runs[len(g.runs)-1]
	}
	g.runs[i] = back
	var (
		line   []*run
		undone []wal.LSN
		parted = whole
	)
	for j := range g.runs {
		r := &g.runs[j]
		if !r.History.Equal(back.History) {
			continue
		} else if j > i && !r.Forsaken() {
			parted = parted.Min(r.Start)
			r.Wrote, r.Kept = wal.Seam{}, parted
		}
		if r.Forsaken() {
			undone = append(undone, r.Start.Replayed)
		} else {
			line = append(line, r)
		}
	}
	mend(line, undone)
	return &g.runs[i]
}

// pinStart lowers the start of the current run to where it is held to have cut the log short. The node may have
// that only from others, or by suspicion, and mend needs it once another run has cut the log shorter still.
func (g *Lineage) pinStart() {
	current := &g.runs[len(g.runs)-1]
	for _, r := range slices.Backward(g.runs[:len(g.runs)-1]) {
		if r.History.Equal(current.History) && !r.Forsaken() {
			if r.cutShort() {
				current.Start = current.Start.Min(r.Wrote)
			}
			return
		}
	}
}

// mend takes runs that followed each other, and gives them back the log that forsaken ones had cut at some positions.
func mend(line []*run, undone []wal.LSN) {
	wrote, kept := whole, whole
	for i, r := range slices.Backward(line) {
		if slices.Contains(undone, r.Wrote.Replayed) && wrote.Replayed > r.Wrote.Replayed {
			r.Wrote = wrote
		}
		if slices.Contains(undone, r.Kept.Replayed) && kept.Replayed > r.Kept.Replayed {
			r.Kept = kept
		}
		if wrote = wrote.Min(r.Start); i > 0 && r.Start.Lacks(line[i-1].Held) {
			kept = kept.Min(r.Start)
		}
	}
}
