package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestAnUnnamedReplicaThatAnswersAtItsNewURLIsNotTakenForRemoved(t *testing.T) {
	t.Parallel()
	for _, replaced := range []bool{false, true} {
		s := newStory(t, config.AcksPrimary)
		s.samples[a].Receiver, s.samples[b].Receiver, s.samples[a].Booted, s.samples[b].Booted = 1, 2, 10, 20
		standbys := []origin.Standby{{PID: 1, Name: "walreceiver"}, {PID: 2, Name: "walreceiver"}}
		s.connect(standbys...)
		if s.relist(config.Member{Name: "B", URL: "another"}); replaced {
			s.samples[b].Booted, s.samples[b].Receiver = 30, 0
		}
		s.probe(p, a, b)
		s.samples[p].Standbys = standbys[:1]
		s.rounds(p, a)
		s.rounds(p, a)
		s.misses(replaced)
	}
}

// That looks like a replica which was replaced by another server, and then promoted.
func TestAnUnnamedReplicaMayStopBeforeItAnswersAtItsNewURL(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, standbyA, standbyB)
	s.relist(config.Member{Name: "B", URL: "another"})
	s.probe(p, a)
	s.samples[p].Standbys = []origin.Standby{standbyA}
	s.rounds(p, a)
	knownbug.Expect(t, "UQ6", s.missesNone())
}
