package nap

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestASleepIsNeverShortHoweverManyProcessorsThereAre(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, processors := range []int{1, 8} {
		runtime.GOMAXPROCS(processors)
		s := New()
		for _, d := range []time.Duration{-1, 0, time.Microsecond, 300 * time.Microsecond, 2 * reviewEvery} {
			for _, pause := range []func(time.Duration){s.Sleep, s.Yield} {
				start := time.Now()
				if pause(d); time.Since(start) < d {
					t.Errorf("a sleep of %v took %v", d, time.Since(start))
				}
			}
		}
		s.Close()
	}
}

func TestNoProcessorIsKeptFromGoroutinesThatWantIt(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(minProcessors))
	s := New()
	defer s.Close()
	reviewUntil := func(what string, allowed int64) {
		t.Helper()
		for deadline := time.Now().Add(20 * time.Second); s.allowed != allowed; s.review() {
			if time.Now().After(deadline) {
				t.Fatalf("%s, %d sleepers may keep a processor; want %d", what, s.allowed, allowed)
			}
		}
	}
	reviewUntil("in an idle process", minProcessors-1)

	var stop atomic.Bool
	for range 4 * minProcessors {
		go func() {
			for !stop.Load() {
				runtime.Gosched()
			}
		}()
	}
	defer stop.Store(true)
	reviewUntil("in a busy process", 0)
	stop.Store(true)
	reviewUntil("once it is idle again", minProcessors-1)

	runtime.GOMAXPROCS(minProcessors - 1)
	reviewUntil("with few processors", 0)
}
