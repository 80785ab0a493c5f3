package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestAReplicaThatMayFollowASilentTwinIsNoWitnessForThePrimary(t *testing.T) {
	t.Parallel()
	s := newStreaming(t, config.AcksQuorum, namedA, oldB)
	s.promote(a, 100)
	s.samples[a].Receiver, s.samples[a].SyncStandbys, s.samples[a].Standbys = 0, []string{"p", "b"}, nil
	s.move(a, 200)
	s.samples[b].History, s.samples[b].Receiver = s.samples[a].History, 3
	s.rounds(a, b)
	s.move(b, 150)
	s.rounds(a, b)
	s.provesNothing(a, b)

	s.samples[a].Standbys, s.samples[b].Receiver = []origin.Standby{{PID: 4, Name: "b"}}, 4
	s.move(b, 200)
	s.rounds(a, b)
	s.proves(200, a, b)
}
