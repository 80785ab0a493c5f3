package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

// After a restore, a has more of the lost log than b, which follows it. The primary has written as much again.
func TestAReplicaIsNotVerifiedByLogFromAServerThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	for name, stopped := range map[string]origin.PID{"while it follows that": 2, "once that has stopped": 0} {
		s := newStory(t, config.AcksPrimary)
		s.Ledger, s.samples[b].Receiver = NewLedger(s.shard), 2
		s.move(p, 200)
		s.rounds(p, b)
		s.move(b, 150)
		s.samples[b].Receiver = stopped
		if s.rounds(p, b); s.Continuity.Verified(b) {
			t.Fatalf("%s, it is verified by log that the primary has not sent", name)
		}
		s.samples[b].Receiver, s.samples[p].Standbys = 3, []origin.Standby{{PID: 3}}
		s.rounds(p, b)
		s.move(b, 200)
		if s.rounds(p, b); !s.Continuity.Verified(b) {
			t.Errorf("%s: it is not verified by following the primary", name)
		}
	}
}

func TestThePrimaryIsNotNudgedForAReplicaThatFollowsAnUnseenServer(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.Ledger, s.samples[b].Receiver = NewLedger(s.shard), 2
	s.move(p, 200)
	s.rounds(p, b)
	s.move(p, 250)
	s.move(b, 250)
	if s.rounds(p, b); s.Continuity.Verified(b) || s.Continuity.AwaitsRecord() {
		t.Errorf("verified: %t; awaits a record: %t", s.Continuity.Verified(b), s.Continuity.AwaitsRecord())
	}
}
