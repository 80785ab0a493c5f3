package proof

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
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
	var err error
	if s.rounds(a, p, b); s.Newest() == (Proof{s.now, 400}) {
		err = errors.New("the replicas still prove the log that their primary has discarded")
	}
	knownbug.Expect(t, "TH9", err)
}
