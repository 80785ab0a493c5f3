package node

import (
	"context"
	"sync"
	"time"
)

// repeat calls do at an interval, on a goroutine of its own, until the returned function is called.
func repeat(interval time.Duration, do func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for tick := time.Tick(interval); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-tick:
				do(ctx)
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}
