package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestBesideAPossibleTwinAReplicaAtRestNeedsItsOwnConnection(t *testing.T) {
	t.Parallel()
	for _, own := range []bool{false, true} {
		s := newStory(t, config.AcksPrimary)
		s.Ledger, s.samples[b].Receiver = NewLedger(s.shard), 3
		s.samples[p].Standbys = []origin.Standby{{PID: 3, Name: "reports"}}
		if own {
			s.samples[p].Standbys[0].Name = s.shard.Members[b].Name
		}
		for _, i := range []int{p, b} {
			history := &s.samples[i].History
			history.Timeline, history.Forks = 2, []wal.Position{{Timeline: 1, LSN: 50}}
			s.move(i, 200)
		}
		if s.rounds(p, b); s.Continuity.Verified(b) != own {
			t.Errorf("the connection is its own: %t; verified: %t", own, !own)
		}
	}
}
