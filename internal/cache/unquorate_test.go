package cache

import (
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// One keeper saw the primary last, and the other knows what it had served without a quorum.
func TestALapseOfTheQuorumCountsWhicheverKeeperSawThePrimaryLast(t *testing.T) {
	for unquorate, served := range map[wal.LSN]bool{0: true, 250: false} {
		c := newLateFeed()
		c.primaryHolds(200, &protocol.Feed{To: 200, Commits: []origin.Commit{changing(200, "t:1")}})
		read := token.Part{Epoch: 1, Incarnation: token.IncarnationOf(c.report.Incarnation.Booted), Position: wal.Position{Timeline: 1, LSN: 250}}
		c.report.Incarnation.Seen--
		c.report.Incarnation.Unquorate = unquorate
		c.hear(nil, nil)

		c.report.History.Timeline, c.report.History.Forks = 2, []wal.Position{{Timeline: 1, LSN: 200}}
		c.report.Incarnation = protocol.Incarnation{Member: "m1", Booted: 2e6, Resumed: 200}
		c.primaryHolds(300, &protocol.Feed{From: 200, To: 300})
		var answer Answer
		got := c.Try(&Read{Key: []byte("t:1"), Mode: Session, Arrived: c.now, Token: token.Append(nil, []token.Part{read})}, &answer) && answer.Status == Found
		if got != served {
			t.Errorf("with no quorum up to %v, the session is served: %t", unquorate, got)
		}
	}
}
