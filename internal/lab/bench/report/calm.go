package report

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/workload"
)

// periodLength divides a run into at most about a hundred periods.
func periodLength(w *workload.Workload) time.Duration {
	return max(5*time.Second, (w.Duration.Duration() / 100).Truncate(time.Second))
}

// Period holds the latencies of a few seconds.
type Period struct {
	Single Histogram `json:"single"`
	// Bare has round trips over the same network, with no cache at either end.
	Bare Histogram `json:"bare"`
}

func (p *Period) merge(other *Period) {
	p.Single.merge(&other.Single)
	p.Bare.merge(&other.Bare)
}

func (t *Tally) period(due time.Duration) *Period {
	return &t.Periods[min(int(due/t.periodLength), len(t.Periods)-1)]
}

// RoundTrip counts a bare round trip.
func (t *Tally) RoundTrip(sent, latency time.Duration) {
	if sent >= 0 {
		t.period(sent).Bare.Add(latency)
	}
}

// Stretch sums up the reads of all shards in one period or several.
type Stretch struct {
	Seconds float64 `json:"seconds"`
	// Absorbed and Late are shares of the keys asked for.
	Absorbed    float64 `json:"absorbed"`
	Late        float64 `json:"late"`
	RefusedKeys int64   `json:"refused_keys"`
	Single      Latency `json:"single"`
	Bare        Latency `json:"bare,omitzero"`
}

// followPeriods sums up each period, and then all those that no fault touched.
func (res *Result) followPeriods(w *workload.Workload) {
	r, length, end := res.Record, periodLength(w), w.Duration.Duration()
	var calm []time.Duration
	for from := time.Duration(0); from < end; from += length {
		res.Periods = append(res.Periods, r.stretch(w, from))
		if !slices.ContainsFunc(res.Faults, func(f FaultCost) bool { return f.touches(from, from+length) }) {
			calm = append(calm, from)
		}
	}
	res.Calm = r.stretch(w, calm...)
	for i := range res.Faults {
		f := &res.Faults[i]
		f.LostWhenCalm = res.Calm.Late * (f.until - f.At.Duration()).Seconds()
		if res.Calm.Bare.Count > 0 && len(f.Affected(r.Run.Shards)) == r.Run.Shards {
			f.Slow = r.slowCost(w, f, slowTrips*res.Calm.Bare.P99, calm)
		}
	}
}

// slowTrips is how many of the network's slowest round trips a read may take.
const slowTrips = 3

// SlowCost is a fault's lost traffic by a limit that suits the network. Where many round trips take over OnTime, FaultCost.Lost shows nothing.
// It counts single gets, in the whole periods that the fault touches.
type SlowCost struct {
	// Limit is slowTrips times the calm p99 of a bare round trip.
	Limit        Millis  `json:"limit_ms"`
	Lost         float64 `json:"lost_s"`
	LostWhenCalm float64 `json:"calm_lost_s"`
}

func (r *Record) slowCost(w *workload.Workload, f *FaultCost, limit Millis, calm []time.Duration) *SlowCost {
	cost, length := &SlowCost{Limit: limit}, periodLength(w)
	var whenCalm Histogram
	for _, from := range calm {
		whenCalm.merge(&r.Traffic.Periods[from/length].Single)
	}
	for from := f.At.Duration().Truncate(length); from < f.until; from += length {
		seconds := (min(from+length, w.Duration.Duration()) - from).Seconds()
		cost.Lost += seconds * r.Traffic.Periods[from/length].Single.shareOver(limit)
		cost.LostWhenCalm += seconds * whenCalm.shareOver(limit)
	}
	return cost
}

func (r *Record) stretch(w *workload.Workload, starts ...time.Duration) (s Stretch) {
	var counts Counts
	var latencies Period
	var origin float64
	for _, from := range starts {
		to := min(from+periodLength(w), w.Duration.Duration())
		s.Seconds += (to - from).Seconds()
		counts.Add(r.Traffic.Sum(AllShards, from, to))
		origin += r.originReads(AllShards, from, to)
		latencies.merge(&r.Traffic.Periods[from/periodLength(w)])
	}
	s.Absorbed = ratio(float64(counts.Asked-counts.Refused)-origin, counts.Asked)
	s.Late, s.RefusedKeys = ratio(counts.Late, counts.Asked), counts.Refused
	s.Single, s.Bare = latencies.Single.Summary(), latencies.Bare.Summary()
	return s
}

// warmAfter returns the time from a moment until some shards absorb 95% for 3 s in a row, or nil if they never do.
func (r *Record) warmAfter(covers func(shard int) bool, from, runEnd time.Duration) *float64 {
	const streak = 3 * time.Second
	since := from.Truncate(time.Second)
	for at := since; at+time.Second <= runEnd; at += time.Second {
		if r.absorbed(covers, at, at+time.Second) < recovered {
			since = at + time.Second
		} else if at+time.Second-since >= streak {
			return new(max(0, since-from).Seconds())
		}
	}
	return nil
}
