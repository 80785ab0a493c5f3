package proof

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/protocol"
)

func TestAnAnswerFromBeforeAPauseDoesNotRestoreAQuorum(t *testing.T) {
	for _, late := range []bool{false, true} {
		s := newStory(t, config.AcksQuorum)
		s.rounds(p, a, b)
		sent := s.now
		s.now = s.now.Add(3 * time.Second)
		woke := s.now
		news := protocol.Alone{Booted: s.Continuity.incarnation.Booted, Before: s.Continuity.incarnation.Held + 50}
		s.Durability.HearAlone(s.now, news)
		if late {
			s.Observe(p, sent, s.now, s.samples[p])
		}
		s.probe(a, b)
		s.Durability.HearAlone(s.now, news)
		if s.Newest().At >= woke {
			t.Errorf("with a late answer: %t; the replicas gave a new proof short of %v", late, news.Before)
		}
	}
}
