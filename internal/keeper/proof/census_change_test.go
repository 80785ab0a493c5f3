package proof

import (
	"errors"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

var successor = origin.Standby{PID: 5, Name: "c"}

// relist starts a new keeper, for which these members follow p and a.
func (s *story) relist(members ...config.Member) {
	told, shard := s.Census(), s.shard
	shard.Members = slices.Concat(shard.Members[:b], members)
	s.Ledger = NewLedger(shard)
	s.Inherit(told)
}

func (s *story) misses(want bool) {
	s.t.Helper()
	if got := s.StandbyMissing(); got != want {
		s.t.Fatalf("a standby is missing: %t, want %t", got, want)
	}
}

func (s *story) missesNone() error {
	if s.StandbyMissing() {
		return errors.New(s.Problem())
	}
	return nil
}

func TestAStandbyMayTakeAMembersPlace(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"c", "walreceiver"} {
		for _, late := range []bool{false, true} {
			next := origin.Standby{PID: 5, Name: name}
			s := newCensus(t, config.AcksPrimary, namedA, oldB, unlisted, next)
			s.samples[p].Standbys = []origin.Standby{namedA, unlisted, next}
			s.rounds(p, a)
			if s.relist(config.Member{Name: "c"}); late {
				s.rounds(p, a)
			}
			s.rounds(p, a, b)
			s.proves(100, p, a, b)
			s.connect(namedA, next)
			s.misses(true)
		}
	}
}

func TestAReplacedMemberThatStillFollowsIsCounted(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB)
	s.relist(config.Member{Name: "c"})
	s.connect(namedA, oldB, successor)
	s.connect(namedA, successor)
	s.misses(true)
}

func TestReplacingAMemberExcusesNoStandbyThatHasLeft(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB, unlisted)
	s.connect(namedA)
	s.relist(config.Member{Name: "c"})
	s.connect(namedA, successor)
	s.connect(namedA, successor)
	s.misses(true)
}

func TestANewMemberHidesNoUnlistedStandby(t *testing.T) {
	t.Parallel()
	for _, next := range []origin.Standby{successor, {PID: 5}} {
		for _, leavesFirst := range []bool{false, true} {
			const c = b + 1
			s := newCensus(t, config.AcksPrimary, namedA, oldB, unlisted)
			s.relist(s.shard.Members[b], config.Member{Name: "c"})
			s.rounds(p, a, b)
			built := func(standbys ...origin.Standby) {
				s.samples[p].Standbys = standbys
				for range 30 {
					s.probe(p, a, b)
					s.Observe(c, s.now, s.now, s.samples[b])
				}
			}
			if leavesFirst {
				s.connect(namedA, oldB)
			} else {
				built(namedA, oldB, unlisted, next)
			}
			s.misses(leavesFirst)
			built(namedA, oldB, next)
			s.misses(true)
		}
	}
}

func TestAStandbyIsCountedOnceAnAbsentMemberShowsItsName(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.samples[p].Standbys = []origin.Standby{namedA, unlisted}
	s.rounds(p, a)
	s.connect(namedA, oldB, unlisted)
	s.connect(namedA, oldB)
	s.misses(true)
}

func TestAMemberMayComeBackWithoutItsName(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		for _, end := range [][]origin.Standby{{namedA, unlisted}, {namedA, unlisted, {PID: 6, Name: "b"}}} {
			s := newCensus(t, config.AcksPrimary, namedA, oldB, unlisted)
			s.samples[b].Receiver, s.samples[p].Standbys = 4, []origin.Standby{namedA, unlisted, {PID: 4}}
			if late {
				s.rounds(p, a)
				s.rounds(p, a)
			}
			s.rounds(p, a, b)
			s.rounds(p, a, b)
			if s.samples[b].Receiver = 0; len(end) > 2 {
				s.samples[b].Receiver = 6
			}
			s.connect(end...)
			s.misses(false)
			s.connect(slices.Delete(end, 1, 2)...)
			s.misses(true)
		}
	}
}

func TestAStandbyDoesNotPassForANamedMemberWhoseConnectionIsLost(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB)
	s.connect(namedA, unlisted)
	s.connect(namedA)
	s.misses(true)
}

