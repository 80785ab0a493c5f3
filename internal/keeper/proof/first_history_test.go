package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestNewPrimaryCountsEvenIfItAnswersBeforeTheMajority(t *testing.T) {
	l := NewLedger(config.Shard{Acks: config.AcksPrimary, Members: []config.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}})
	deposed := wal.History{System: 1, Timeline: 1}
	promoted := wal.History{System: 1, Timeline: 2, Forks: []wal.Position{{Timeline: 1, LSN: 100}}}
	l.Observe(1, 1, 2, origin.Sample{History: promoted, Primary: true, Started: 2, Held: 300, Replayed: 300})
	l.Observe(0, 1, 3, origin.Sample{History: deposed, Primary: true, Started: 1, Held: 200, Replayed: 200})
	l.Observe(2, 1, 4, origin.Sample{History: deposed, Started: 3, Held: 200, Replayed: 200})
	if !l.Leadership.History().Equal(promoted) || l.Within(200).At != 0 {
		t.Errorf("the ledger is on timeline %d, with proof %+v of the deposed primary's log", l.Leadership.History().Timeline, l.Within(200))
	}
}
