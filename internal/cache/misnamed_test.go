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

// A node of def741c that had not heard of the restart gave a token for the new run's log, in the old run's name.
func TestAnOlderNodesTokenFromJustAfterARestartIsNoLoss(t *testing.T) {
	n := newLateFeed()
	n.primaryHolds(200, &protocol.Feed{To: 200})
	read := token.Part{Epoch: 1, Incarnation: token.IncarnationOf(n.report.Incarnation.Booted), Position: wal.Position{Timeline: 1, LSN: 250}}
	n.report.Incarnation = protocol.Incarnation{Member: "m0", Booted: 2e6, Resumed: 200, Lost: true, Doubted: true}
	n.primaryHolds(300, &protocol.Feed{To: 260})
	n.primaryHolds(300, &protocol.Feed{To: 300, Commits: []origin.Commit{changing(300, "t:1")}})
	var (
		answer Answer
		broken error
	)
	if !n.Try(&Read{Key: []byte("t:1"), Mode: Session, Arrived: n.now, Token: token.Append(nil, []token.Part{read})}, &answer) || answer.Status != Found {
		broken = errors.New("the session is not served")
	}
	knownbug.Expect(t, "D208", broken)
}
