package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
)

// A machine whose memory is rolled back with its disk does not restart.
func TestAPrimaryWhoseLogShrinksHasLostIt(t *testing.T) {
	s := newStory(t, config.AcksPrimary)
	s.samples[p].Booted = 1
	s.move(p, 200)
	s.probe(p)
	s.move(p, 150)
	if startOver := s.Observe(p, s.now+1, s.now+2, s.samples[p]); !startOver || !s.Run().Lost {
		t.Errorf("start over: %t, run %+v", startOver, s.Run())
	}
}
