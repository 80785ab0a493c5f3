package stall

import (
	"slices"
	"testing"
	"time"
)

func TestAProcessCountsAsStoppedOnlyForTheTimeInWhichItUsedNoProcessor(t *testing.T) {
	var now, used time.Duration
	r := &Recorder{now: func() time.Duration { return now }, cpu: func() time.Duration { return used }}
	var stopped []time.Duration
	for _, gap := range []struct{ took, used time.Duration }{
		{interval, 0}, {3 * time.Second, 0}, {interval, interval}, {3 * time.Second, time.Second}, {time.Second, 8 * time.Second},
	} {
		now, used = now+gap.took, used+gap.used
		r.Stalls()
	}
	for _, s := range r.Stalls() {
		stopped = append(stopped, s.Stopped())
	}
	if want := []time.Duration{3 * time.Second, 2 * time.Second, 0}; !slices.Equal(stopped, want) {
		t.Errorf("it was stopped for %v, want %v", stopped, want)
	}
}
