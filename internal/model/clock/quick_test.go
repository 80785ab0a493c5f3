package clock

import (
	"testing"
	"time"
)

func TestAQuickClockIsNeverBehind(t *testing.T) {
	var q Quick
	for end := Now().Add(3 * quickLife); Now() < end; time.Sleep(100 * time.Microsecond) {
		if before, quick := Now(), q.NotBeforeNow(); quick < before {
			t.Fatalf("%v behind", before.Sub(quick))
		}
	}
}

func TestAQuickClockAsksAgainAfterASuspend(t *testing.T) {
	base := reading{now: 1}
	for _, c := range []struct {
		monotonic, wall time.Duration
		trusted         bool
	}{
		{time.Millisecond, time.Millisecond, true},
		{time.Millisecond, time.Millisecond + quickError, false},
		{time.Millisecond, -time.Hour, false},
		{quickLife, quickLife, false},
	} {
		if _, trusted := base.advance(c.monotonic, c.wall); trusted != c.trusted {
			t.Errorf("%+v: trusted is %v", c, trusted)
		}
	}
}
