package report

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/workload"
)

const (
	// aftermath is how long after a fault's end its cost is still counted.
	aftermath workload.Seconds = 10
	// startSlack is how late a fault may start before it counts as skipped.
	startSlack workload.Seconds = 1
	// recovered is the share absorbed at which a cache counts as warm again.
	recovered = 0.95
)

// FaultCost is what a fault did to the reads on the shards it affects, from its start until
// aftermath after its end.
type FaultCost struct {
	workload.Fault
	// Lost is the reads not answered within OnTime, in seconds of those shards' traffic.
	Lost    float64 `json:"lost_s"`
	Refused float64 `json:"refused"`
	// RefusedKeys is Refused as a count.
	RefusedKeys int64 `json:"refused_keys"`
	// RefusedBeyondOutage is Refused in seconds of traffic, less the time for which the fault keeps every node down.
	RefusedBeyondOutage float64 `json:"refused_beyond_outage_s"`
	// LostElsewhere is Lost for the other shards.
	LostElsewhere float64 `json:"others_lost_s"`
	// LostWhenCalm is what as long a time loses with no fault.
	LostWhenCalm float64 `json:"calm_lost_s"`
	// Slow is set for a fault of all shards, in a run that timed bare round trips.
	Slow *SlowCost `json:"slow,omitempty"`
	// OriginRise is origin reads as a share of keys asked for, less the same in the 5 s before.
	OriginRise float64 `json:"origin_rise"`
	// Recovery is the time from the fault's end until the shards absorb 95% for 3 s in a row. It is
	// nil if they never do.
	Recovery *float64 `json:"recovery_s"`

	until time.Duration
}

// touches reports whether the cost is counted in any part of a window.
func (f FaultCost) touches(from, to time.Duration) bool {
	return f.At.Duration() < to && from < f.until
}

func (res *Result) costFaults(w *workload.Workload) {
	r := res.Record
	for i, f := range w.Timetable(r.Run.Shards, r.Run.Nodes) {
		ran, end := false, f.At+f.For
		for _, run := range r.Faults {
			if run.Index != i {
				continue
			}
			ran = true
			if run.Error != "" {
				res.fail("%s at %g s failed: %s", f, f.At, run.Error)
			} else if run.Started > f.At+startSlack {
				res.fallBehind("%s at %g s started only at %.1f s", f, f.At, run.Started)
			}
			if f.Do == workload.BulkTxn || f.Do == workload.AllNodesRestart {
				end = max(end, run.Ended)
			}
		}
		if !ran {
			res.fail("%s at %g s did not run", f, f.At)
		}
		res.Faults = append(res.Faults, r.cost(f, end.Duration(), w.Duration.Duration()))
	}
}

// outage is how long a fault leaves no node running. A restart has none: a node's stop and start are its own doing.
func outage(f workload.Fault) workload.Seconds {
	if f.Do == workload.AllNodesKill {
		return f.For
	}
	return 0
}

func (r *Record) cost(f workload.Fault, faultEnd, runEnd time.Duration) FaultCost {
	shards := f.Affected(r.Run.Shards)
	affected := func(shard int) bool { return slices.Contains(shards, shard) }
	// Origin reads are counted where they arrive, and those of a moved range arrive elsewhere.
	involved := func(shard int) bool { return affected(shard) || f.Do == workload.RangeMove && shard == f.ToShard }
	from, to := f.At.Duration(), min(faultEnd+aftermath.Duration(), runEnd)
	lost := func(c Counts) float64 { return ratio(c.Late, c.Asked) * (to - from).Seconds() }
	originShare := func(from, to time.Duration) float64 {
		return ratio(r.originReads(involved, from, to), r.Traffic.Sum(involved, from, to).Asked)
	}
	c := r.Traffic.Sum(affected, from, to)
	return FaultCost{
		Fault: f, Lost: lost(c), Refused: ratio(c.Refused, c.Asked), RefusedKeys: c.Refused,
		RefusedBeyondOutage: max(0, ratio(c.Refused, c.Asked)*(to-from).Seconds()-float64(outage(f))),
		LostElsewhere:       lost(r.Traffic.Sum(func(shard int) bool { return !affected(shard) }, from, to)),
		OriginRise:          originShare(from, to) - originShare(from-5*time.Second, from),
		Recovery:            r.warmAfter(involved, faultEnd, runEnd), until: to,
	}
}
