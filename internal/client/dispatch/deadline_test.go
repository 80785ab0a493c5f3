package dispatch

import (
	"testing"
	"time"
	"unsafe"
)

// afterStep returns the present as it would read had the wall clock been set forward. A Time with a monotonic
// reading keeps its seconds from bit 30 of its first word, and no method moves one clock without the other.
func afterStep(t *testing.T, step time.Duration) time.Time {
	now := time.Now()
	stepped := now
	*(*int64)(unsafe.Pointer(&stepped)) += int64(step/time.Second) << 30
	if stepped.Sub(now) != 0 || stepped.Round(0).Sub(now) != step {
		t.Fatal("time.Time has another layout")
	}
	return stepped
}

func TestADeadlineByTheTimeOfDayOutlastsAStepOfTheWallClock(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, 0, time.Hour} {
		now := afterStep(t, step)
		var r query
		r.deadline = now.Sub(processStart) + time.Second
		r.heed(now.Round(0).Add(300*time.Millisecond), now)
		if left := r.deadline - now.Sub(processStart); left != 300*time.Millisecond {
			t.Errorf("after a step of %v, %v are left", step, left)
		}
	}
}
