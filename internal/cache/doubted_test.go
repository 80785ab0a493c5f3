package cache

import (
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A node that had not heard of the restart gave a token for the new run's log, in the old run's name. It has since told how far it got.
func TestADoubtAboutAPromotionIsNoLossAtALaterRestart(t *testing.T) {
	for name, c := range map[string]struct {
		resumed         wal.LSN
		doubted, served bool
	}{
		"a doubt":                   {200, true, true},
		"a loss":                    {200, false, false},
		"a loss that the node sees": {150, true, false},
	} {
		n := newLateFeed()
		n.primaryHolds(200, &protocol.Feed{To: 200})
		read := token.Part{Epoch: 1, Incarnation: token.IncarnationOf(n.report.Incarnation.Booted), Position: wal.Position{Timeline: 1, LSN: 250}}
		whole := wal.SeamAt(wal.Never)
		n.report.Lineage = &protocol.Lineage{Booted: 2e6, History: n.report.History,
			Earlier: []protocol.Run{{Booted: n.report.Incarnation.Booted, History: n.report.History, Wrote: whole, Kept: whole, Named: 250}}}
		n.report.Incarnation = protocol.Incarnation{Member: "m0", Booted: 2e6, Resumed: c.resumed, Lost: true, Doubted: c.doubted}
		n.primaryHolds(300, &protocol.Feed{To: 260})
		n.primaryHolds(300, &protocol.Feed{To: 300, Commits: []origin.Commit{changing(300, "t:1")}})
		var answer Answer
		served := n.Try(&Read{Key: []byte("t:1"), Mode: Session, Arrived: n.now, Token: token.Append(nil, []token.Part{read})}, &answer) && answer.Status == Found
		if served != c.served {
			t.Errorf("after %s, the session is served: %t", name, served)
		}
	}
}
