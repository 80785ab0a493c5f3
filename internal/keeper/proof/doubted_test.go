package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
)

func TestAnUnverifiedPromotionIsADoubtUntilLogIsSeenToBeLost(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.rounds(p, a, b)
	s.samples[p].Started, s.samples[a].Started, s.samples[b].Started = 11, 12, 13
	s.samples[p].Primary, s.samples[a].Booted = false, 2
	s.rounds(p, b)
	s.promote(a, 100)
	s.move(a, 200)
	if s.rounds(a); !s.Incarnation().Lost || !s.Incarnation().Doubted {
		t.Fatalf("the incarnation is %+v", s.Incarnation())
	}
	s.move(a, 150)
	if s.rounds(a); !s.Incarnation().Lost || s.Incarnation().Doubted {
		t.Errorf("its log has shrunk, and the incarnation is %+v", s.Incarnation())
	}
}

func TestAnUpgradedPrimaryThatAnswersAfterItsReplicasIsNamedInARecordThatIsInDoubt(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	record := s.Leadership.record.Name(s.servers[p], s.samples[p].History)
	record.Doubted = true
	s.Ledger = NewLedger(s.shard)
	s.Leadership.Recall(s.now, record)
	for i := range s.samples {
		s.samples[i].History.System = 8
	}
	s.samples[a].Receiver, s.samples[b].Receiver = 1, 2
	s.probe(a, b)
	s.move(a, 200)
	s.move(p, 200)
	if s.probe(a, b); !s.Leadership.Apart(a) {
		t.Fatal("the replica is not suspected while its primary is unheard")
	}
	s.rounds(p, a, b)
	if next, _ := s.NextRecord(s.now, nil); next.History.System != 8 || len(next.Rivals) > 0 {
		t.Errorf("the next record is %+v", next)
	}
}
