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

func TestAReplicaOfATimelineWithNoPrimaryIsNamed(t *testing.T) {
	for _, acks := range []config.Acks{config.AcksQuorum, config.AcksPrimary} {
		for _, answering := range [][]int{{p, a, b}, {a, b}} {
			s := newStory(t, acks)
			s.commit(p, 150)
			s.move(a, 150)
			s.rounds(p, a)
			s.promote(b, 100) // a restore drill's timeline, from the archive
			s.samples[b].Primary = false
			s.move(b, 900)
			s.rounds(answering...)
			s.provesNothing(answering...)
			if got := s.Problem(); !strings.Contains(got, "freshet member out for B") || strings.Contains(got, "second primary") || strings.Contains(got, "most WAL") {
				t.Errorf("under %s, with %v: %q", acks, answering, got)
			}
			s.mark(b, true)
			s.rounds(p, a)
			s.proves(150, p, a)
		}
	}
}

func TestAMarkedPrimaryIsNotSaidToHaveBeenPromoted(t *testing.T) {
	s := newStory(t, config.AcksPrimary)
	s.mark(p, true)
	s.Ledger = NewLedger(s.shard)
	s.rounds(a, b)
	s.ObserveOut(p, s.now, s.now, s.samples[p])
	if got := s.Problem(); !strings.Contains(got, "member p: it is marked out") || strings.Contains(got, "been promoted") {
		t.Errorf("got %q", got)
	}
}
