// Package watch observes nodes and members from outside while a workload runs: their processor
// time, the resources that must stay flat, and any sign that the tier writes to the store.
// It also keeps the timetable of faults.
//
// A process that is down or frozen is simply left out of that round.
package watch

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/workload"
)

const (
	sampleEvery = 5 * time.Second
	patience    = time.Second
)

// Node is a running cache server. HTTP is empty if it has no metrics page, and may begin with
// user:password@.
type Node struct {
	Name string
	PID  int
	HTTP string
}

// Member is a PostgreSQL server, with a superuser URL.
type Member struct{ Name, DSN string }

// Options says what to watch, and when.
type Options struct {
	// Nodes is called every round, since nodes come and go.
	Nodes   func() []Node
	Members []Member
	// Zero is the end of warm-up, and Duration the length of what follows.
	Zero     time.Time
	Duration time.Duration
}

// Run watches until the workload ends or ctx does, and returns a part of the run's record.
func Run(ctx context.Context, o Options) *report.Record {
	ctx, cancel := context.WithDeadline(ctx, o.Zero.Add(o.Duration))
	defer cancel()
	w := &watcher{Options: o, backends: map[string][]backend{}}
	var all sync.WaitGroup
	all.Go(func() { w.record.CPU = w.meter(ctx) })
	all.Go(func() { Every(ctx, sampleEvery, func() { w.sampleNodes(ctx) }) })
	for _, m := range o.Members {
		all.Go(func() { w.watchMember(ctx, m) })
	}
	all.Wait()
	return &w.record
}

type watcher struct {
	Options
	mu     sync.Mutex
	record report.Record
	// backends has the processes that serve the cache on each member.
	backends map[string][]backend
}

// Every calls do now and then once a period, until ctx ends.
func Every(ctx context.Context, period time.Duration, do func()) {
	tick := time.NewTicker(period)
	defer tick.Stop()
	for ctx.Err() == nil {
		do()
		select {
		case <-tick.C:
		case <-ctx.Done():
		}
	}
}

// Until waits for a moment, and reports whether it came before ctx ended.
func Until(ctx context.Context, moment time.Time) bool {
	select {
	case <-time.After(time.Until(moment)):
		return true
	case <-ctx.Done():
		return false
	}
}

func (w *watcher) add(s report.Sample) {
	s.At = workload.Seconds(time.Since(w.Zero).Round(100 * time.Millisecond).Seconds())
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record.Samples = append(w.record.Samples, s)
}

func (w *watcher) violation(example string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record.Findings.Add(check.TierWrite, example)
}

func stat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// meter reads often, because a process that ends takes its count with it.
func (w *watcher) meter(ctx context.Context) (cpu report.CPU) {
	last := map[int]float64{}
	count := func(pid int, seconds *float64) {
		if s, err := stat(pid); err == nil {
			*seconds += max(0, s.CPUTime()-last[pid])
			last[pid] = s.CPUTime()
		}
	}
	read := func() {
		for _, n := range w.Nodes() {
			count(n.PID, &cpu.Nodes)
		}
		w.mu.Lock()
		backends := slices.Concat(slices.Collect(maps.Values(w.backends))...)
		w.mu.Unlock()
		for _, b := range backends {
			count(b.PID, b.account(&cpu.Store))
		}
	}
	if !Until(ctx, w.Zero) {
		return cpu
	}
	read()
	cpu = report.CPU{}
	Every(ctx, 250*time.Millisecond, read)
	read()
	return cpu
}

func (w *watcher) sampleNodes(ctx context.Context) {
	for _, n := range w.Nodes() {
		if s, err := stat(n.PID); err == nil {
			w.add(report.Sample{Name: n.Name, RSS: int64(s.ResidentMemory()), Goroutines: goroutines(ctx, n.HTTP)})
		}
	}
}

// goroutines returns zero if the node does not say.
func goroutines(ctx context.Context, addr string) int {
	if addr == "" {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/metrics", nil)
	if err != nil {
		return 0
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(response.Body)
	if metrics := families["go_goroutines"].GetMetric(); len(metrics) > 0 {
		return int(metrics[0].GetGauge().GetValue())
	}
	return 0
}
