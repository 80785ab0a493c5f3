package feed

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

func TestOnlyANodeThatDoesNotCatchUpGetsKeysAlone(t *testing.T) {
	const poll, never = 100 * time.Millisecond, time.Duration(-1)
	for name, c := range map[string]struct {
		// The lag begins at first, and changes by step with each poll.
		first, step time.Duration
		laden       bool
		// keysAt is the lag at which the rows stop.
		keysAt time.Duration
	}{
		"well":                      {50 * time.Millisecond, 0, true, never},
		"late for another reason":   {time.Second, 0, false, never},
		"gaining after a pause":     {10 * time.Second, -poll, true, never},
		"not gaining after a pause": {10 * time.Second, 0, true, 10 * time.Second},
		"on half the link it needs": {0, poll / 2, true, 950 * time.Millisecond},
		"on no link":                {0, poll, true, time.Second},
	} {
		var node catchUp
		got, now := never, clock.Instant(time.Hour)
		for lag, polls := c.first, 0; polls < 300 && got == never; lag, polls, now = max(0, lag+c.step), polls+1, now.Add(poll) {
			if node.judge(now, lag, c.laden); node.keysOnly {
				got = lag
			}
		}
		if got != c.keysAt || (c.first == 0 && got >= protocol.UsableAlone) {
			t.Errorf("%s: the rows stop at a lag of %v, want %v", name, got, c.keysAt)
		}
		if node.judge(now, behindAge/2-1, c.laden); node.keysOnly {
			t.Errorf("%s: a node that has caught up gets no rows", name)
		}
	}
}
