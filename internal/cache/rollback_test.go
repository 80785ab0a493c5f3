package cache

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func TestAKeeperThatHasMissedARollbackIsNotFollowed(t *testing.T) {
	c := newLateFeed()
	c.primaryHolds(200, &protocol.Feed{To: 200, Commits: []origin.Commit{changing(200, "t:1")}})
	c.expect(t, "before the rollback", "t:1", 0, true)
	c.report.Incarnation.Rollbacks = 1
	c.primaryHolds(300, nil)
	c.expectWithNoToken(t, "after it", "t:1", false)
	for rollbacks, hit := range []bool{false, true} {
		c.report.Incarnation.Rollbacks = protocol.Count(rollbacks)
		c.primaryHolds(300, &protocol.Feed{To: 300, Commits: []origin.Commit{changing(200, "t:1")}})
		c.expectWithNoToken(t, "once it is fed again", "t:1", hit)
	}
	c.expect(t, "with a read's token from before the rollback", "t:1", 200, false)
}

func (c *lateFeed) expectWithNoToken(t *testing.T, when, key string, hit bool) {
	t.Helper()
	if c.Try(&Read{Key: []byte(key), Mode: Session, Arrived: c.now.Add(time.Millisecond)}, new(Answer)) != hit {
		t.Errorf("%s, %s: want a hit to be %t", when, key, hit)
	}
}

var landmark = origin.Landmark{Through: 200, Stamp: 7}

// lapsed has applied t:1 at the landmark, and has then heard of a new connection to the primary, and a new stream.
func lapsed() *lateFeed {
	c := newLateFeed()
	c.report.Incarnation.Connection, c.report.Restart = 1, origin.Restart{From: 100, After: 100}
	c.primaryHolds(200, &protocol.Feed{To: 200, Commits: []origin.Commit{changing(200, "t:1")}, Landmark: landmark})
	c.report.Incarnation.Connection, c.report.Began, c.report.Head = 2, c.now, 300
	c.primaryHolds(300, nil)
	return c
}

func TestAfterALapseOnlyTheLandmarkLetsEntriesLast(t *testing.T) {
	for name, test := range map[string]struct {
		verdict protocol.Verdict
		kept    bool
	}{
		"it is found":          {protocol.Verdict{Landmark: landmark, Applied: 200, Finding: protocol.SameLog}, true},
		"it is gone":           {protocol.Verdict{Landmark: landmark, Applied: 200, Finding: protocol.OtherLog}, false},
		"nobody can tell":      {protocol.Verdict{Landmark: landmark, Applied: 200, Finding: protocol.Unproved}, false},
		"no answer comes":      {protocol.Verdict{Landmark: landmark, Applied: 200}, false},
		"another one is found": {protocol.Verdict{Landmark: origin.Landmark{Through: 100, Stamp: 6}, Applied: 200, Finding: protocol.SameLog}, false},
	} {
		c := lapsed()
		c.report.Verdict = &test.verdict
		for range 500 {
			c.primaryHolds(300, &protocol.Feed{From: 200, To: 300})
		}
		c.expectWithNoToken(t, name, "t:1", test.kept)
	}
}

func TestALapseDropsTheFillsThatTheFeedHasNotReached(t *testing.T) {
	c := newLateFeed()
	c.report.Incarnation.Connection = 1
	for range 2 {
		c.primaryHolds(200, &protocol.Feed{To: 200, Landmark: landmark})
	}
	feed, l := c.shard(0).feed, c.knowledge.Layout()
	for key, at := range map[string]wal.LSN{"t:3": 200, "t:4": 250} {
		feed.Insert(c.now, l, &protocol.Entry{Key: key, Row: []byte("{}")}, memory.Meta{Lower: at, Upper: at, Timeline: 1, Generation: l.Generation})
		c.expect(t, "once it is filled", key, 0, true)
	}
	c.report.Incarnation.Connection = 2
	c.primaryHolds(300, &protocol.Feed{From: 200, To: 300})
	c.expect(t, "the landmark covers it", "t:3", 0, true)
	c.expect(t, "it may be of another log", "t:4", 0, false)
}

