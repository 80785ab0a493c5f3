package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/bench/fleet"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/watch"
)

// Remote describes one generator's part in a run whose servers are on other machines.
type Remote struct {
	Plan *fleet.Plan
	// Generator counts from zero.
	Generator, Generators int
	Driving
}

// Run sends the generator's share of the load, and returns its record for merging.
func (r Remote) Run(ctx context.Context) (*report.Record, error) {
	w, run := r.Plan.Workload, r.Plan.Run
	if r.Generator < 0 || r.Generator >= r.Generators || r.Generators > w.Data.Active/2 {
		return nil, fmt.Errorf("generator %d/%d: number them from 0, with at least two active rows a shard for each", r.Generator, r.Generators)
	}
	run.Generators = r.Generators
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := &progress{out: r.Progress}
	g := newGenerator(r.Driving, run, w, r.Generator, r.Plan.Router(ctx))
	defer g.Close()
	g.SetZero(r.Plan.Zero())

	p.say("waiting for the hosts")
	preparing, stop := context.WithDeadline(ctx, r.Plan.Start())
	defer stop()
	c, err := r.connect(preparing)
	if err == nil {
		defer c.Close()
		err = g.Connect(preparing, c)
	}
	if err != nil {
		return nil, fmt.Errorf("the cluster was not ready by the start time: %w", err)
	}
	p.say("ready, with %v to spare", time.Until(r.Plan.Start()).Round(time.Second))
	watch.Until(ctx, r.Plan.Start().Add(-time.Second))
	problems := make(chan []string, 1)
	go func() { problems <- r.Plan.WatchColumns(ctx, g) }()
	var pinging errgroup.Group
	var roundTrips *report.Tally
	pinging.Go(func() (err error) {
		roundTrips, err = r.Plan.TimeRoundTrips(ctx)
		return err
	})
	record, err := drive(ctx, r.Driving, g, run, p)
	if err != nil {
		return nil, err
	}
	if err := pinging.Wait(); err != nil {
		return nil, err
	}
	record.Findings, record.Problems = g.Checker.Findings(), <-problems
	return record, record.Traffic.Merge(roundTrips)
}

func (r Remote) connect(ctx context.Context) (apps, error) {
	if err := r.Plan.AwaitStore(ctx); err != nil {
		return nil, err
	}
	for {
		sockets := r.Plan.LocalSockets()
		if r.Plan.Run.Local && len(sockets) == 0 {
			if watch.Until(ctx, time.Now().Add(200*time.Millisecond)) {
				continue
			}
			return nil, errors.New("--local needs a node on this machine, whose host is given --local too")
		}
		c, err := connect(ctx, r.Driving, r.Plan.Workload, r.Plan.ClientOptions(), r.Generator*max(1, r.Apps), sockets)
		if !freshet.Retryable(err) || !watch.Until(ctx, time.Now().Add(200*time.Millisecond)) {
			return c, err
		}
	}
}
