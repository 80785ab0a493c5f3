package proof

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

var namedA, oldB, newB = origin.Standby{PID: 1, Name: "a"}, origin.Standby{PID: 2, Name: "b"}, origin.Standby{PID: 3, Name: "b"}

func TestAQuorumOutlivesItsPrimaryWhileAMembersOldConnectionLingers(t *testing.T) {
	t.Parallel()
	s := newStreaming(t, config.AcksQuorum, namedA, oldB)
	s.samples[b].Receiver = 0
	if s.connect(namedA, oldB); !s.Durability.Quorum() {
		t.Error("the quorum is void while the member has lost its link")
	}
	s.samples[b].Receiver = 3
	s.connect(namedA, oldB, newB)
	s.rounds(a, b)
	s.proves(100, a, b)
}

func TestALingeringConnectionExcusesNoOtherAndNotForEver(t *testing.T) {
	t.Parallel()
	s := newStreaming(t, config.AcksQuorum, namedA, oldB)
	s.samples[b].Receiver = 3
	if s.connect(namedA, oldB, newB, origin.Standby{PID: 4, Name: "b"}); s.Durability.Quorum() {
		t.Error("a third connection has the name, and the quorum stands")
	}
	for end := s.now.Add(lingerLimit + time.Second); s.now < end; {
		s.connect(namedA, oldB, newB)
	}
	if s.Durability.Quorum() {
		t.Error("the old connection has outlasted any timeout, and the quorum stands")
	}
}

// In a container, each run of a server gives out the same process ids.
func TestALingeringConnectionIsToldByItsServersRuns(t *testing.T) {
	t.Parallel()
	s := newStreaming(t, config.AcksQuorum, namedA, oldB)
	s.samples[b].Booted++
	s.samples[p].Standbys = []origin.Standby{namedA, oldB, newB}
	if s.rounds(b, p, a); s.Durability.NameBorrowed() {
		t.Error("the replica's old connection is taken for another server's")
	}

	s = newStreaming(t, config.AcksQuorum, namedA, oldB)
	s.samples[b].Receiver = 3
	s.connect(namedA, newB)
	s.samples[p].Booted++
	if s.connect(namedA, oldB, origin.Standby{PID: 4, Name: "b"}); !s.Durability.NameBorrowed() {
		t.Error("a live connection is taken for one that the primary's last run had")
	}
}

func TestAConnectionThatIsSeenBeforeItsReceiverIsNotTakenForDead(t *testing.T) {
	t.Parallel()
	s := newStreaming(t, config.AcksQuorum, namedA, oldB)
	s.samples[p].Standbys = []origin.Standby{namedA, newB}
	s.probe(p)
	s.samples[b].Receiver = 3
	s.rounds(p, a, b)
	if s.connect(namedA, newB, origin.Standby{PID: 4, Name: "b"}); s.Durability.Quorum() {
		t.Error("a name is borrowed, and the quorum stands")
	}
}
