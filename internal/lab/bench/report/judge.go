package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/workload"
)

// Result is the verdict on a run. Figures leave out warm-up; violations and OriginPeak do not.
type Result struct {
	Name string `json:"name"`
	// Pass says that the Verdict is Passed.
	Pass    bool    `json:"pass"`
	Verdict Verdict `json:"verdict"`
	// Failures gives every reason, besides violations, why the run is no pass.
	Failures   []string       `json:"failures"`
	Violations int            `json:"violations"`
	Findings   check.Findings `json:"findings"`

	// Absorbed and Refused are shares of the keys asked for.
	Absorbed    float64 `json:"absorbed"`
	Refused     float64 `json:"refused"`
	P50         Millis  `json:"p50_ms"`
	P99         Millis  `json:"p99_ms"`
	MultiP99    Millis  `json:"multi_p99_ms"`
	OriginLimit int     `json:"origin_limit"`
	OriginPeak  int64   `json:"origin_peak"`
	// OriginPeakAtMost allows for the error of the members' clocks.
	OriginPeakAtMost int64 `json:"origin_peak_at_most"`

	// OriginMean is the mean over all shards and seconds. Like the peak, it counts a list by its weight.
	OriginMean float64 `json:"origin_mean"`

	// Local is the share of keys that were answered from a node's shared memory.
	Local           float64 `json:"local"`
	ReadsPerSecond  float64 `json:"reads_per_s"`
	WritesPerSecond float64 `json:"writes_per_s"`
	CPU             CPU     `json:"cpu_s"`
	// ReadsPerCore is the keys answered for each CPU second of the nodes and the bench together.
	ReadsPerCore float64 `json:"reads_per_core_s"`

	// WarmAfter is the time from the start of warm-up until the shards absorb 95% for 3 s in a row. It is nil if they never do.
	WarmAfter *float64 `json:"warm_after_s"`
	// Calm sums up those of the Periods in which no fault's cost is counted.
	Calm    Stretch   `json:"calm"`
	Periods []Stretch `json:"periods"`

	Latency map[string]Latency `json:"latency"`
	Watches *WatchResult       `json:"watches,omitempty"`
	Faults  []FaultCost        `json:"faults"`
	Expect  []Limit            `json:"expect"`
	Series  []Series           `json:"series"`
	Record  *Record            `json:"record"`
}

// Limit is one limit of an expect, and what was measured.
type Limit struct {
	Window   string  `json:"window"`
	Key      string  `json:"key"`
	Limit    float64 `json:"limit"`
	Measured float64 `json:"measured"`
	Met      bool    `json:"met"`
}

// Series follows one shard, second by second, from warm-up on.
type Series struct {
	Shard   int     `json:"shard"`
	From    int     `json:"from_s"`
	Asked   []int64 `json:"asked"`
	Late    []int64 `json:"late"`
	Refused []int64 `json:"refused"`
	Origin  []int64 `json:"origin"`
	Writes  []int64 `json:"writes"`
}

// Judge works out the verdict on the whole record of a run.
func Judge(r *Record) (*Result, error) {
	w, err := r.Run.Scaled()
	if err != nil {
		return nil, err
	}
	t, end := r.Traffic, w.Duration.Duration()
	total := t.Sum(AllShards, 0, end)
	res := &Result{
		Name: w.Name, Verdict: Passed, Failures: []string{}, Record: r,
		Absorbed: r.absorbed(AllShards, 0, end), Refused: ratio(total.Refused, total.Asked), Local: ratio(r.LocalReads.Local, r.LocalReads.All),
		P50: t.Latencies[Single].Percentile(50), P99: t.Latencies[Single].Percentile(99), MultiP99: t.Latencies[Multi].Percentile(99),
		OriginLimit:     w.OriginLimit,
		ReadsPerSecond:  ratio(total.Asked, end.Seconds()),
		WritesPerSecond: ratio(total.Writes-total.Unacknowledged, end.Seconds()),
		CPU:             r.CPU, ReadsPerCore: ratio(total.Asked-total.Refused, r.CPU.Nodes+r.CPU.Bench),
		Latency: map[string]Latency{}, Faults: []FaultCost{},
	}
	for _, problem := range r.Problems {
		res.fail("%s", problem)
	}
	for class := range classes {
		res.Latency[class.String()] = t.Latencies[class].Summary()
	}
	res.Findings.Merge(r.Findings)
	res.followShards(end)
	res.costFaults(w)
	res.followPeriods(w)
	res.WarmAfter = r.warmAfter(AllShards, -w.Warmup.Duration(), end)
	res.checkLoad(w, total)
	res.checkGroups(w)
	for i, e := range w.Expect {
		res.checkExpect(e, &t.Windows[i], cmp.Or(e.To, w.Duration))
	}
	res.judgeWatches(w)
	res.conclude()
	return res, nil
}

func ratio[A, B int64 | float64](a A, b B) float64 {
	if b == 0 {
		return 0
	}
	return float64(a) / float64(b)
}

func (r *Record) absorbed(covers func(int) bool, from, to time.Duration) float64 {
	c := r.Traffic.Sum(covers, from, to)
	return ratio(float64(c.Asked-c.Refused)-r.originReads(covers, from, to), c.Asked)
}

