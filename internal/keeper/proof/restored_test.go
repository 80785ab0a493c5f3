package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestNoProofOutlivesARestoreOfThePrimaryToAnEarlierTimeline(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	snapshot := s.samples[a]
	s.promote(a, 100)
	s.samples[p].Primary = false
	for i := range s.samples {
		s.samples[i].History = s.samples[a].History
	}
	for range 3 {
		for i := range s.samples {
			s.move(i, s.samples[i].Held+100)
		}
		s.rounds(a, p, b)
	}
	s.proves(400, p, b)

	s.samples[a] = snapshot
	s.samples[a].Primary, s.samples[a].Started, s.samples[a].Booted = true, 20, 20
	s.provesNothing(a, p, b)
	s.rounds(p, b)
	s.provesNothing(p, b)

	s.samples[p].Primary = true
	s.samples[p].History = wal.History{System: 7, Timeline: 3, Forks: []wal.Position{{Timeline: 1, LSN: 100}, {Timeline: 2, LSN: 400}}}
	s.rounds(a, p, b)
	s.proves(400, p, b)
}

func TestNoMemberIsARivalBeforeAHistoryIsKnown(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.Ledger, s.samples[p].SyncStandbys = NewLedger(s.shard), nil
	if s.rounds(p); s.Rival(p) {
		t.Error(s.Problem())
	}
}
