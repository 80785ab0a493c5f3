package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/lab/workload"
)

// String returns the verdict in a few lines.
func (res *Result) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-11s %s\n", label, fmt.Sprintf(format, args...))
	}
	run := res.Record.Run
	line(res.Name, "%d shards, %d nodes, scale %g: %.0f reads/s, %.0f writes/s", run.Shards, run.Nodes, run.Scale, res.ReadsPerSecond, res.WritesPerSecond)
	line("reads", "%.2f%% absorbed, %.3f%% refused", 100*res.Absorbed, 100*res.Refused)
	if run.Local {
		line("", "%.2f%% answered from the machine's own node", 100*res.Local)
	}
	latency := fmt.Sprintf("p50 %v, p99 %v", res.P50, res.P99)
	for _, class := range []Class{Multi, OwnWrite, Strict, Hot} {
		if l := res.Latency[class.String()]; l.Count > 0 {
			latency += fmt.Sprintf("; %s p99 %v", strings.ReplaceAll(class.String(), "_", " "), l.P99)
		}
	}
	line("latency", "%s", latency)
	if res.Latency[Hit.String()].Count > 0 {
		for _, class := range []Class{Hit, Miss, OwnWrite} {
			l := res.Latency[class.String()]
			line(strings.ReplaceAll(class.String(), "_", " "), "p50 %v, p99 %v, p99.9 %v, from the call", l.P50, l.P99, l.P999)
		}
	}
	if l := res.Latency[Chain.String()]; l.Count > 0 {
		line("handlers", "p50 %v, p99 %v", l.P50, l.P99)
	}
	if sending := res.Latency[Sending.String()].P99; sending > 2 {
		line("", "the generator itself sent 1%% of calls over %v late, so this machine was short of CPU", sending)
	}
	if res.WarmAfter != nil {
		line("cold start", "95%% absorbed after %g s", *res.WarmAfter)
	}
	calm := res.Calm
	if calm.Seconds > 0 && len(res.Faults) > 0 {
		line("calm", "%g s with no fault: %.2f%% absorbed, %.2f%% late, %d keys refused; p50 %v, p99 %v",
			calm.Seconds, 100*calm.Absorbed, 100*calm.Late, calm.RefusedKeys, calm.Single.P50, calm.Single.P99)
	}
	if calm.Bare.Count > 0 {
		line("network", "a bare round trip with no fault: p50 %v, p99 %v", calm.Bare.P50, calm.Bare.P99)
	}
	origin := fmt.Sprintf("peak %d keys/s on one shard, limit %d", res.OriginPeak, res.OriginLimit)
	if res.OriginPeakAtMost > res.OriginPeak {
		origin += fmt.Sprintf(" (at most %d with clocks off by %v)", res.OriginPeakAtMost, run.ClockError)
	}
	line("origin", "%s", origin)
	line("cpu", "nodes %.1f s, bench %.1f s: %.0f reads/s per core", res.CPU.Nodes, res.CPU.Bench, res.ReadsPerCore)
	store := res.CPU.Store
	line("postgresql", "probes %.1f s, decoding %.1f s, fills %.1f s; writers %.1f s", store.Probes, store.Decoding, store.Fills, store.Writers)
	if f := res.Findings; f.Linearized+f.Undecided > 0 {
		line("porcupine", "%d sampled strict reads linearizable, %d undecided", f.Linearized, f.Undecided)
	}
	for _, text := range res.Record.Groups.lines() {
		line("groups", "%s", text)
	}
	var judged []string
	for _, name := range slices.Sorted(maps.Keys(res.Findings.Lookups)) {
		judged = append(judged, fmt.Sprintf("%d of %s", res.Findings.Lookups[name], name))
	}
	if judged != nil {
		line("look-ups", "answers judged: %s", strings.Join(judged, ", "))
		line("", "with lists weighted, a shard took %.0f keys/s on average", res.OriginMean)
	}
	res.Watches.print(line)
	for _, f := range res.worstFaults(12) {
		line("fault", "%s at %g s: %.3f s lost, %.2f%% refused, origin reads %+.2f%%", f.Fault, f.At, f.Lost, 100*f.Refused, 100*f.OriginRise)
		if slow := f.Slow; slow != nil && slow.Limit > Millis(OnTime.Milliseconds()) {
			line("", "against %v, which suits this network: %.3f s lost, and %.3f in as long a calm", slow.Limit, slow.Lost, slow.LostWhenCalm)
		}
		if f.Do == workload.AllNodesRestart || f.Do == workload.AllNodesKill {
			line("", "%.2f s of traffic refused, beyond an outage of %g s", f.RefusedBeyondOutage, outage(f.Fault))
		}
	}
	if f := res.Findings; f.LostRows+f.ToldLost > 0 {
		line("failovers", "the store lost writes of %d rows, and %d sessions got LOST", f.LostRows, f.ToldLost)
	}
	for _, broken := range slices.Sorted(maps.Keys(res.Findings.Counts)) {
		line("VIOLATION", "%s, %d times", broken, res.Findings.Counts[broken])
		for _, example := range res.Findings.Examples[broken] {
			line("", "%s", example)
		}
	}
	for _, failure := range res.Failures {
		line("FAILED", "%s", failure)
	}
	if res.Pass {
		line("PASS", "no violation, and all %d limits met", len(res.Expect))
		return b.String()
	}
	counts := res.Record.Traffic.Errors
	reasons := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Compare(counts[b], counts[a]) })
	for _, reason := range reasons[:min(len(reasons), 4)] {
		line("error", "%d times: %s", counts[reason], reason)
	}
	if res.Verdict == Late {
		line("FAIL", "0 violations, but the bench did not keep to its schedule on this machine")
	} else {
		line("FAIL", "%d violations, %d other failures", res.Violations, len(res.Failures))
	}
	return b.String()
}

// worstFaults returns the costliest faults, in order of time.
func (res *Result) worstFaults(limit int) []FaultCost {
	worst := slices.SortedFunc(slices.Values(res.Faults), func(a, b FaultCost) int { return cmp.Compare(b.Lost, a.Lost) })
	worst = worst[:min(len(worst), limit)]
	slices.SortFunc(worst, func(a, b FaultCost) int { return cmp.Compare(a.At, b.At) })
	return worst
}

// Save writes the result as JSON.
func (res *Result) Save(path string) error { return save(path, res) }

// Save writes one part of a run as JSON, for Merge.
func (r *Record) Save(path string) error { return save(path, &saved{r}) }

// saved is what the files of results and of parts have in common.
type saved struct {
	Record *Record `json:"record"`
}

func save[T Result | saved](path string, content *T) error {
	text, err := json.Marshal(content)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return os.WriteFile(path, append(text, '\n'), 0o600)
}

// LoadRecord reads what either Save wrote.
func LoadRecord(path string) (*Record, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var file saved
	if err := json.Unmarshal(text, &file); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if file.Record == nil {
		return nil, fmt.Errorf("%s has no record; give the files that --json wrote", path)
	}
	return file.Record, nil
}
