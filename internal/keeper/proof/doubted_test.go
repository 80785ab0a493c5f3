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
