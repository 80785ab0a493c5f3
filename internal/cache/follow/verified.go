package follow

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// verifiedRuns lets a node overrule a keeper that doubts a promotion only because it came too late, or was cut off:
//
//  1. A keeper verifies that a replica has all that the node has applied. It then loses the store.
//  2. The replica is detached, so a stand-in can no longer verify it, and is promoted.
//  3. The stand-in says that the new primary may have another log. The node knows that it has not.
type verifiedRuns struct {
	// known is by member, under the present incarnation.
	known []protocol.VerifiedRun
	// proved are the runs that had all that the node kept at the last fork.
	proved []origin.ServerTime
}

// note takes the verified runs of a report about the node's own incarnation.
func (h *verifiedRuns) note(reported []protocol.VerifiedRun) {
	for i, run := range reported {
		if i == len(h.known) {
			h.known = append(h.known, run)
		} else if run.Held >= h.known[i].Held {
			h.known[i] = run
		}
	}
}

// holding returns the runs that have the log as far as a position.
func (h *verifiedRuns) holding(lsn wal.LSN) (runs []origin.ServerTime) {
	for _, run := range h.known {
		if lsn != 0 && run.Held >= lsn {
			runs = append(runs, run.Booted)
		}
	}
	return runs
}

// overrule returns a report without a doubt that the node can rule out. Log that was seen to be missing is no doubt.
func (h *verifiedRuns) overrule(report *protocol.Report) *protocol.Report {
	if !report.Incarnation.Doubted || !slices.Contains(h.proved, report.Incarnation.Booted) {
		return report
	}
	cleared := *report
	cleared.Incarnation.Lost, cleared.Incarnation.Doubted = false, false
	return &cleared
}
