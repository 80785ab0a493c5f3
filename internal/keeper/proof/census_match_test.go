package proof

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestAStandbyThatFallsSilentStopsProofs(t *testing.T) {
	t.Parallel()
	confirmed := func(lsn wal.LSN) origin.Standby { return origin.Standby{PID: 3, Slot: "dr", Flushed: lsn} }
	s := newCensus(t, config.AcksPrimary, namedA, oldB, confirmed(100))
	s.move(p, 200)
	for lsn := wal.LSN(101); lsn <= 150; lsn++ { // It is late, but alive.
		s.samples[p].Standbys = []origin.Standby{namedA, oldB, confirmed(lsn)}
		s.proves(200, p, a, b)
	}
	s.rounds(p, a, b)
	s.provesNothing(p, a, b)
	s.rounds(p, a, b)
	s.relist(s.shard.Members[b])
	for range 30 {
		s.provesNothing(p, a, b)
	}
	s.connect(namedA, oldB, confirmed(200))
	s.proves(200, p, a, b)

	// The operator's word covers the end of a silent connection too.
	s.move(p, 300)
	s.rounds(p, a, b)
	s.Announce(s.now, "p")
	s.rounds(p, a, b)
	s.proves(300, p, a, b)
	s.connect(namedA, oldB)
	s.proves(300, p, a, b)
}

func TestAnArchiverThatConfirmsWholeSegmentsIsNotSilent(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB, origin.Standby{PID: 3, Slot: "archive", Flushed: 16 << 20})
	s.move(p, 17<<20)
	s.rounds(p, a, b)
	s.proves(17<<20, p, a, b)
}

func TestABackupUnderAMembersNameIsNotThatMember(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, standbyB)
	for end := s.now.Add(lingerLimit + time.Second); s.now < end; {
		s.connect(namedA, standbyB, origin.Standby{PID: 4, Name: "b", NeverPromoted: true})
	}
	s.connect(namedA, standbyB)
	s.samples[b].Receiver = 0
	s.connect(namedA)
	s.misses(false)
}

func TestACloneWithAMembersNameIsToldApartByItsSlot(t *testing.T) {
	t.Parallel()
	s, member := newStory(t, config.AcksPrimary), origin.Standby{PID: 2, Name: "b", Slot: "b"}
	s.samples[a].Receiver, s.samples[b].Receiver, s.samples[b].Slot = 1, 2, "b"
	s.connect(namedA, origin.Standby{PID: 3, Name: "b"}, member)
	s.connect(namedA, member)
	s.misses(true)
}

func TestAStandbyDoesNotPassForANamelessMemberThatHasASlot(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.samples[a].Receiver, s.samples[b].Receiver, s.samples[b].Slot = 1, 2, "b"
	s.connect(namedA, origin.Standby{PID: 2, Slot: "b"})
	for _, standbys := range [][]origin.Standby{{namedA, unlisted}, {namedA}} {
		s.samples[p].Standbys = standbys
		s.rounds(p, a)
		s.rounds(p, a)
	}
	s.misses(true)
}

// Nothing says which connection is whose, so each order makes other guesses wrong.
func TestAWrongGuessChangesNoVerdict(t *testing.T) {
	t.Parallel()
	for _, names := range [][3]string{{"x", "x", "x"}, {"x", "y", "z"}} {
		for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			of := func(owner int, pid origin.PID) origin.Standby { return origin.Standby{PID: pid, Name: names[owner]} }
			ofA, ofB, stranger := of(0, 1), of(1, 2), of(2, 3)
			for name, play := range map[string]func(*story){
				"the stranger leaves and returns": func(s *story) {
					s.connect(ofA, ofB)
					s.misses(true)
					s.connect(ofA, ofB, of(2, 6))
				},
				"a member stops and starts": func(s *story) {
					s.samples[b].Receiver = 0
					s.connect(ofA, stranger)
					s.misses(false)
					s.samples[b].Receiver = 4
					s.connect(ofA, stranger, of(1, 4))
				},
				"the primary restarts": func(s *story) {
					s.samples[a].Receiver, s.samples[b].Receiver = 4, 5
					s.connect(of(2, 6), of(1, 5), of(0, 4))
				},
			} {
				all := []origin.Standby{ofA, ofB, stranger}
				s := newCensus(t, config.AcksPrimary, all[order[0]], all[order[1]], all[order[2]])
				play(s)
				for end := s.now.Add(lingerLimit + time.Second); s.now < end; {
					s.rounds(p, a, b)
				}
				if census := s.Census(); s.StandbyMissing() || census.Unlisted != 1 {
					t.Errorf("%s, with names %v in order %v: %+v", name, names, order, census)
				}
				s.connect(slices.DeleteFunc(slices.Clone(s.samples[p].Standbys), func(c origin.Standby) bool { return c.PID == 3 || c.PID == 6 })...)
				s.misses(true)
			}
		}
	}
}

func TestARecordThatOnlyCountsStandbysIsInherited(t *testing.T) {
	t.Parallel()
	for _, standbys := range [][]origin.Standby{{namedA, oldB}, {namedA, oldB, {PID: 3, Name: "dr", Slot: "dr"}}} {
		var told protocol.Census
		if err := json.Unmarshal([]byte(`{"System": 7, "Timeline": 1, "Members": [1, 2, 3], "Unlisted": 1}`), &told); err != nil {
			t.Fatal(err)
		}
		s := newCensus(t, config.AcksPrimary, standbys...)
		s.Ledger = NewLedger(s.shard)
		s.Inherit(told)
		s.rounds(p, a, b)
		s.misses(len(standbys) == 2)
	}
}

func TestABackupDoesNotPassForTheConnectionOfAReplicaThatFollowsAnUnseenServer(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"pg_basebackup", "b"} {
		s := newStory(t, config.AcksPrimary)
		s.Ledger, s.samples[a].Receiver, s.samples[b].Receiver = NewLedger(s.shard), 1, 2
		s.move(p, 200)
		s.connect(namedA, origin.Standby{PID: 3, Name: name, NeverPromoted: true})
		s.move(b, 150)
		if s.rounds(p, a, b); s.Verified(b) {
			t.Errorf("beside a backup named %s, log from an unknown server verifies it", name)
		}
	}
}

func TestAWrongGuessMakesNoStrangerOfAMembersOldConnection(t *testing.T) {
	t.Parallel()
	ofA, ofB := origin.Standby{PID: 1, Name: "x"}, origin.Standby{PID: 2, Name: "y"}
	for _, first := range [][]origin.Standby{{ofA, ofB}, {ofB, ofA}} {
		s := newCensus(t, config.AcksPrimary, first...)
		s.samples[b].Receiver = 3
		s.connect(ofA, ofB, origin.Standby{PID: 3, Name: "y"})
		s.rounds(p, a, b)
		s.samples[a].Receiver, s.samples[b].Receiver = 4, 5 // The primary has restarted.
		s.connect(origin.Standby{PID: 4, Name: "x"}, origin.Standby{PID: 5, Name: "y"})
		s.rounds(p, a, b)
		s.misses(false)
	}
}
