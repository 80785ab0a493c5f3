package dispatch

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
)

func TestTheLimitCoversAllTraysAndTakingMakesRoom(t *testing.T) {
	const limit = 10_000
	var in inbox
	in.init()
	for range 3 {
		var accepted atomic.Int64
		var callers sync.WaitGroup
		for range 8 {
			callers.Go(func() {
				for range limit {
					if err := in.push(&query{}, []string{"t:1"}, limit); err == nil {
						accepted.Add(1)
					} else if !errors.Is(err, ErrOverloaded) {
						t.Error(err)
					}
				}
			})
		}
		callers.Wait()
		taken := 0
		for _, reads := range in.take(nil) {
			taken += len(reads)
		}
		if taken != int(accepted.Load()) || taken < limit || taken > limit+2*trayCount*countEvery {
			t.Fatalf("%d reads were accepted and %d taken", accepted.Load(), taken)
		}
	}
}
