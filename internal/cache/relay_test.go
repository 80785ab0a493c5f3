package cache

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

func TestAMissDoesNotWaitForTheLockOfItsShard(t *testing.T) {
	c, asked := newLateFeed(), 0
	c.relay.ask = func() { asked++ }
	c.feed(110, changing(110, "t:1"))
	var callers [2]lastAnswer

	s := c.shard(0)
	s.mu.Lock()
	for i := range callers {
		c.Await(c.now, &Read{Key: []byte("t:1"), Arrived: c.now}, c.now.Add(time.Second), &callers[i])
	}
	s.mu.Unlock()
	if asked != 1 {
		t.Fatalf("two misses of a locked shard asked for the relay %d times", asked)
	}
	c.AwaitRelayed(func() clock.Instant { return c.now })
	for i, caller := range callers {
		if caller.got.Status != Found || len(caller.got.Row) == 0 {
			t.Errorf("read %d got %+v", i, caller.got)
		}
	}
}
