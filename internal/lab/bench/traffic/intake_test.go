package traffic

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// crowd has writers arrive together at an empty pool. Opening a connection takes 10 ms.
func crowd(t *testing.T, writers, atOnce int, write time.Duration) (opened, mostOpening int) {
	in := newIntake(writersPerShard, atOnce)
	var mu sync.Mutex
	locked := func(change func()) {
		mu.Lock()
		defer mu.Unlock()
		change()
	}
	var idle, opening, written int
	take := func() error {
		var found bool
		locked(func() {
			if found = idle > 0; found {
				idle--
			} else {
				opening++
				opened, mostOpening = opened+1, max(mostOpening, opening)
			}
		})
		if !found {
			time.Sleep(10 * time.Millisecond)
			locked(func() { opening-- })
		}
		return nil
	}
	for range writers {
		go func() {
			if in.enter(t.Context(), take) == nil {
				time.Sleep(write)
				locked(func() { idle, written = idle+1, written+1 })
				in.leave()
			}
		}()
	}
	time.Sleep(write + time.Second)
	synctest.Wait()
	if written != writers {
		t.Errorf("%d of %d writers had their turn", written, writers)
	}
	return opened, mostOpening
}

func TestACrowdOfQuickWritersOpensFewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if opened, most := crowd(t, 30, 1, 900*time.Microsecond); opened > 4 || most != 1 {
			t.Errorf("%d connections were opened, %d at once", opened, most)
		}
	})
}

func TestSlowWritersGetAConnectionEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if opened, most := crowd(t, writersPerShard, 2, time.Second); opened != writersPerShard || most != 2 {
			t.Errorf("%d connections were opened, %d at once", opened, most)
		}
	})
}

func TestAConnectionThatFailsToOpenHoldsNobodyUpForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, refused := newIntake(writersPerShard, 1), errors.New("refused")
		go func() {
			_ = in.enter(t.Context(), func() error {
				time.Sleep(time.Minute)
				return refused
			})
		}()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), writeTimeout)
		defer cancel()
		if err := in.enter(ctx, func() error { return nil }); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a writer that ran out of time got %v", err)
		}
		if err := in.enter(t.Context(), func() error { return nil }); err != nil {
			t.Errorf("a patient writer got %v", err)
		}
	})
}
