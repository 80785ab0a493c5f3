package proof

import (
	"testing"
	"time"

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

func TestReplicasRestoredWithTheirPrimaryCountDespiteItsLateAnswer(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.samples[p].Booted = 1
	s.probe(p)
	sent := s.now + 1
	s.samples[a].Started += 10
	s.move(a, 80)
	s.probe(a)
	s.Observe(p, sent, s.now.Add(time.Second), s.samples[p])

	s.samples[p].Booted, s.samples[p].Resumed = 2, 60
	s.move(p, 80)
	for range 3 {
		s.probe(a, p)
	}
	s.proves(80, p, a)
}
