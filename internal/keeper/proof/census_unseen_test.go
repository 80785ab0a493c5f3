package proof

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// connectWithoutB is connect while b does not answer.
func (s *story) connectWithoutB(standbys ...origin.Standby) {
	s.samples[p].Standbys = standbys
	s.rounds(p, a)
	s.rounds(p, a)
}

func TestACloneOfThePrimaryIsAStranger(t *testing.T) {
	t.Parallel()
	for _, slot := range []string{"dr", ""} {
		s := newCensus(t, config.AcksPrimary, namedA, oldB, origin.Standby{PID: 3, Name: "p", Slot: slot})
		s.connect(namedA, oldB)
		s.misses(true)
	}
}

func TestACloneOfAMemberThatIsDownIsAStranger(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB)
	s.connectWithoutB(namedA, origin.Standby{PID: 3, Name: "b", Slot: "dr"})
	s.connectWithoutB(namedA)
	s.misses(true)
}

func TestACloneWithoutASlotIsAStrangerOnceItOutlastsAnyLostConnection(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB)
	for end := s.now.Add(lingerLimit + 2*time.Second); s.now < end; {
		s.connect(namedA, oldB, origin.Standby{PID: 3, Name: "b"})
	}
	s.connect(namedA, oldB)
	s.misses(true)
}

func TestAStandbyDoesNotPassForAMemberThatHasNeverAnswered(t *testing.T) {
	t.Parallel()
	for _, standby := range []origin.Standby{{PID: 3, Name: "dr", Slot: "dr"}, {PID: 3, Name: "dr"}, {PID: 3, Name: "walreceiver", Slot: "dr"}, {PID: 3, Name: "walreceiver"}} {
		for _, late := range []bool{false, true} {
			s := newCensus(t, config.AcksPrimary, namedA, oldB)
			if s.Ledger = NewLedger(s.shard); late {
				s.connectWithoutB(namedA)
			}
			s.connectWithoutB(namedA, standby)
			s.connectWithoutB(namedA)
			s.misses(true)
		}
	}
}

func TestAMemberThatFollowsBeforeItAnswersIsNoStranger(t *testing.T) {
	t.Parallel()
	for _, slot := range []string{"", "b"} {
		s := newCensus(t, config.AcksPrimary, namedA, oldB)
		s.Ledger, s.samples[b].Slot = NewLedger(s.shard), slot
		s.connectWithoutB(namedA)
		s.connectWithoutB(namedA, origin.Standby{PID: 2, Name: "walreceiver", Slot: slot})
		s.rounds(p, a, b)
		s.connectWithoutB(namedA)
		s.misses(false)
	}
}

func TestACountedStandbyIsFoundWhileAMemberIsDown(t *testing.T) {
	t.Parallel()
	for _, standby := range []origin.Standby{{PID: 3, Name: "dr", Slot: "dr"}, {PID: 3, Name: "walreceiver"}} {
		var told protocol.Census
		if err := json.Unmarshal([]byte(`{"System": 7, "Timeline": 1, "Members": [1, 2, 3], "Unlisted": 1}`), &told); err != nil {
			t.Fatal(err)
		}
		s := newCensus(t, config.AcksPrimary, namedA, oldB)
		s.Ledger = NewLedger(s.shard)
		s.Inherit(told)
		s.connectWithoutB(namedA, standby)
		s.misses(false)
		s.connectWithoutB(namedA)
		s.misses(true)
	}
}

// cutAtSegmentEnd has a standby confirm each position, and nothing of the log that follows a whole segment.
func cutAtSegmentEnd(t *testing.T, newKeeper bool, positions ...wal.LSN) *story {
	s := newCensus(t, config.AcksPrimary, namedA, oldB)
	for _, lsn := range positions {
		s.move(p, lsn)
		s.connect(namedA, oldB, origin.Standby{PID: 3, Slot: "dr", Flushed: lsn})
	}
	if s.misses(false); newKeeper {
		s.relist(s.shard.Members[b])
		s.rounds(p, a, b)
	}
	s.move(p, 16<<20+100)
	s.rounds(p, a, b)
	return s
}

func TestAStandbyThatIsCutOffAfterASegmentSwitchIsSilent(t *testing.T) {
	t.Parallel()
	for _, newKeeper := range []bool{false, true} {
		cutAtSegmentEnd(t, newKeeper, 100, 16<<20).misses(true)
	}
}

func TestAStandbyThatWasOnlySeenAtASegmentsEndIsSilentOnceCutOff(t *testing.T) {
	t.Parallel()
	cutAtSegmentEnd(t, false, 16<<20).misses(true)
}

func TestACloneWithAMembersNameAndNoSlotIsAStrangerAtOnce(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB)
	s.connect(namedA, oldB, origin.Standby{PID: 3, Name: "b"})
	s.connect(namedA, oldB)
	s.misses(true)
}

