package node

import (
	"context"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// repeat calls do at an interval, on a goroutine of its own, until the returned function is called.
func repeat(interval time.Duration, do func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-clock.AtNext(interval):
				do(ctx)
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}
