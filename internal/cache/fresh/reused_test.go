package fresh

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// The write was made at 300 on a timeline 2 that was given up. The present timeline 2 begins at 500.
func TestANewNodeFindsAWriteOnAReusedTimelineLost(t *testing.T) {
	t.Parallel()
	v := &View{Horizon: arrival}
	begins(forkAt(500), protocol.Incarnation{Booted: thirdRun, Resumed: 500}, 900)(v)
	v.Lineage.Advance(Progress{Held: 900, Seen: arrival})
	part := &token.Part{Incarnation: token.IncarnationOf(unseenRun), Exact: true, Position: wal.Position{Timeline: 2, LSN: 300}}
	var err error
	if got, _ := v.judge(part, arrival); got != lost {
		err = fmt.Errorf("fate %d, want %d", got, lost)
	}
	knownbug.Expect(t, "TH8", err)
}