// It looks like that member, which may have reconnected out of the keepers' reach.
func TestACloneWithTheNameOfAMemberThatIsDownIsAStranger(t *testing.T) {
	t.Parallel()
	missedAfter := func(stay time.Duration) error {
		s := newCensus(t, config.AcksPrimary, namedA, oldB)
		s.connectWithoutB(namedA)
		for end := s.now.Add(stay); s.now < end; {
			s.connectWithoutB(namedA, origin.Standby{PID: 3, Name: "b"})
		}
		if s.connectWithoutB(namedA); !s.StandbyMissing() {
			return errors.New("the clone has left unnoticed")
		}
		return nil
	}
	if err := missedAfter(nameGrace + time.Second); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "TL1", missedAfter(3*time.Second))
}

// In a container, each run of a server gives out the same process ids.
func TestAServerThatRestartsMayUseItsProcessIDsAgain(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, standbyA, standbyB)
	s.connectWithoutB(standbyA)
	s.samples[b].Booted++
	s.connect(standbyA, origin.Standby{PID: 4})
	s.rounds(p, a, b)
	s.misses(false)

	s = newCensus(t, config.AcksPrimary, standbyA, standbyB, unlisted)
	s.samples[p].Booted++
	s.samples[a].Receiver, s.samples[b].Receiver = 4, 5
	s.connect(standbyA, standbyB, unlisted)
	s.misses(true)
}

func TestAQuorumDoesNotOutliveThePrimaryOfAnUnlistedStandby(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*story){
		"the primary returns":  func(s *story) { s.rounds(p, a, b) },
		"a member is promoted": func(s *story) { s.promote(a, 100); s.rounds(a, b) },
	} {
		s := newCensus(t, config.AcksQuorum, namedA, oldB, unlisted)
		s.rounds(a, b)
		if s.provesNothing(a, b); !strings.Contains(s.Problem(), "not a member") {
			t.Errorf("the problem is %q", s.Problem())
		}
		if end(s); s.Problem() != "" {
			t.Errorf("after %s: %s", name, s.Problem())
		}
	}
}

func TestAQuorumOutlivesThePrimaryWhileAnUnlistedStandbyFollowsAReplica(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksQuorum, namedA, oldB)
	s.samples[b].Standbys = []origin.Standby{unlisted}
	s.rounds(p, a, b)
	s.rounds(a, b)
	s.proves(100, a, b)
	s.samples[b].Standbys = nil
	s.provesNothing(b, a)
}

// If its new connection ends too before it has answered, that looks like a standby which was built and promoted.
func TestANamelessMemberMayReconnectOutOfTheKeepersReach(t *testing.T) {
	t.Parallel()
	s, renewed := newCensus(t, config.AcksPrimary, namedA, standbyB), origin.Standby{PID: 4}
	s.connectWithoutB(namedA, standbyB)
	s.connectWithoutB(namedA, standbyB, renewed)
	s.connectWithoutB(namedA, renewed)
	s.misses(false)
	s.connectWithoutB(namedA)
	knownbug.Expect(t, "TD7", s.missesNone())
}

// The two were found connected, and nothing told them apart.
func TestANamelessMembersOldConnectionMayEndBesideAStandbyWithoutASlot(t *testing.T) {
	t.Parallel()
	ofB, stranger, renewed := origin.Standby{PID: 2, Name: "x"}, origin.Standby{PID: 3, Name: "y"}, origin.Standby{PID: 4, Name: "x"}
	s := newCensus(t, config.AcksPrimary, namedA, stranger, ofB)
	s.samples[b].Receiver = 4
	s.connect(namedA, stranger, ofB, renewed)
	s.connect(namedA, stranger, renewed)
	s.rounds(p, a, b)
	knownbug.Expect(t, "TD7", s.missesNone())
}

// In each, a listed replica's connection looks like that of a clone which has taken a member's name.
func TestAListedReplicaIsNotTakenForAClone(t *testing.T) {
	t.Parallel()
	t.Run("it follows through a new slot, and stops before it has answered again", func(t *testing.T) {
		s := newCensus(t, config.AcksQuorum, namedA, oldB)
		s.connectWithoutB(namedA)
		s.connectWithoutB(namedA, origin.Standby{PID: 3, Name: "b", Slot: "b"})
		s.connectWithoutB(namedA)
		s.misses(false)
		s.connectWithoutB(namedA, origin.Standby{PID: 4, Name: "b", Slot: "other"})
		s.connectWithoutB(namedA)
		knownbug.Expect(t, "TV1", s.missesNone())
	})
	t.Run("its lost connection lingers for minutes", func(t *testing.T) {
		s, again := newCensus(t, config.AcksQuorum, namedA, oldB), origin.Standby{PID: 3, Name: "b"}
		s.samples[b].Receiver++
		for end := s.now.Add(lingerLimit + 2*time.Second); s.now < end; {
			s.connect(namedA, oldB, again)
		}
		s.connect(namedA, again)
		s.misses(false)
	})
	t.Run("it has the primary's name", func(t *testing.T) {
		s := newCensus(t, config.AcksPrimary, namedA, origin.Standby{PID: 2, Name: "p"})
		s.connectWithoutB(namedA)
		s.misses(false)
	})
}
