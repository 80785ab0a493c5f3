package cache

import (
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// The reader's position lies in a record that the crash tore.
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
		read := token.Part{Epoch: 1, Incarnation: token.IncarnationOf(n.report.Incarnation.Booted), Position: wal.Position{Timeline: 1, LSN: 201}}
		whole := wal.SeamAt(wal.Never)
		n.report.Lineage = &protocol.Lineage{Booted: 2e6, History: n.report.History,
			Earlier: []protocol.Run{{Booted: n.report.Incarnation.Booted, History: n.report.History, Wrote: whole, Kept: whole}}}
		n.report.Incarnation = protocol.Incarnation{Member: "m0", Booted: 2e6, Recovered: c.resumed, Resumed: c.resumed + 40, Lost: true, Doubted: c.doubted}
		n.primaryHolds(300, &protocol.Feed{To: 260})
		n.primaryHolds(300, &protocol.Feed{To: 300, Commits: []origin.Commit{changing(300, "t:1")}})
		var answer Answer
		served := n.Try(&Read{Key: []byte("t:1"), Mode: Session, Arrived: n.now, Token: token.Append(nil, []token.Part{read})}, &answer) && answer.Status == Found
		if served != c.served {
			t.Errorf("after %s, the session is served: %t", name, served)
		}
	}
}
