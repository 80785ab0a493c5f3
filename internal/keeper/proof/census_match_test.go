package proof

import (
	"encoding/json"
	"fmt"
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

func TestAnArchiverThatIsDeclaredMayConfirmWholeSegments(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB, origin.Standby{PID: 3, Slot: "archive", Flushed: 16 << 20, NeverPromoted: true})
	s.move(p, 17<<20)
	s.rounds(p, a, b)
	s.proves(17<<20, p, a, b)
}

func TestANewKeeperKnowsABackupThatHasSentItsLastByte(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB, origin.Standby{PID: 3, Name: "nightly", NeverPromoted: true, Backup: true})
	s.relist(s.shard.Members[b])
	s.connect(namedA, oldB, origin.Standby{PID: 3, Name: "nightly"})
	s.connect(namedA, oldB)
	s.misses(false)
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

// Nothing says which connection is whose, so none is a member's until there are no more of them than of receivers.
func TestConnectionsThatNothingTellsApartAreAllWatched(t *testing.T) {
	t.Parallel()
	all := []origin.Standby{standbyA, standbyB, unlisted}
	for leaves := range all {
		s, rest := newCensus(t, config.AcksPrimary, all...), slices.Delete(slices.Clone(all), leaves, leaves+1)
		s.connect(rest...)
		s.misses(true)
		s.Announce(s.now, "p")
		s.connect(rest...)
		s.samples[a].Receiver, s.samples[b].Receiver = 0, 0
		s.connect()
		s.misses(false)
	}
}

func TestARemovedMemberIsWatchedWhicheverConnectionOfAPoolIsItsOwn(t *testing.T) {
	t.Parallel()
	for _, rest := range []origin.Standby{standbyA, standbyB} {
		s := newCensus(t, config.AcksPrimary, standbyA, standbyB)
		s.relist()
		s.rounds(p, a)
		s.connectWithoutB(rest)
		s.misses(true)
	}
}

func TestAStandbyThatKeepsReconnectingDoesNotSwellTheRoll(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB)
	for pid := range origin.PID(3 * mostEnded) {
		s.connect(namedA, oldB, origin.Standby{PID: 3 + pid, Name: "dr"})
	}
	if s.misses(true); s.Census().Unlisted > mostEnded+1 {
		t.Errorf("the roll has %d strangers", s.Census().Unlisted)
	}
}

// Some of etcd's records have seats that were guessed, rightly or not.
func TestAWrongGuessChangesNoVerdict(t *testing.T) {
	t.Parallel()
	for _, names := range [][3]string{{"x", "x", "x"}, {"x", "y", "z"}} {
		for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			all := []origin.Standby{{PID: 1, Name: names[0]}, {PID: 2, Name: names[1]}, {PID: 3, Name: names[2]}}
			for leaves := range all {
				s := newCensus(t, config.AcksPrimary, all...)
				told, ofA, ofB, stranger := protocol.Census{Members: s.memberIDs()}, all[order[0]], all[order[1]], all[order[2]]
				if err := json.Unmarshal(fmt.Appendf(nil, `{"System": 7, "Timeline": 1, "Unlisted": 1,
					"Seats": [{}, {"PID": %d, "Name": %q, "Receiver": 1, "Guessed": true}, {"PID": %d, "Name": %q, "Receiver": 2, "Guessed": true}],
					"Strangers": [{"PID": %d, "Name": %q}]}`, ofA.PID, ofA.Name, ofB.PID, ofB.Name, stranger.PID, stranger.Name), &told); err != nil {
					t.Fatal(err)
				}
				s.Ledger = NewLedger(s.shard)
				s.Inherit(told)
				s.rounds(p, a, b)
				s.misses(false)
				rest := slices.Delete(slices.Clone(all), leaves, leaves+1)
				s.connect(rest...)
				s.misses(true)
				s.Announce(s.now, "p")
				s.connect(rest...)
				s.samples[a].Receiver, s.samples[b].Receiver = 0, 0
				s.connect()
				s.misses(false)
			}
		}
	}
}

func TestARecordOfSeatsIsInherited(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, standbyB)
	told := protocol.Census{Members: s.memberIDs()}
	if err := json.Unmarshal([]byte(`{"System": 7, "Timeline": 1, "Unlisted": 1, "Others": [{"PID": 8}],
		"Seats": [{}, {"PID": 1, "Name": "a", "Receiver": 1}, {"PID": 2, "Receiver": 2, "Guessed": false}],
		"Strangers": [{"PID": 3, "Gone": false, "Untraceable": false, "Prompt": true}]}`), &told); err != nil {
		t.Fatal(err)
	}
	s.Ledger = NewLedger(s.shard)
	s.Inherit(told)
	s.connect(namedA, standbyB, unlisted, origin.Standby{PID: 8})
	s.connect(namedA, unlisted)
	s.misses(false)
	s.connect(namedA)
	s.misses(true)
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

func TestAPoolMakesNoStrangerOfAMembersOldConnection(t *testing.T) {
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

// A sender lets go of its slot at the end of the old timeline, and takes it again once the replica has replayed that far.
func TestAReplicaWithOldTimelineToReplayIsNoStranger(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"b", "walreceiver"} {
		for _, first := range []string{"b", ""} {
			s := newStory(t, config.AcksPrimary)
			s.samples[a].Receiver, s.samples[b].Slot = 1, "b"
			s.connect(namedA)
			s.promote(a, 100)
			s.shard.Members[p].Out, s.samples[a].Receiver, s.samples[b].Receiver = true, 0, 2
			s.samples[a].Standbys = []origin.Standby{{PID: 2, Name: name, Slot: first}}
			s.probe(a, b)
			for _, slot := range []string{"", "", "b"} {
				s.samples[a].Standbys = []origin.Standby{{PID: 2, Name: name, Slot: slot}}
				s.rounds(a, b)
				s.misses(false)
			}
			s.samples[a].Standbys, s.samples[b].Receiver = nil, 0
			s.rounds(a, b)
			s.misses(false)
		}
	}
}
