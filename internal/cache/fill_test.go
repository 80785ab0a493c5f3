package cache

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// overhear gives the node a fill of t:1 that another holder asked for.
func (c *lateFeed) overhear(row string, lower, upper wal.LSN) {
	c.Receive(c.now, "n", protocol.Message{Registration: c.shard(0).keepers.Registration,
		Result: &protocol.Result{Outcome: origin.Found, OwnHorizon: c.now, Entry: protocol.Entry{Key: "t:1", Row: []byte(row),
			Epoch: 1, System: 1, Timeline: 1, Fingerprint: 1, Booted: c.report.Incarnation.Booted, Lower: lower, Upper: upper}}})
}

func TestAnotherHoldersFillAtAPromotionCostsNoEntry(t *testing.T) {
	for name, bounds := range map[string][2]wal.LSN{"just past the fork": {100, 101}, "on the new timeline": {156, 156}} {
		c := newLateFeed()
		c.hear(&protocol.Feed{From: 100, To: 100, Horizon: c.now}, nil)
		c.overhear("{}", bounds[0], bounds[1])
		c.fork(100)
		c.expect(t, "after a fill "+name, "t:1", 100, true)
	}
}

func TestAnotherHoldersFillIsStoredIfItBringsSomething(t *testing.T) {
	c := newLateFeed()
	c.expect(t, "with a late feed", "t:1", 100, false)
	c.overhear("{}", 200, 200)
	c.expect(t, "with its own horizon", "t:1", 200, true)

	c = newLateFeed()
	c.hear(&protocol.Feed{From: 100, To: 100, Horizon: c.now}, nil)
	c.overhear(`{"changed":true}`, 200, 200)
	c.expect(t, "changed ahead of the feed", "t:1", 200, true)
}

// A position that was checked on a primary may be that of a catalog change which it had flushed, and
// did not show to the fill. The node may follow a replica's stream all the while.
func TestAFillFromThePrimaryPassesNoTokenForItsVeryPosition(t *testing.T) {
	for _, byPrimary := range []bool{false, true} {
		c := newLateFeed()
		c.Receive(c.now, "n", protocol.Message{Registration: c.shard(0).keepers.Registration,
			Result: &protocol.Result{Outcome: origin.Found, OwnHorizon: c.now, ByPrimary: byPrimary, Entry: protocol.Entry{Key: "t:1", Row: []byte("{}"),
				Epoch: 1, System: 1, Timeline: 1, Fingerprint: 1, Booted: c.report.Incarnation.Booted, Lower: 200, Upper: 200}}})
		c.expect(t, "just before the fill", "t:1", 199, true)
		c.expect(t, "at the fill", "t:1", 200, !byPrimary)
	}
}

func TestAReplicasFeedEndsThatDoubtOnlyOnceItHasPassedTheFill(t *testing.T) {
	c := newLateFeed()
	c.hear(&protocol.Feed{From: 100, To: 100, Horizon: c.now}, nil)
	c.Receive(c.now, "n", protocol.Message{Registration: c.shard(0).keepers.Registration,
		Result: &protocol.Result{Outcome: origin.Found, OwnHorizon: c.now, ByPrimary: true, Entry: protocol.Entry{Key: "t:3", Row: []byte("{}"),
			Epoch: 1, System: 1, Timeline: 1, Fingerprint: 1, Booted: c.report.Incarnation.Booted, Lower: 200, Upper: 200}}})
	for _, step := range []struct{ from, to, reach wal.LSN }{{100, 192, 201}, {192, 200, 200}} {
		c.hear(&protocol.Feed{From: step.from, To: step.to, Horizon: c.now}, nil)
		if got := c.shard(0).feed.View().Reach(200); got != step.reach {
			t.Errorf("with the feed at %d, a token for 200 needs %d", step.to, got)
		}
	}
}

func TestAnAnswerAndASpotCheckOutlastTheirFillsMessage(t *testing.T) {
	c := newLateFeed()
	c.hear(&protocol.Feed{From: 100, To: 100, Horizon: c.now}, nil)
	lend := func(key, row string) {
		result := &protocol.Result{Outcome: origin.Found, OwnHorizon: c.now, Entry: protocol.Entry{Key: key, Row: []byte(row),
			Epoch: 1, System: 1, Timeline: 1, Fingerprint: 1, Booted: c.report.Incarnation.Booted, Lower: 100, Upper: 100}}
		c.ReceiveAll(c.now, "n", []protocol.Message{{Registration: c.shard(0).keepers.Registration, Result: result}})
		clear(result.Entry.Row)
		*result = protocol.Result{}
	}
	c.Sample(c.now)
	lend("t:1", "{}")
	c.Sample(c.now)
	if compared, mismatched := c.Samples(); compared != 1 || mismatched != 0 {
		t.Errorf("%d of %d spot checks found a difference", mismatched, compared)
	}

	var h heard
	c.Await(c.now, &Read{Key: []byte("t:3"), Arrived: c.now}, c.now.Add(time.Second), &h)
	if lend("t:3", `{"id":3}`); len(h.answers) != 1 || string(h.answers[0].Row) != `{"id":3}` {
		t.Errorf("the read got %+v", h.answers)
	}
}