// followShards builds the series, and checks the origin limit in every second, whenever it starts.
func (res *Result) followShards(end time.Duration) {
	r := res.Record
	for shard := range r.Run.Shards {
		s := Series{Shard: shard, From: int(r.Traffic.From / time.Second)}
		members := r.weightedReads(shard)
		for at := r.Traffic.From; at < end; at += time.Second {
			only := func(other int) bool { return other == shard }
			c, origin := r.Traffic.Sum(only, at, at+time.Second), int64(r.originReads(only, at, at+time.Second))
			busiest := r.busiestSecond(members, at)
			s.Asked, s.Late, s.Refused = append(s.Asked, c.Asked), append(s.Late, c.Late), append(s.Refused, c.Refused)
			s.Origin, s.Writes = append(s.Origin, origin), append(s.Writes, c.Writes-c.Unacknowledged)
			res.OriginPeak, res.OriginPeakAtMost = max(res.OriginPeak, busiest.keys), max(res.OriginPeakAtMost, busiest.most)
			if busiest.least > int64(res.OriginLimit) {
				res.Findings.Add(check.OriginLimit, fmt.Sprintf("shard %d was asked for %d keys in the second from %g s; its limit is %d",
					shard, busiest.least, busiest.start.Seconds(), res.OriginLimit))
			}
		}
		for _, o := range members {
			res.OriginMean += o.between(0, end) / end.Seconds() / float64(r.Run.Shards)
		}
		res.Series = append(res.Series, s)
	}
}

// checkLoad fails a run that did not put the whole load on the cache.
func (res *Result) checkLoad(w *workload.Workload, total Counts) {
	r, t := res.Record, res.Record.Traffic
	if want := r.Run.Generators + r.Run.Hosts; len(r.Parts) != want {
		res.fail("only %d of the run's %d generators and hosts are in the record", len(r.Parts), want)
	}
	if total.Asked == total.Refused {
		res.fail("no read was answered")
	}
	if behind := ratio(t.Behind, t.Calls); behind > 0.01 {
		res.fallBehind("the generator could not keep up: %.1f%% of its calls were sent over %v late; lower --scale", 100*behind, SendSlack)
	}
	var calm Counts
	faults := w.Timetable(r.Run.Shards, r.Run.Nodes)
	for at := workload.Seconds(0); at < w.Duration; at++ {
		calm.Add(t.Sum(func(shard int) bool {
			return !slices.ContainsFunc(faults, func(f workload.Fault) bool { return stopsWrites(f, shard, at) })
		}, at.Duration(), (at + 1).Duration()))
	}
	if lost := ratio(calm.Unacknowledged, calm.Writes); lost > 0.05 {
		res.fail("the store could not keep up: %.1f%% of the writes to healthy shards were not acknowledged; lower --scale", 100*lost)
	}
}

// stopsWrites reports whether a fault excuses failed writes to a shard in the second from at.
func stopsWrites(f workload.Fault, shard int, at workload.Seconds) bool {
	kinds := []workload.Kind{workload.PrimaryCrash, workload.PrimaryPause, workload.PrimaryCutoff,
		workload.PrimaryZombie, workload.Switchover, workload.BulkTxn, workload.RangeMove}
	outage := f.For + f.Hold
	if f.PromoteAfter != nil {
		outage = *f.PromoteAfter
	}
	struck := slices.Contains(kinds, f.Do) && f.Shard == shard || f.Do == workload.ZoneLoss
	return struck && at+1 > f.At && at < f.At+outage+aftermath
}

func (res *Result) checkExpect(e workload.Expect, window *Window, to workload.Seconds) {
	name := fmt.Sprintf("%g to %g s", e.From, to)
	if len(e.Shards) > 0 {
		name += fmt.Sprintf(", shards %v", e.Shards)
	}
	if len(e.ExceptShards) > 0 {
		name += fmt.Sprintf(", except shards %v", e.ExceptShards)
	}
	c := res.Record.Traffic.Sum(e.Covers, e.From.Duration(), to.Duration())
	if c.Asked == 0 {
		res.fail("%s: the expect covers no read", name)
		return
	}
	for _, l := range []struct {
		key      string
		limit    *float64
		measured float64
		isFloor  bool
	}{
		{"min_absorbed", e.MinAbsorbed, res.Record.absorbed(e.Covers, e.From.Duration(), to.Duration()), true},
		{"max_refused", e.MaxRefused, ratio(c.Refused, c.Asked), false},
		{"p50_ms", e.P50MS, float64(window.Single.Percentile(50)), false},
		{"p99_ms", e.P99MS, float64(window.Single.Percentile(99)), false},
		{"max_ms", e.MaxMS, float64(window.Single.Percentile(100)), false},
		{"multi_p99_ms", e.MultiP99MS, float64(window.Multi.Percentile(99)), false},
	} {
		res.checkLimit(name, l.key, l.limit, l.measured, l.isFloor)
	}
}

func (res *Result) checkLimit(window, key string, limit *float64, measured float64, isFloor bool) {
	if limit == nil {
		return
	}
	met := measured == *limit || measured > *limit == isFloor
	res.Expect = append(res.Expect, Limit{window, key, *limit, measured, met})
	if !met {
		res.fail("%s: %s is %g, but the run gave %.4g", window, key, *limit, measured)
	}
}
