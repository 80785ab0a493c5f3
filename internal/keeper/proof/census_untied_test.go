package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
)

// The primary shows a connection once it has sent the end of the handshake, and a replica its receiver once that has arrived.
func TestAReplicaWhoseHandshakeStallsMayRestart(t *testing.T) {
	t.Parallel()
	connected := func(stalls bool) *story {
		s := newStory(t, config.AcksPrimary)
		s.samples[a].Receiver, s.samples[b].Slot = 1, "b"
		if s.connect(namedA); stalls {
			s.connect(namedA, origin.Standby{PID: 2, Name: "b"})
			s.rounds(p, a, b)
		}
		s.samples[b].Receiver = 2
		s.connect(namedA, origin.Standby{PID: 2, Name: "b", Slot: "b"})
		s.misses(false)
		return s
	}
	restarted := func(s *story) *story {
		s.samples[b].Receiver = 0
		s.connect(namedA)
		return s
	}
	restarted(connected(false)).misses(false)

	// The connection was a clone's, which has now left the primary. The replica follows that clone.
	s := connected(true)
	s.connect(namedA)
	s.misses(true)

	knownbug.Expect(t, "UG3", restarted(connected(true)).missesNone())
}

func TestAReplicaWithItsOwnNameMayRestartWhileAnotherIsOutOfReach(t *testing.T) {
	t.Parallel()
	connected := func(answering ...int) *story {
		s := newCensus(t, config.AcksPrimary, namedA, origin.Standby{PID: 2, Name: "standby1"})
		s.samples[b].Receiver, s.samples[p].Standbys = 0, []origin.Standby{namedA}
		s.rounds(answering...)
		s.samples[b].Receiver, s.samples[p].Standbys = 3, []origin.Standby{namedA, {PID: 3, Name: "standby1"}}
		s.rounds(answering...)
		s.rounds(answering...)
		s.misses(false)
		return s
	}
	ended := func(receiver origin.PID, answering ...int) *story {
		s := connected(answering...)
		s.samples[b].Receiver, s.samples[p].Standbys = receiver, []origin.Standby{namedA}
		s.rounds(answering...)
		return s
	}
	ended(0, p, a, b).misses(false)

	// The connection was an unlisted standby's. The replica follows the member that is out of reach.
	ended(3, p, b).misses(true)

	knownbug.Expect(t, "UG2", ended(0, p, b).missesNone())
}

// A tie takes an answer from the replica after any other connection has ended, since its own may be the one that did.
func TestAReplicaMayFailJustAsThePrimaryAnswersAgain(t *testing.T) {
	t.Parallel()
	failsAfter := func(answers int) error {
		s, renewed := newCensus(t, config.AcksPrimary, namedA, oldB), origin.Standby{PID: 4, Name: "b"}
		s.samples[b].Receiver, s.samples[p].Standbys = 4, []origin.Standby{namedA, renewed}
		s.probe(p, a, b)
		s.samples[a].Receiver, s.samples[p].Standbys = 0, []origin.Standby{renewed}
		s.rounds(a, b)
		s.probe(a, b, p)
		for range answers {
			s.probe(p, a, b)
		}
		s.connectWithoutB()
		return s.missesNone()
	}
	if err := failsAfter(1); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "TD7", failsAfter(0))
}
