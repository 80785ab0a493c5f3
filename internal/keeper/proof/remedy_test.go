package proof

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestTheOnlyPrimaryIsNotCalledASecondOneAfterAnUpgrade(t *testing.T) {
	s := newStory(t, config.AcksPrimary)
	s.Ledger = NewLedger(s.shard) // a keeper that never saw the old primary
	s.samples[p].History, s.samples[p].SyncStandbys = wal.History{System: 8, Timeline: 1}, nil
	s.rounds(p, a, b)
	s.provesNothing(p, a, b)
	if got := s.Problem(); strings.Contains(got, "second primary") || !strings.Contains(got, "pg_upgrade") {
		t.Errorf("got %q", got)
	}
}

func TestNoRemedyPromotesBesideARunningPrimary(t *testing.T) {
	for _, remedy := range []string{RevertedProblem, AdriftProblem} {
		if before, _, _ := strings.Cut(remedy, "promote"); !strings.Contains(before, "stop") {
			t.Errorf("got %q", remedy)
		}
	}
}
