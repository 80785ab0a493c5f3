package report_test

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/report"
)

const (
	ms   = time.Millisecond
	base = `{name: judged, seed: 1, warmup_s: 2, duration_s: 30, min_shards: 1, min_nodes: 1, origin_limit: 50, cache_mb: 1,
data: {active: 1, cold: 1, absent: 1, row_bytes: [{share: 1, min: 1, max: 1}]},
reads: {rate: 100, zipf: 1}, writes: {rate: 100, zipf: 1}, sessions: {count: 1, token_share: 0}`
)

func quick(time.Duration, int) time.Duration { return ms }

// record has 100 reads and writes a second on each of two shards.
func record(t *testing.T, extra string, latency func(due time.Duration, shard int) time.Duration) *report.Record {
	t.Helper()
	r := &report.Record{Run: report.Run{Workload: base + extra + "}", Scale: 1, Shards: 2, Nodes: 1, Generators: 1}, Parts: []string{"generator 0"}}
	w, err := r.Run.Scaled()
	if err != nil {
		t.Fatal(err)
	}
	r.Traffic = report.NewTally(w, 2)
	for due := -2 * time.Second; due < 30*time.Second; due += 10 * ms {
		for shard := range 2 {
			r.Traffic.Sent(due, 0)
			r.Traffic.Get(report.Ordinary, due, shard, latency(due, shard))
			r.Traffic.Write(due, shard, ms)
		}
	}
	return r
}

