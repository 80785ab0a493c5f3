package report

import (
	"fmt"

	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/workload"
)

// Groups is what came of a workload's transactions after warm-up.
type Groups struct {
	Writes int64                           `json:"writes"`
	Reads  map[check.GroupRead]*GroupReads `json:"reads"`
	// Reread counts the snapshots that took more than one round.
	Reread int64 `json:"reread"`
}

// GroupReads counts the calls of one kind. Torn counts those whose rows were of different commits.
type GroupReads struct {
	Latencies Histogram `json:"latencies"`
	Calls     int64     `json:"calls"`
	Refused   int64     `json:"refused"`
	Torn      int64     `json:"torn"`
	// LastError is that of a refusal.
	LastError string `json:"last_error,omitempty"`
}

// Of returns the counts of one kind.
func (g *Groups) Of(how check.GroupRead) *GroupReads {
	if g.Reads == nil {
		g.Reads = map[check.GroupRead]*GroupReads{}
	}
	if g.Reads[how] == nil {
		g.Reads[how] = new(GroupReads)
	}
	return g.Reads[how]
}

func (g *Groups) merge(other *Groups) {
	g.Writes, g.Reread = g.Writes+other.Writes, g.Reread+other.Reread
	for how, theirs := range other.Reads {
		ours := g.Of(how)
		ours.Latencies.merge(&theirs.Latencies)
		ours.Calls, ours.Refused, ours.Torn = ours.Calls+theirs.Calls, ours.Refused+theirs.Refused, ours.Torn+theirs.Torn
		ours.LastError = max(ours.LastError, theirs.LastError)
	}
}

func (g *Groups) oneRound() float64 { return 1 - ratio(g.Reread, g.Of(check.Snapshot).Calls) }

// checkGroups fails a run that did not send its transactions, or missed their limits.
func (res *Result) checkGroups(w *workload.Workload) {
	t, g := w.Transactions, &res.Record.Groups
	if t == nil {
		return
	}
	if g.Writes == 0 && t.Writes+t.HotWrites > 0 {
		res.fail("no transaction of several rows was committed")
	}
	for how, rate := range map[check.GroupRead]float64{check.Snapshot: t.Snapshots, check.CausalGets: t.Causal} {
		reads := g.Of(how)
		if refused := ratio(reads.Refused, reads.Calls); rate > 0 && reads.Calls == reads.Refused {
			res.fail("no %s read was answered: %s", how, reads.LastError)
		} else if t.MaxRefused != nil && refused > *t.MaxRefused {
			res.fail("%d %s reads were refused, a share of %.5f, and transactions.max_refused is %g: %s", reads.Refused, how, refused, *t.MaxRefused, reads.LastError)
		}
	}
	if t.MinOneRound != nil && g.oneRound() < *t.MinOneRound {
		res.fail("%.4f of the snapshots took one round, and transactions.min_one_round is %g", g.oneRound(), *t.MinOneRound)
	}
}

// lines describes each kind of read that was made.
func (g *Groups) lines() (lines []string) {
	for _, how := range []check.GroupRead{check.Snapshot, check.CausalGets, check.MultiGet} {
		reads := g.Reads[how]
		if reads == nil || reads.Calls == 0 {
			continue
		}
		l := reads.Latencies.Summary()
		line := fmt.Sprintf("%s: %d calls, %d refused, p50 %v, p99 %v", how, reads.Calls, reads.Refused, l.P50, l.P99)
		switch how {
		case check.Snapshot:
			line += fmt.Sprintf(", %d torn, %.2f%% in one round", reads.Torn, 100*g.oneRound())
		case check.MultiGet:
			line += fmt.Sprintf(", %d torn", reads.Torn)
		case check.CausalGets:
		}
		lines = append(lines, line)
	}
	if lines != nil {
		lines = append(lines, fmt.Sprintf("%d commits", g.Writes))
	}
	return lines
}
