package watch

import (
	"context"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/workload"
)

// repairPatience is how long a fault may take beyond its own waits, such as for a member to rejoin.
const repairPatience = 3 * time.Minute

// RunFaults starts each fault of a timetable on time, and says what became of it once all have
// ended. If ours is not nil, it selects the faults that this machine takes part in.
func RunFaults(ctx context.Context, zero time.Time, timetable []workload.Fault,
	ours func(workload.Fault) bool, run func(context.Context, workload.Fault) error,
) []report.FaultRun {
	now := func() workload.Seconds { return workload.Seconds(time.Since(zero).Seconds()) }
	var mu sync.Mutex
	var runs []report.FaultRun
	var all sync.WaitGroup
	for i, f := range timetable {
		if ours != nil && !ours(f) || !Until(ctx, zero.Add(f.At.Duration())) {
			continue
		}
		all.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, (f.For+f.Hold+f.NotifyAfter).Duration()+repairPatience)
			defer cancel()
			outcome := report.FaultRun{Index: i, Started: now()}
			if err := run(ctx, f); err != nil {
				outcome.Error = err.Error()
			}
			outcome.Ended = now()
			mu.Lock()
			defer mu.Unlock()
			runs = append(runs, outcome)
		})
	}
	all.Wait()
	return runs
}