func judge(t *testing.T, parts ...*report.Record) *report.Result {
	t.Helper()
	whole, err := report.Merge(parts)
	if err != nil {
		t.Fatal(err)
	}
	result, err := report.Judge(whole)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestLostSecondsCountOnlyTheFaultsShardsAndWindow(t *testing.T) {
	r := record(t, ", faults: [{at_s: 5, do: replica_loss, shard: 1, for_s: 3}]", func(due time.Duration, shard int) time.Duration {
		switch second := due / time.Second; {
		case shard == 1 && second == 5:
			return report.Unanswered
		case second == 4 || second == 17 || second == 18:
			return 11 * ms
		}
		return 10 * ms
	})
	r.Faults = []report.FaultRun{{Started: 5, Ended: 9}}
	result := judge(t, r)
	if cost := result.Faults[0]; !result.Pass || math.Abs(cost.Lost-2) > 1e-9 || math.Abs(cost.LostElsewhere-1) > 1e-9 || cost.RefusedKeys != 100 {
		t.Errorf("got %+v\n%s", cost, result)
	}
}

func TestOnlyTheTimeThatNodesAreKeptDownIsTakenOffTheRefusals(t *testing.T) {
	for fault, want := range map[string]float64{"all_nodes_kill, for_s: 2": 1, "all_nodes_restart": 4} {
		r := record(t, ", faults: [{at_s: 5, do: "+fault+"}]", func(due time.Duration, _ int) time.Duration {
			// The last second lies within the restart's aftermath, which begins when the nodes are ready.
			if slices.Contains([]time.Duration{5, 6, 7, 18}, due/time.Second) {
				return report.Unanswered
			}
			return ms
		})
		r.Faults = []report.FaultRun{{Started: 5, Ended: 9}}
		if got := judge(t, r).Faults[0].RefusedBeyondOutage; math.Abs(got-want) > 1e-9 {
			t.Errorf("%s: %g s were refused beyond the outage, want %g", fault, got, want)
		}
	}
}

func TestTheCalmStretchLeavesOutTheColdStartAndEachFault(t *testing.T) {
	// The fault's cost is counted from 6 s to 19 s, which touches three periods of six.
	r := record(t, ", faults: [{at_s: 6, do: replica_loss, shard: 1, for_s: 3}]", func(due time.Duration, _ int) time.Duration {
		switch {
		case due < -time.Second || due >= 5*time.Second && due < 20*time.Second:
			return report.Unanswered
		case due >= 27*time.Second:
			return 20 * ms
		}
		return ms
	})
	r.Faults = []report.FaultRun{{Started: 6, Ended: 9}}
	for sent, latency := range map[time.Duration]time.Duration{-time.Second: 90 * ms, time.Second: 2 * ms, 7 * time.Second: 90 * ms} {
		r.Traffic.RoundTrip(sent, latency)
	}
	result := judge(t, r)
	near := func(got report.Millis, want float64) bool { return math.Abs(float64(got)/want-1) < 0.02 }
	calm := result.Calm
	if calm.Seconds != 15 || calm.Absorbed != 1 || calm.RefusedKeys != 0 || calm.Late != 0.2 || !near(calm.Single.P99, 20) || !near(calm.Bare.P99, 2) {
		t.Errorf("calm: %+v", calm)
	}
	if got := result.Faults[0].LostWhenCalm; math.Abs(got-0.2*13) > 1e-9 {
		t.Errorf("13 calm seconds lose %g", got)
	}
	if *result.WarmAfter != 1 || len(result.Periods) != 6 || result.Periods[1].RefusedKeys != 1000 {
		t.Errorf("warm after %g s; periods: %+v", *result.WarmAfter, result.Periods)
	}
}

func TestExpectsCoverTheirOwnShardsAndTimes(t *testing.T) {
	r := record(t, `, expect: [
		{shards: [0], max_refused: 0, p99_ms: 2, min_absorbed: 0.9}, {to_s: 29, max_refused: 0, min_absorbed: 0.96},
		{except_shards: [0], max_refused: 0.01, p50_ms: 2, p99_ms: 1000}]`, func(due time.Duration, shard int) time.Duration {
		if due < 0 || shard == 1 && due >= 29*time.Second {
			return report.Unanswered
		}
		return ms
	})
	r.Origin = []report.OriginReads{{Shard: 0, Step: time.Second, Keys: slices.Repeat([]int64{10}, 30)}}
	var met []bool
	result := judge(t, r)
	for _, limit := range result.Expect {
		met = append(met, limit.Met)
	}
	if want := []bool{true, true, true, false, true, false, true, false}; result.Pass || !slices.Equal(met, want) {
		t.Errorf("got %+v", result.Expect)
	}
}

func TestARunThatProvesTooLittleIsNoPass(t *testing.T) {
	const fault = ", faults: [{at_s: 5, do: node_add}]"
	for _, c := range []struct {
		failure string
		verdict report.Verdict
		spoil   func(*report.Record)
	}{
		{"started only at", report.Late, func(r *report.Record) { r.Faults[0].Started = 8 }},
		{"generator could not keep up", report.Late, func(r *report.Record) { r.Traffic.Behind = r.Traffic.Calls / 50 }},
		{"did not run", report.Failed, func(r *report.Record) { r.Faults = nil }},
		{"failed: no ports", report.Failed, func(r *report.Record) { r.Faults[0].Error = "no ports" }},
		{"only 1 of the run's 2", report.Failed, func(r *report.Record) { r.Run.Hosts = 1 }},
		{"no audit", report.Failed, func(r *report.Record) { r.Problems = []string{"no audit"} }},
		{"store could not keep up", report.Failed, func(r *report.Record) {
			for range 1000 {
				r.Traffic.Write(time.Second, 0, report.Unanswered)
			}
		}},
	} {
		r := record(t, fault, quick)
		r.Faults = []report.FaultRun{{Started: 5}}
		c.spoil(r)
		result := judge(t, r)
		if len(result.Failures) != 1 || !strings.Contains(result.Failures[0], c.failure) {
			t.Errorf("want one failure, with %q:\n%s", c.failure, result)
		}
		if result.Pass || result.Verdict != c.verdict {
			t.Errorf("%s: the verdict is %s, want %s:\n%s", c.failure, result.Verdict, c.verdict, result)
		}
	}
}

func TestARunIsLateOnceOverOneCallInAHundredIs(t *testing.T) {
	for _, c := range []struct {
		calls int
		delay time.Duration
		want  report.Verdict
	}{
		// The record has 6,000 calls that were on time.
		{60, report.SendSlack + 1, report.Passed},
		{61, report.SendSlack + 1, report.Late},
		{6000, report.SendSlack, report.Passed},
	} {
		r := record(t, "", quick)
		for range c.calls {
			r.Traffic.Sent(time.Second, c.delay)
		}
		if result := judge(t, r); result.Verdict != c.want || result.Pass != (c.want == report.Passed) {
			t.Errorf("%+v: the verdict is %s:\n%s", c, result.Verdict, result)
		}
	}
}

func TestLatenessHidesNoOtherFailure(t *testing.T) {
	for name, spoil := range map[string]func(*report.Record){
		"a violation":            func(r *report.Record) { r.Findings.Add(check.ReadYourWrites, "an old row") },
		"a failure found before": func(r *report.Record) { r.Run.Hosts = 1 },
		"a failure found after":  func(r *report.Record) { r.Run.Workload = base + ", watches: {count: 1}}" },
	} {
		r := record(t, "", quick)
		r.Traffic.Behind = r.Traffic.Calls
		spoil(r)
		if result := judge(t, r); result.Verdict != report.Failed {
			t.Errorf("with %s, the verdict is %s:\n%s", name, result.Verdict, result)
		}
	}
}

func TestTheOriginLimitHoldsInWarmUpToo(t *testing.T) {
	r := record(t, "", quick)
	r.Origin = []report.OriginReads{{Shard: 1, From: -2 * time.Second, Step: time.Second, Keys: []int64{51, 50, 50}}}
	if result := judge(t, r); result.Pass || result.Findings.Counts[check.OriginLimit] != 1 || result.OriginPeak != 51 {
		t.Errorf("got\n%s", result)
	}
}

func TestAListCountsByItsWeightTowardsTheLimitAndAsOneMiss(t *testing.T) {
	r := record(t, "", quick)
	r.Origin = []report.OriginReads{{Step: time.Second, Keys: []int64{20, 20}}}
	ofRows := judge(t, r)
	r.Origin[0].Surcharge = []int64{30, 31}
	result := judge(t, r)
	if !ofRows.Pass || result.Findings.Counts[check.OriginLimit] != 1 || result.OriginPeak != 51 || result.Absorbed != ofRows.Absorbed {
		t.Errorf("got\n%s", result)
	}
}

func TestReadsThatAClockCouldHaveMovedProveNoViolation(t *testing.T) {
	for step, violated := range map[int]bool{2: false, 50: true} {
		r := record(t, "", quick)
		r.Run.ClockError = 50 * ms
		for _, at := range []int{step, 98} {
			member := report.OriginReads{Step: 10 * ms, Keys: make([]int64, 100)}
			member.Keys[at] = 30
			r.Origin = append(r.Origin, member)
		}
		if result := judge(t, r); result.Violations > 0 != violated || result.OriginPeakAtMost != 60 {
			t.Errorf("with reads in step %d:\n%s", step, result)
		}
	}
}

func TestSavedPartsAddUp(t *testing.T) {
	var parts []*report.Record
	for i, latency := range []time.Duration{ms, 9 * ms} {
		r := record(t, ", expect: [{p99_ms: 5}]", func(time.Duration, int) time.Duration { return latency })
		r.Run.Generators, r.Parts = 2, []string{latency.String()}
		r.Findings.Add(check.StrictRead, "planted")
		path := filepath.Join(t.TempDir(), "part.json")
		if err := r.Save(path); err != nil {
			t.Fatal(err)
		}
		loaded, err := report.LoadRecord(path)
		if err != nil {
			t.Fatalf("part %d: %v", i, err)
		}
		parts = append(parts, loaded)
	}
	result := judge(t, parts...)
	if result.ReadsPerSecond != 400 || result.Violations != 2 || result.P50 > 1.01 || result.Expect[0].Measured < 9 {
		t.Errorf("got\n%s", result)
	}
	if _, err := report.Merge([]*report.Record{parts[0], parts[0]}); err == nil {
		t.Error("a part was counted twice")
	}
	parts[1].Run.Zero++
	if _, err := report.Merge(parts); err == nil {
		t.Error("parts of different runs were merged")
	}
}

func TestTwiceTheLimitAcrossTheTurnOfASecondIsAViolation(t *testing.T) {
	r := record(t, "", quick)
	member := report.OriginReads{Step: 10 * ms, Keys: make([]int64, 200)}
	member.Keys[99], member.Keys[100] = 50, 50
	r.Origin = append(r.Origin, member)
	if result := judge(t, r); result.Findings.Counts[check.OriginLimit] == 0 {
		t.Errorf("100 reads in 20 ms under a limit of 50: pass is %t, and the peak %d", result.Pass, result.OriginPeak)
	}
}

func TestASlowNetworkHasItsOwnLimitForLostTraffic(t *testing.T) {
	r := record(t, ", faults: [{at_s: 5, do: node_kill, node: 0}]", func(due time.Duration, _ int) time.Duration {
		switch due / time.Second {
		case 6:
			return report.Unanswered
		case 7, 22:
			return 70 * ms
		}
		return 50 * ms
	})
	r.Faults = []report.FaultRun{{Started: 5, Ended: 5}}
	r.Traffic.RoundTrip(time.Second, 20*ms)
	cost := judge(t, r).Faults[0]
	if slow := cost.Slow; cost.Lost != 10 || math.Abs(slow.Lost-2) > 1e-9 || math.Abs(slow.LostWhenCalm-0.5) > 1e-9 {
		t.Errorf("lost %g s, and %+v", cost.Lost, slow)
	}
}
