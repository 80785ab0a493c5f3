package lineage

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// The write was made at 300 on a timeline 2 that was given up. The present timeline 2 begins later.
func TestANewNodeFindsAWriteOnAReusedTimelineLost(t *testing.T) {
	t.Parallel()
	judge := func(began wal.LSN, database token.Database, notes ...origin.Note) error {
		v := &Log{Horizon: arrival}
		begins(forkAt(began), protocol.Incarnation{Booted: thirdRun, Resumed: began}, began+400)(v)
		v.Lineage.Advance(Progress{Held: began + 400, Seen: arrival})
		noted(notes...)(v)
		part := &token.Part{Incarnation: token.IncarnationOf(unseenRun), Exact: true, Database: database, Position: wal.Position{Timeline: 2, LSN: 300}}
		if got, _ := v.Judge(part, arrival); got != Lost {
			return fmt.Errorf("with timeline 2 from %s: fate %d, want %d", began, got, Lost)
		}
		return nil
	}
	report(t, judge(500, 0), judge(64<<20, token.DatabaseOf(1)), judge(64<<20, 0))
	if judge(64<<20, token.DatabaseOf(2), origin.Note{Booted: unseenRun, Reach: 300, Upgraded: true}) == nil {
		t.Error("a write that may be from before an upgrade is reported lost")
	}
}
