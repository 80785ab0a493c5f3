package report

import (
	"time"

	"github.com/freshet/freshet/internal/lab/bench/stall"
	"github.com/freshet/freshet/internal/lab/workload"
)

// WatchSlot is how often the watchers that are not current are counted.
const WatchSlot = 50 * time.Millisecond

// WatchTally is how a run's watchers fared after warm-up.
type WatchTally struct {
	Watchers int `json:"watchers"`
	// WakeUps has, for each write and each of its row's watchers, the time from the acknowledgement until the watcher had it.
	WakeUps Histogram `json:"wake_ups"`
	// NotCurrent has, for each WatchSlot, the watchers whose last news was an error.
	NotCurrent []int64 `json:"not_current"`
	// Stalls include those of warm-up.
	Stalls Stalls `json:"stalls,omitzero"`
}

// Stalls sums up the times for which the watchers' processes were held up.
type Stalls struct {
	Count   int           `json:"count"`
	Total   time.Duration `json:"total_ns"`
	Longest time.Duration `json:"longest_ns"`
	// Stopped is the part of Total in which no thread ran.
	Stopped time.Duration `json:"stopped_ns"`
}

// Add counts one more.
func (all *Stalls) Add(s stall.Stall) {
	all.merge(Stalls{Count: 1, Total: s.To - s.From, Longest: s.To - s.From, Stopped: s.Stopped()})
}

func (all *Stalls) merge(other Stalls) {
	all.Count += other.Count
	all.Total += other.Total
	all.Stopped += other.Stopped
	all.Longest = max(all.Longest, other.Longest)
}

func (t *WatchTally) merge(other *WatchTally) {
	t.Watchers += other.Watchers
	t.WakeUps.merge(&other.WakeUps)
	t.Stalls.merge(other.Stalls)
	for slot, count := range other.NotCurrent {
		if slot == len(t.NotCurrent) {
			t.NotCurrent = append(t.NotCurrent, 0)
		}
		t.NotCurrent[slot] += count
	}
}

// WatchResult sums that up.
type WatchResult struct {
	Watchers int     `json:"watchers"`
	WakeUps  Latency `json:"wake_ups"`
	// NodeCores is the mean of a node, for all of its work.
	NodeCores float64 `json:"node_cores"`
	Lapses    []Lapse `json:"lapses"`
	Stalls    Stalls  `json:"stalls,omitzero"`
}

// Lapse is a time throughout which some watcher was not current.
type Lapse struct {
	From float64 `json:"from_s"`
	To   float64 `json:"to_s"`
	// Most is the highest number of them at once.
	Most int64 `json:"most"`
}

func (res *Result) judgeWatches(w *workload.Workload) {
	if w.Watches == nil {
		return
	}
	t := &res.Record.Traffic.Watches
	sum := &WatchResult{Watchers: t.Watchers, WakeUps: t.WakeUps.Summary(), NodeCores: ratio(res.CPU.Nodes, float64(w.Duration)*float64(res.Record.Run.Nodes))}
	sum.Stalls = t.Stalls
	res.Watches = sum
	longest := 0.0
	for slot, count := range t.NotCurrent {
		if count == 0 {
			continue
		}
		at := (time.Duration(slot) * WatchSlot).Seconds()
		if slot == 0 || t.NotCurrent[slot-1] == 0 {
			sum.Lapses = append(sum.Lapses, Lapse{From: at})
		}
		lapse := &sum.Lapses[len(sum.Lapses)-1]
		lapse.To, lapse.Most = at+WatchSlot.Seconds(), max(lapse.Most, count)
		longest = max(longest, lapse.To-lapse.From)
	}
	if sum.WakeUps.Count == 0 {
		res.fail("no watcher had any write")
	}
	res.checkLimit("watches", "p50_ms", w.Watches.P50MS, float64(sum.WakeUps.P50), false)
	res.checkLimit("watches", "p99_ms", w.Watches.P99MS, float64(sum.WakeUps.P99), false)
	res.checkLimit("watches", "max_lapse_s", w.Watches.MaxLapse, longest, false)
}

func (sum *WatchResult) print(line func(label, format string, args ...any)) {
	if sum == nil {
		return
	}
	line("watches", "%d watchers, %.2f cores a node; %d wake-ups: p50 %v, p99 %v", sum.Watchers, sum.NodeCores, sum.WakeUps.Count, sum.WakeUps.P50, sum.WakeUps.P99)
	for _, lapse := range sum.Lapses[:min(len(sum.Lapses), 12)] {
		line("", "up to %d were not current from %.2f to %.2f s", lapse.Most, lapse.From, lapse.To)
	}
	if len(sum.Lapses) == 0 {
		line("", "all were current throughout")
	}
	if s := sum.Stalls; s.Count > 0 {
		line("stalls", "the watchers' process was held up %d times, for %.2f s in all and %.2f at most; no thread ran for %.2f s",
			s.Count, s.Total.Seconds(), s.Longest.Seconds(), s.Stopped.Seconds())
	}
}
