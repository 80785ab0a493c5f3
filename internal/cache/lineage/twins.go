package lineage

import (
	"slices"

	"github.com/freshet/freshet/internal/model/wal"
)

// Twins are two servers that were promoted at one position. They have the same history, and different logs:
//
//  1. B and C are both promoted at 100. Nodes follow B, and last see it at 200. C gives a token for 210.
//  2. B restarts at 220. The token would pass for that of a short run of B's server, which no node saw.
//  3. Or C restarts at 220 and is kept. That would pass for a restart of B.

// twinFork returns where a timeline begins that has been seen with two primaries, or Never.
func (g *Lineage) twinFork(timeline wal.Timeline) wal.LSN {
	for i := range g.runs {
		r := &g.runs[i]
		twinned := r.Twin != 0 || g.isCurrent(i) && g.progress.Twin != 0
		if twinned && r.History.System == g.history.System && r.History.Timeline == timeline {
			return r.History.Began()
		}
	}
	return wal.Never
}

// twinBranch returns where a new run leaves the log before it, if it may have that of a twin.
func (g *Lineage) twinBranch(next *run) wal.Seam {
	if g.index(&next.Run) >= 0 {
		return whole
	}
	for i := range g.runs {
		r := &g.runs[i]
		fork, at := r.History.Began(), min(next.Start.Replayed, next.History.Shared(r.History))
		twinReaches := r.Twin != 0 && fork < at && at <= r.Twin+g.SwitchBytes()
		last := predecessor(g.runs, next.History)
		// Once a run has left the twins' timeline, those that follow it have its log.
		settled := last.History.Shared(r.History) == at
		// A server that has been a replica since may have gone over to its twin's log.
		restarted := next.member == last.member && next.History.Equal(last.History)
		if twinReaches && !settled && !restarted {
			return wal.SeamAt(fork)
		}
	}
	return whole
}

// mayHaveLostToTwin reports whether the history may have left a run's timeline by another's log. The order in which nodes heard of the two does not tell.
func (g *Lineage) mayHaveLostToTwin(r *run) bool {
	fork := r.History.Began()
	return fork != 0 && r.Start.Replayed == fork && slices.ContainsFunc(g.runs, func(twin run) bool {
		return twin.Booted != r.Booted && twin.History.Equal(r.History) && twin.Start.Replayed == fork && r.shared <= twin.Held+g.SwitchBytes()
	})
}
