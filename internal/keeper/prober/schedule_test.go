package prober

import (
	"errors"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

// It may begin to take writes just after a probe. Proofs go on until the next, and the last of them is then used up.
func TestAMarkedMemberThatAnswersIsWatchedWithinTheBound(t *testing.T) {
	for _, acks := range []config.Acks{config.AcksPrimary, config.AcksQuorum} {
		now := clock.Instant(time.Hour)
		spec := config.Shard{Acks: acks, Members: []config.Member{
			{Name: "a", URL: "postgres://a/app"}, {Name: "b", URL: "postgres://b/app"}, {Name: "c", URL: "postgres://c/app", Out: true},
		}}
		pr := New(now, Config{Spec: spec}, &dialer{}, new(clock.Alarm), proof.NewLedger(spec))
		pr.members[2].sent = now
		answering := pr.probeDue(now, 2, &dialer{})
		if stale := answering.Sub(now) + protocol.Usable; stale > protocol.Bound {
			t.Errorf("under %v, a read may be %v old", acks, stale)
		}
		pr.members[2].err = errors.New("connection refused")
		if pr.probeDue(now, 2, &dialer{}) <= answering {
			t.Errorf("under %v, one that is down is asked as often", acks)
		}
	}
}
