package cache

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/protocol"
)

func TestAQuorumsFailoverIsFollowedIfAMemberWasKnownToBeCurrent(t *testing.T) {
	for proofs, lapsed := range map[protocol.Proofs]bool{protocol.Stalled: false, protocol.Expired: true} {
		c := newLateFeed()
		c.report.Proofs, c.report.Polled = proofs, c.now
		c.hear(nil, nil)
		c.fork(100)
		if got := c.shard(0).feed.View().NewRunAt == c.now; got != lapsed {
			t.Errorf("with proofs %v, lapsed is %v", proofs, got)
		}
	}
}

func TestAShortRestartIsFollowedThoughNoReplicaWitnessesIt(t *testing.T) {
	for pause, lapsed := range map[time.Duration]bool{0: false, protocol.Bound: true} {
		c := newLateFeed()
		c.primaryHolds(100, &protocol.Feed{From: 100, To: 100})
		before := c.shard(0).feed.View().NewRunAt
		c.now = c.now.Add(pause)
		c.report.Incarnation = protocol.Incarnation{Member: "m0", Booted: 2e6, Resumed: 100}
		for range 200 {
			c.primaryHolds(100, &protocol.Feed{To: 100})
		}
		if v := c.shard(0).feed.View(); v.Booted != 2e6 || (v.NewRunAt != before) != lapsed {
			t.Errorf("after %v, the run is %v, and the lapse went from %v to %v", pause, v.Booted, before, v.NewRunAt)
		}
	}
}
