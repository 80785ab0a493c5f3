package cache

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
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
