package cache

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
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
	c.expect(t, "after it", "t:1", 0, false)
	for rollbacks, hit := range []bool{false, true} {
		c.report.Incarnation.Rollbacks = protocol.Count(rollbacks)
		c.primaryHolds(300, &protocol.Feed{To: 300, Commits: []origin.Commit{changing(200, "t:1")}})
		c.expect(t, "once it is fed again", "t:1", 0, hit)
	}
}

func TestANodeFindsARollbackThatANewKeeperCannot(t *testing.T) {
	for name, test := range map[string]struct {
		first          uint64
		later, dropped bool
	}{
		"the keeper came later, and found fewer probes": {first: 99, later: true, dropped: true},
		"it came later, and found as many":              {first: 100, later: true},
		"it had connected before":                       {first: 99},
	} {
		c := newLateFeed()
		tallies := &c.report.Incarnation.Tallies
		tallies.Latest.Probes = 100
		c.primaryHolds(200, &protocol.Feed{To: 200, Commits: []origin.Commit{changing(200, "t:1")}})
		if tallies.FirstAfter = c.now; test.later {
			tallies.FirstAfter++
		}
		tallies.First.Probes, tallies.Latest.Probes = test.first, 150
		c.primaryHolds(300, &protocol.Feed{From: 200, To: 300})
		c.expect(t, name, "t:1", 0, !test.dropped)
		if !test.dropped {
			continue
		}
		for rollbacks, hit := range []bool{false, true, true} {
			c.report.Incarnation.Rollbacks = protocol.Count(min(rollbacks, 1))
			c.primaryHolds(300, &protocol.Feed{To: 300, Commits: []origin.Commit{changing(200, "t:1")}})
			c.expect(t, "the keeper is followed once it has counted the rollback", "t:1", 0, hit)
		}
	}
}

func TestATokenFromBeforeARollbackOfARunningPrimaryIsNotServed(t *testing.T) {
	c := newLateFeed()
	c.primaryHolds(200, &protocol.Feed{To: 200, Commits: []origin.Commit{changing(200, "t:1")}})
	written := token.Part{Epoch: 1, Incarnation: token.IncarnationOf(c.report.Incarnation.Booted), Exact: true, Position: wal.Position{Timeline: 1, LSN: 200}}
	c.primaryHolds(150, &protocol.Feed{To: 150})
	c.primaryHolds(300, &protocol.Feed{To: 300, Commits: []origin.Commit{changing(160, "t:1")}})

	var answer Answer
	var broken error
	if c.Try(&Read{Key: []byte("t:1"), Mode: Session, Arrived: c.now, Token: token.Append(nil, []token.Part{written})}, &answer) && answer.Status == Found {
		broken = errors.New("the row was served with no word of the lost write")
	}
	knownbug.Assumed(t, "K3", broken)
}
