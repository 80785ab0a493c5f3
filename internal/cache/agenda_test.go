package cache

import (
	"testing"
	"time"
)

func TestAWaitingReadIsSeldomLookedAtAndIsRefusedOnTime(t *testing.T) {
	for _, guard := range []bool{true, false} {
		c := newLateFeed()
		c.report.Guard = guard
		c.hear(nil, nil)
		var h heard
		deadline := c.now.Add(time.Second)
		c.Await(c.now, &Read{Key: []byte("t:3"), Arrived: c.now}, deadline, &h)
		looks := 0
		for len(h.answers) == 0 && c.now <= deadline {
			c.now = c.now.Add(time.Millisecond)
			if c.hear(nil, nil); c.shard(0).waiting.all.first(c.now) != nil {
				looks++
			}
			c.Tick(c.now)
		}
		if looks > 40 || c.now != deadline {
			t.Errorf("with a guard (%t), 1,000 ticks looked at the read %d times, and it ended %v late", guard, looks, c.now.Sub(deadline))
		}
	}
}
