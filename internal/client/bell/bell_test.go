package bell

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestNoRingIsLost(t *testing.T) {
	for name, pausedUntil := range map[string]time.Duration{"by the poller": 0, "by goroutines": time.Hour} {
		t.Run(name, func(t *testing.T) {
			var asked atomic.Bool
			answered := make(chan struct{}, 1)
			b := New(func() {
				if asked.Swap(false) {
					answered <- struct{}{}
				}
			})
			defer b.Close()
			for i := range 5000 {
				b.pausedUntil.Store(int64(pausedUntil))
				asked.Store(true)
				b.Ring()
				select {
				case <-answered:
				case <-time.After(20 * time.Second):
					t.Fatalf("ring %d was lost", i)
				}
			}
		})
	}
}

func TestOnlyLastingDelaysPauseThePoller(t *testing.T) {
	var b Bell
	for range 100 {
		b.note(time.Minute, time.Second)
		for range 20 {
			b.note(time.Minute, usualDelay/3)
		}
	}
	if b.pausedUntil.Load() != 0 {
		t.Error("single stalls paused it")
	}
	for range 3 {
		b.note(time.Minute, 5*time.Millisecond)
	}
	if b.pausedUntil.Load() == 0 {
		t.Error("a ringer that computes for 5 ms after each ring did not")
	}
}

func TestAnAlarmGoesOffAtItsLatestSetting(t *testing.T) {
	rang := make(chan time.Time, 1)
	a := NewAlarm(func() { rang <- time.Now() })
	defer a.Stop()
	<-rang
	for _, after := range []time.Duration{-time.Second, 0, 5 * time.Millisecond} {
		a.Reset(time.Hour)
		set := time.Now()
		a.Reset(after)
		if took := (<-rang).Sub(set); took < after {
			t.Errorf("set for %v, it took %v", after, took)
		}
	}
}