// loseAndRemove takes b out of the members while the primary still has its connection.
func loseAndRemove(t *testing.T, slot string, flushed wal.LSN) *story {
	s := newStory(t, config.AcksPrimary)
	s.samples[a].Receiver, s.samples[b].Receiver, s.samples[b].Slot = 1, 2, slot
	s.connect(namedA, origin.Standby{PID: 2, Name: "b", Slot: slot, Flushed: flushed})
	s.rounds(p, a)
	s.relist()
	s.rounds(p, a)
	return s
}

func TestALostMemberMayBeRemovedWhileItsConnectionLingers(t *testing.T) {
	t.Parallel()
	s := loseAndRemove(t, "b", 100)
	s.move(p, 150)
	s.move(a, 150)
	s.rounds(p, a)
	s.relist()
	s.rounds(p, a)
	s.samples[p].Standbys = []origin.Standby{namedA}
	s.rounds(p, a)
	s.proves(150, p, a)
}

func TestARemovedMemberThatIsOnlyOutOfReachIsAStranger(t *testing.T) {
	t.Parallel()
	s := loseAndRemove(t, "b", 90)
	s.samples[p].Standbys = []origin.Standby{namedA, {PID: 2, Name: "b", Slot: "b", Flushed: 100}}
	s.rounds(p, a)
	s.samples[p].Standbys = []origin.Standby{namedA}
	s.provesNothing(p, a)
}

// Its old connection looks like that of a removed member which still follows, and may be promoted.
func TestALostMemberWithoutASlotMayBeRemovedWhileItsConnectionLingers(t *testing.T) {
	t.Parallel()
	s := loseAndRemove(t, "", 0)
	s.samples[p].Standbys = []origin.Standby{namedA}
	s.rounds(p, a)
	knownbug.Expect(t, "TJ4", s.missesNone())
}

// That looks like one standby's promotion, and another's arrival.
func TestAnUnlistedStandbyMayBeRenamedNeverPromoted(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB, unlisted)
	s.connect(namedA, oldB, origin.Standby{PID: 4, Name: "never_promoted", NeverPromoted: true})
	knownbug.Expect(t, "TH2", s.missesNone())
}

// withNewMember has a fourth member answer too, as a replica that uses a slot.
func (s *story) withNewMember(slot string, standbys ...origin.Standby) {
	sample := s.samples[b]
	s.samples[p].Standbys, sample.Slot = standbys, slot
	for range 30 {
		s.probe(p, a, b)
		s.Observe(b+1, s.now, s.now, sample)
	}
}

func TestAnotherReplicaIsNotTakenForAStandbyThatHasLeft(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		left, next  origin.Standby
		builtBefore bool
	}{
		{unlisted, successor, false},
		{unlisted, origin.Standby{PID: 5}, false},
		{unlisted, successor, true},
		{origin.Standby{PID: 3, Slot: "dr"}, origin.Standby{PID: 5, Slot: "c"}, true},
		{origin.Standby{PID: 3, Slot: "dr"}, origin.Standby{PID: 5}, true},
	} {
		s := newCensus(t, config.AcksPrimary, namedA, oldB, c.left)
		if s.connect(namedA, oldB); c.builtBefore {
			s.connect(namedA, oldB, c.next)
		}
		s.misses(true)
		s.relist(s.shard.Members[b], config.Member{Name: "c"})
		s.rounds(p, a, b)
		s.misses(true)
		s.connect(namedA, oldB, c.next)
		s.misses(true)
		s.withNewMember(c.next.Slot, namedA, oldB, c.next)
		s.misses(true)
		c.left.PID = 6
		s.withNewMember(c.next.Slot, namedA, oldB, c.next, c.left)
		s.misses(true)
	}
}

