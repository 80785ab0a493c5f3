package proof

import (
	"errors"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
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

// Its old connection looks like that of a removed member which still follows, and may be promoted.
func TestALostMemberMayBeRemovedWhileItsConnectionLingers(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB)
	s.rounds(p, a)
	s.relist()
	s.rounds(p, a)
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

// The new member has a connection of its own, so it is not the standby that left.
func TestAnotherReplicaIsNotTakenForAStandbyThatHasLeft(t *testing.T) {
	t.Parallel()
	const c = b + 1
	s := newCensus(t, config.AcksPrimary, namedA, oldB, unlisted)
	s.connect(namedA, oldB)
	s.misses(true)
	s.relist(s.shard.Members[b], config.Member{Name: "c"})
	s.samples[p].Standbys = []origin.Standby{namedA, oldB, successor}
	for range 30 {
		s.probe(p, a, b)
		s.Observe(c, s.now, s.now, s.samples[b])
	}
	var broken error
	if !s.StandbyMissing() {
		broken = errors.New("the standby that left is forgotten")
	}
	knownbug.Expect(t, "TL1", broken)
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