func TestATokenFromBeforeARollbackOfARunningPrimaryIsNotServed(t *testing.T) {
	c := newLateFeed()
	c.primaryHolds(200, &protocol.Feed{To: 200, Commits: []origin.Commit{changing(200, "t:1")}})
	written := token.Part{Epoch: 1, Incarnation: token.IncarnationOf(c.report.Incarnation.Booted), Exact: true, Position: wal.Position{Timeline: 1, LSN: 200}}
	c.primaryHolds(150, &protocol.Feed{To: 150})
	c.primaryHolds(300, &protocol.Feed{To: 300, Commits: []origin.Commit{changing(160, "t:1")}})

	var answer Answer
	if c.Try(&Read{Key: []byte("t:1"), Mode: Session, Arrived: c.now, Token: token.Append(nil, []token.Part{written})}, &answer) && answer.Status == Found {
		t.Error("the row was served with no word of the lost write")
	}
}

func TestADoubtAboutAPromotionIsOverruledOnlyForAReplicaThatHadAllThatWasApplied(t *testing.T) {
	for name, test := range map[string]struct {
		run           protocol.VerifiedRun
		doubted, kept bool
	}{
		"it had everything":    {protocol.VerifiedRun{Booted: 2e6, Held: 200}, true, true},
		"it had less":          {protocol.VerifiedRun{Booted: 2e6, Held: 199}, true, false},
		"it has restarted":     {protocol.VerifiedRun{Booted: 3e6, Held: 200}, true, false},
		"log was seen to lack": {protocol.VerifiedRun{Booted: 2e6, Held: 200}, false, false},
	} {
		c := newLateFeed()
		c.report.VerifiedRuns = []protocol.VerifiedRun{{}, test.run}
		c.primaryHolds(200, &protocol.Feed{To: 200})
		c.report.History = wal.History{System: 1, Timeline: 2, Forks: []wal.Position{{Timeline: 1, LSN: 250}}}
		c.report.Incarnation, c.report.VerifiedRuns = protocol.Incarnation{Member: "m1", Booted: 2e6, Lost: true, Doubted: test.doubted}, nil
		c.primaryHolds(300, nil)
		if c.shard(0).feed.Tracks("t:1") != test.kept {
			t.Errorf("%s: want the entry's being kept to be %t", name, test.kept)
		}
	}
}

func TestAnAddedColumnDoesNotBringBackAFillThatALapseDropped(t *testing.T) {
	for connection, want := range map[origin.ConnectionID]string{0: `{,"a":1}`, 1: ""} {
		c, _ := twoTables()
		for range 3 {
			c.primaryHolds(120, &protocol.Feed{To: 120})
		}
		l := c.knowledge.Layout()
		c.shard(0).feed.Insert(c.now, l, &protocol.Entry{Key: "t:4", Row: []byte("{}")}, memory.Meta{Lower: 125, Upper: 125, Timeline: 1, Generation: l.Generation})
		c.report.Incarnation.Connection, c.report.Head = 0, 120
		c.primaryHolds(120, nil)
		c.report.Incarnation.Connection = connection
		c.primaryHolds(130, nil)
		c.addColumn(130, `,"a":1`)
		if c.feed(140); c.patched("t:4") != want || c.patched("t:1") == "" {
			t.Errorf("with connection %d, the fill is %q and the older row %q", connection, c.patched("t:4"), c.patched("t:1"))
		}
	}
}

func TestAFillThatWasOnItsWayDoesNotOutliveARollback(t *testing.T) {
	c := newLateFeed()
	c.primaryHolds(200, &protocol.Feed{To: 200})
	before := c.now
	c.report.Incarnation.Rollbacks = 1
	c.primaryHolds(300, nil)
	c.primaryHolds(300, &protocol.Feed{To: 300})
	feed := c.shard(0).feed
	entry := &protocol.Entry{Key: "t:1", Epoch: 1, System: 1, Timeline: 1, Fingerprint: 1, Booted: c.report.Incarnation.Booted, Lower: 300, Upper: 300}
	for proved, want := range map[clock.Instant]bool{before: false, c.now: true} {
		if _, usable := feed.Recognize(c.knowledge.Layout(), entry, proved); usable != want {
			t.Errorf("with a proof from %v ago, usable is %t", c.now.Sub(proved), usable)
		}
	}
}
