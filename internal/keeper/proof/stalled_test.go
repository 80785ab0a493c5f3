package proof

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// The replicas have no receivers, and the keeper never saw them with any.
func TestConnectionsThatAcknowledgeNothingLeaveAFailoverExcused(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	flushed := func(lsn wal.LSN) []origin.Standby {
		return []origin.Standby{{PID: 1, Name: "a", Flushed: lsn}, {PID: 2, Name: "b", Flushed: lsn}}
	}
	s.commit(p, 150)
	if s.connect(flushed(100)...); !s.Durability.NameBorrowed() || s.Incarnation().Unquorate > 100 {
		t.Errorf("beside lingering connections, borrowed is %t, and the quorum failed up to %s", s.Durability.NameBorrowed(), s.Incarnation().Unquorate)
	}
	if s.connect(flushed(150)...); s.Incarnation().Unquorate < 150 {
		t.Error("a borrower has acknowledged a commit, and the quorum's word stands")
	}
}

// A commit waits for replicas that are cut off, and the keeper begins only then.
func TestANewKeeperLeavesAFailoverExcusedBesideConnectionsThatLinger(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.move(p, 150)
	s.Ledger = NewLedger(s.shard)
	s.connect(origin.Standby{PID: 1, Name: "a", Flushed: 100}, origin.Standby{PID: 2, Name: "b", Flushed: 100})
	var broken error
	if through := s.Incarnation().Unquorate; through > 100 {
		broken = fmt.Errorf("nothing past 100 was acknowledged, and the quorum is said to have failed up to %d", through)
	}
	knownbug.Expect(t, "R801", broken)
}
