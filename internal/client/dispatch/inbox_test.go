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
					if _, err := in.push(&read{}, []string{"t:1"}, limit); err == nil {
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

// A lost signal would hang this test.
func TestAParkedLoopIsWokenForEveryRead(t *testing.T) {
	const callers, each = 8, 5000
	var in inbox
	in.init()
	wake := make(chan struct{}, 1)
	for range callers {
		go func() {
			for range each {
				if needed, _ := in.push(&read{}, []string{"t:1"}, callers*each); needed {
					signal(wake)
				}
			}
		}()
	}
	for taken := 0; taken < callers*each; {
		if in.park() {
			<-wake
		}
		for _, reads := range in.take(nil) {
			if taken += len(reads); len(reads) == 0 {
				t.Fatal("an empty tray was taken")
			}
		}
	}
	in.close()
	if _, err := in.push(&read{}, []string{"t:1"}, 1); !errors.Is(err, ErrClosed) {
		t.Errorf("after close: %v", err)
	}
}
