package bench

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/traffic"
	"github.com/freshet/freshet/internal/lab/bench/watch"
)

// restartApps has all applications connect anew at once, as in a deployment. Each old client takes calls until its successor is up.
func restartApps(ctx context.Context, target traffic.Target) error {
	all, ours := target.(apps)
	if !ours {
		return errors.New("only Freshet's own clients can connect anew")
	}
	var group errgroup.Group
	for _, a := range all {
		group.Go(func() error { return a.restart(ctx) })
	}
	return group.Wait()
}

func (a *app) restart(ctx context.Context) error {
	next, err := freshet.Connect(ctx, a.options)
	for freshet.Retryable(err) && watch.Until(ctx, time.Now().Add(100*time.Millisecond)) {
		next, err = freshet.Connect(ctx, a.options)
	}
	if err != nil {
		return err
	}
	const callsUnderWay = 5 // timeouts, since a handler makes several calls in a row
	old := a.client.Swap(next)
	stats := old.Stats()
	a.formerShare.Store(new(a.formerShare.Load().Add(report.LocalShare{Local: int64(stats.Local), All: int64(stats.Reads)})))
	time.AfterFunc(callsUnderWay*a.options.Timeout, func() { old.Close() })
	return nil
}
