// Package bench runs a workload against a cache and judges the outcome.
//
// Rows come from package trips. Package traffic sends the load and shows each answer to package
// check, package watch observes the servers from outside, and package report gives the verdict.
// The servers run either here, in package rig's sandbox, or on the machines of package fleet.
package bench

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/traffic"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/bench/watch"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/workload"
)

// DefaultTick trades the pacer's wake-ups against the latency that it adds.
const DefaultTick = 250 * time.Microsecond

// Driving holds the choices that every generator has. The zero value is the usual run, in silence.
type Driving struct {
	// Apps is the number of applications, each a client with its own connections. Zero means one.
	Apps int
	// Zones is the number over which applications, nodes and members are dealt. Zero means one.
	Zones int
	// Blocking reads with a goroutine for each call in flight, rather than with callbacks.
	Blocking bool
	// Breakdown times hits, misses and bare round trips apart. It costs about 0.2 µs a read, so leave it off to measure CPU time.
	Breakdown bool
	Tick      time.Duration
	// Linger is the Go client's option of that name.
	Linger time.Duration
	// Procs, if above zero, is this process's GOMAXPROCS while it sends the load.
	Procs int
	// Progress receives a line every few seconds, and one for each step of a fault.
	Progress io.Writer `json:"-"`
	// Profile receives a CPU profile of this process from the end of warm-up on, and ColdProfile one of warm-up.
	Profile     io.Writer `json:"-"`
	ColdProfile io.Writer `json:"-"`
}

// Tune sets up Go's runtime for sending load, and returns the way back.
func (d Driving) Tune() (undo func()) {
	// The checker's tables are most of the heap and hardly change, so collect less often.
	percent, procs := debug.SetGCPercent(300), runtime.GOMAXPROCS(d.Procs)
	runtime.GC()
	return func() {
		debug.SetGCPercent(percent)
		runtime.GOMAXPROCS(procs)
	}
}

var heapOnce sync.Once

// expectedHeap guesses how far a generator's heap grows between collections, up to 1 GiB.
func expectedHeap(w *workload.Workload, run report.Run) int {
	const perSession, perRow = 2 << 10, 256
	perShard := perSession*w.Sessions.Count + perRow*(w.Data.Active+w.Data.Cold)
	return min(perShard*run.Shards/run.Generators, 1<<30)
}

func newGenerator(d Driving, run report.Run, w *workload.Workload, number int, router traffic.Router) *traffic.Generator {
	if d.Tick <= 0 {
		d.Tick = DefaultTick
	}
	heapOnce.Do(func() { _ = prepareHeap(expectedHeap(w, run)) }) // Small pages work too.
	moves := slices.ContainsFunc(w.Timetable(run.Shards, run.Nodes), func(f workload.Fault) bool { return f.Do == workload.RangeMove })
	return traffic.New(traffic.Options{
		Workload: w, Router: router, Buckets: run.Shards * sandbox.BucketsPerShard, Tick: d.Tick, Blocking: d.Blocking, Breakdown: d.Breakdown, Apps: d.Apps, Local: run.Local, Lossy: run.Async && !moves,
		Share: trips.Share{Shards: run.Shards, Generator: number, Generators: run.Generators, Loaded: w.Data.Active + w.Data.Cold},
	})
}

// drive sends a generator's load, and returns its part of the record, less the findings.
func drive(ctx context.Context, d Driving, g *traffic.Generator, run report.Run, p *progress) (*report.Record, error) {
	defer d.Tune()()
	zero := time.Unix(run.Zero, 0)
	p.zero.Store(&zero)

	running, stop := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	var atZero float64
	var localAtZero report.LocalShare
	helpers.Go(func() {
		warming, warm := context.WithDeadline(running, zero)
		defer warm()
		profileWhile(warming, d.ColdProfile)
		atZero, localAtZero = cpuSeconds(), localShare(g.Target())
		profileWhile(running, d.Profile)
	})
	helpers.Go(func() { watch.Every(running, 3*time.Second, func() { g.Checker.Sweep(g.Now()) }) })
	helpers.Go(func() { p.follow(running, g) })
	tally, err := g.Run(ctx)
	atEnd := cpuSeconds()
	stop()
	helpers.Wait()
	g.Checker.Sweep(g.Now())
	return &report.Record{
		Run: run, Parts: []string{fmt.Sprintf("generator %d", g.Share.Generator)},
		Traffic: tally, Groups: g.Groups(), CPU: report.CPU{Bench: atEnd - atZero}, LocalReads: localShare(g.Target()).Since(localAtZero),
	}, err
}

// profileWhile returns when ctx ends. It writes a CPU profile of that time to out, unless that is nil.
func profileWhile(ctx context.Context, out io.Writer) {
	if out != nil && pprof.StartCPUProfile(out) == nil {
		defer pprof.StopCPUProfile()
	}
	<-ctx.Done()
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// progress tells the user how a run is going.
type progress struct {
	out io.Writer
	// origin, if set, returns the origin reads of a Unix second.
	origin func(ctx context.Context, second int64) (int, error)
	zero   atomic.Pointer[time.Time]
	mu     sync.Mutex
}

func (p *progress) say(format string, args ...any) {
	if p.out == nil {
		return
	}
	stamp := ""
	if zero := p.zero.Load(); zero != nil {
		stamp = fmt.Sprintf("%6.1f s  ", time.Since(*zero).Seconds())
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprintln(p.out, stamp+fmt.Sprintf(format, args...))
}

// follow reports on windows that ended a timeout ago, in which every read has had its outcome.
func (p *progress) follow(ctx context.Context, g *traffic.Generator) {
	w, zero := g.Workload, *p.zero.Load()
	period := max(2*time.Second, (w.Duration.Duration() / 100).Truncate(time.Second))
	for from := -w.Warmup.Duration().Truncate(period); watch.Until(ctx, zero.Add(from+period+w.Timeout())); from += period {
		c := g.Counts(from, from+period)
		if from+period > w.Duration.Duration() {
			return
		}
		share := func(keys int64) float64 { return 100 * float64(keys) / float64(max(1, c.Asked)) }
		absorbed := ""
		if p.origin != nil {
			left := c.Asked - c.Refused
			for at := from; at < from+period; at += time.Second {
				keys, _ := p.origin(ctx, zero.Add(at).Unix())
				left -= int64(keys)
			}
			absorbed = fmt.Sprintf("  %5.1f%% absorbed", share(left))
		}
		findings := g.Checker.Findings()
		p.say("%7.0f reads/s %6.0f writes/s%s  %5.2f%% late  %5.2f%% refused  %d violations",
			float64(c.Asked)/period.Seconds(), float64(c.Writes-c.Unacknowledged)/period.Seconds(),
			absorbed, share(c.Late), share(c.Refused), findings.Total())
	}
}