func TestNoLaterConnectionIsTakenForAStandbyThatHasLeft(t *testing.T) {
	t.Parallel()
	for _, slot := range []string{"", "dr"} {
		for _, name := range []string{"dr", "dr_never_promoted"} {
			s, next := newCensus(t, config.AcksPrimary, namedA, oldB, origin.Standby{PID: 3, Name: "dr", Slot: slot}), origin.Standby{PID: 5, Name: name, Slot: slot}
			next.NeverPromoted = name != "dr"
			s.connect(namedA, oldB, next)
			s.misses(true)
			s.Announce(s.now, "p")
			s.connect(namedA, oldB, next)
			s.misses(false)
			s.connect(namedA, oldB)
			s.misses(!next.NeverPromoted)
		}
	}
}

func TestANewMemberThatTakesItsSlotIsNotTakenForAStandbyThatHasLeft(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB, origin.Standby{PID: 3, Slot: "dr"})
	s.connect(namedA, oldB)
	s.relist(s.shard.Members[b], config.Member{Name: "c"})
	s.withNewMember("dr", namedA, oldB, origin.Standby{PID: 5, Slot: "dr"})
	s.misses(true)
}

func (s *story) rename(i int, name string) {
	shard := s.shard
	shard.Members = slices.Clone(shard.Members)
	shard.Members[i].Name = name
	s.Reconfigure(s.now, shard)
}

func TestARenamedMemberIsNoUnlistedStandby(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB)
	s.rename(b, "c")
	s.rounds(p, a, b)
	s.connect(namedA, oldB)
	s.samples[b].Receiver++
	s.connect(namedA, successor)
	s.misses(false)

	s = newCensus(t, config.AcksPrimary, namedA, oldB, unlisted)
	s.connect(namedA, oldB)
	s.rename(b, "c")
	s.rounds(p, a, b)
	s.misses(true)
}

func TestARemovedMemberIsMissedHoweverSoonItLeaves(t *testing.T) {
	t.Parallel()
	for _, standbys := range [][]origin.Standby{{namedA, oldB}, {standbyA, standbyB}} {
		for probes := range 25 {
			s := newCensus(t, config.AcksPrimary, standbys...)
			s.relist()
			for range probes {
				s.probe(p, a)
			}
			s.samples[p].Standbys = standbys[:1]
			s.rounds(p, a)
			s.rounds(p, a)
			// One that the new keeper never sees was stopped before its removal.
			if s.StandbyMissing() != (probes > 0) {
				t.Fatalf("%+v left after %d probes, and the problem is %q", standbys[1], probes, s.Problem())
			}
			s.Announce(s.now, "p")
			s.rounds(p, a)
			s.proves(100, p, a)
		}
	}
}

func TestAMemberWhoseURLHasChangedMayRestartSoonAfter(t *testing.T) {
	t.Parallel()
	for _, answering := range [][]int{{p, a, b}, {p, a}} {
		s := newCensus(t, config.AcksPrimary, namedA, oldB)
		s.relist(config.Member{Name: "B", URL: "another"})
		for range 5 {
			s.probe(answering...)
		}
		s.samples[b].Receiver = 0
		s.connect(namedA)
		s.misses(false)
	}
}

// The second keeper has the old list for a while longer.
func TestARemovedMemberThatIsPromotedBeforeTheNewKeepersFirstProbeIsMissed(t *testing.T) {
	t.Parallel()
	for _, promoted := range []bool{false, true} {
		s := newCensus(t, config.AcksPrimary, namedA, oldB)
		second := s.Ledger
		s.relist()
		first := s.Ledger
		s.Ledger, s.samples[p].Standbys, s.samples[b].Receiver = second, []origin.Standby{namedA}, 0
		if promoted {
			s.promote(b, 100)
		}
		s.probe(p, a, b)
		s.Ledger = first
		s.probe(p, a)
		s.Inherit(second.Census())
		s.rounds(p, a)
		s.misses(promoted)
		s.Announce(s.now, "p")
		s.Inherit(second.Census())
		s.rounds(p, a)
		s.proves(100, p, a)
	}
}

// To a lone node, that looks like a replica which was stopped just before its removal.
func TestARemovedMemberThatIsPromotedBeforeAnyKeeperLooksIsMissed(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB)
	s.relist()
	s.samples[p].Standbys = []origin.Standby{namedA}
	s.rounds(p, a)
	knownbug.Expect(t, "UK1", s.noticed())
}
