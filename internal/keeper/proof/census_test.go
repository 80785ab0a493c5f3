package proof

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
)

// The standbys have one name, as they do by default. The third is no member.
var standbyA, standbyB, unlisted = origin.Standby{PID: 1}, origin.Standby{PID: 2}, origin.Standby{PID: 3}

func (s *story) connect(standbys ...origin.Standby) {
	s.samples[p].Standbys = standbys
	s.rounds(p, a, b)
}

func newCensus(t *testing.T, acks config.Acks, standbys ...origin.Standby) *story {
	s := newStory(t, acks)
	s.samples[a].Receiver, s.samples[b].Receiver = 1, 2
	s.connect(standbys...)
	s.proves(100, p, a, b)
	return s
}

func TestAnUnlistedStandbyThatLeavesStopsProofs(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*story){
		"a member is promoted": func(s *story) { s.promote(a, 100); s.shard.Members[p].Out = true; s.rounds(a, b) },
		"the primary is named": func(s *story) { s.Announce(s.now, "p") },
	} {
		s := newCensus(t, config.AcksPrimary, standbyA, standbyB, unlisted)
		s.samples[p].Standbys = []origin.Standby{standbyA, standbyB}
		s.provesNothing(p, a, b)
		s.rounds(p, a, b)
		if s.provesNothing(p, a, b); s.Unanimous() != 0 {
			t.Error("all agree, so its tokens would be called lost")
		}
		end(s)
		if s.rounds(p, a, b); s.Problem() != "" {
			t.Errorf("after %s: %s", name, s.Problem())
		}
	}
}

func TestAStandbyThatTookALostMembersPlaceIsCountedInTheEnd(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, standbyA, standbyB)
	s.samples[b].Receiver = 0
	s.connect(standbyA, unlisted)
	s.samples[b].Receiver = 4
	for end := s.now.Add(lingerLimit + time.Second); s.now < end; {
		s.connect(standbyA, unlisted, origin.Standby{PID: 4})
	}
	s.connect(standbyA, origin.Standby{PID: 4})
	s.provesNothing(p, a, b)
}

func TestAnUnlistedStandbyOfAReplicaCountsToo(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksQuorum, standbyA, standbyB)
	s.samples[b].Standbys = []origin.Standby{unlisted}
	s.rounds(p, a, b)
	s.samples[b].Standbys = nil
	s.provesNothing(b, p, a)
}

func TestConnectionsThatAreNoUnlistedStandbysMayLeave(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*story){
		"a backup": func(s *story) {
			s.connect(standbyA, standbyB, origin.Standby{PID: 3, NeverPromoted: true})
			s.connect(standbyA, standbyB)
		},
		"a member's old connection lingers beside its new one": func(s *story) {
			s.samples[b].Receiver = 4
			s.connect(standbyA, standbyB, origin.Standby{PID: 4})
			s.connect(standbyA, origin.Standby{PID: 4})
		},
		"it lingers beside an unlisted standby too, and the keeper is replaced": func(s *story) {
			s.connect(standbyA, standbyB, unlisted)
			s.samples[b].Receiver = 4
			s.connect(standbyA, standbyB, unlisted, origin.Standby{PID: 4})
			told := s.Census()
			s.Ledger = NewLedger(s.shard)
			s.Inherit(told)
			s.connect(standbyA, standbyB, unlisted, origin.Standby{PID: 4})
			s.connect(standbyA, unlisted, origin.Standby{PID: 4})
		},
		"a new keeper finds a member's old connection": func(s *story) {
			s.samples[b].Receiver = 0
			s.relist(s.shard.Members[b])
			s.connect(standbyA, standbyB)
			s.connect(standbyA)
		},
		"a deposed primary still has its standbys' connections": func(s *story) {
			s.promote(a, 100)
			s.samples[a].Receiver, s.samples[a].Standbys, s.samples[b].Receiver = 0, []origin.Standby{{PID: 5}}, 5
			s.rounds(a, b)
			s.rounds(p, a, b)
			s.connect()
		},
		"a member's old connection lingers alone": func(s *story) {
			s.samples[b].Receiver = 0
			s.connect(standbyA, standbyB)
			s.connect(standbyA)
		},
		"a member stops following beside an unlisted standby": func(s *story) {
			s.connect(standbyA, standbyB, unlisted)
			s.samples[b].Receiver = 0
			s.connect(standbyA, unlisted)
		},
	} {
		s := newCensus(t, config.AcksPrimary, standbyA, standbyB)
		if play(s); s.Problem() != "" {
			t.Errorf("%s: %s", name, s.Problem())
		}
	}
}

func TestAQuorumOutlivesAReplicaBesideAnUnlistedStandbyAndThePrimaryWithoutOne(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksQuorum, standbyA, standbyB)
	s.connect(standbyA, standbyB, unlisted)
	s.samples[p].Standbys = []origin.Standby{standbyA, unlisted}
	s.rounds(p, a)
	s.proves(100, p, a)

	s = newCensus(t, config.AcksQuorum, standbyA, standbyB, origin.Standby{PID: 3, Name: "dr_never_promoted", NeverPromoted: true})
	s.samples[a].Receiver, s.samples[b].Receiver = 0, 0
	s.rounds(a, b)
	s.proves(100, a, b)
	s.promote(a, 100)
	s.rounds(a, b)
	s.proves(100, a, b)
}

func TestANewKeeperInheritsAMissingStandbyEvenIfItsNameIsNowListed(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB, successor)
	s.connect(namedA, oldB)
	told := s.Census()
	s.Ledger = NewLedger(s.shard)
	s.Inherit(told)
	s.rounds(p, a, b)
	s.provesNothing(p, a, b)

	shard := s.shard
	shard.Members = append(slices.Clone(shard.Members), config.Member{Name: "c", Out: true})
	s.Ledger = NewLedger(shard)
	s.Inherit(told)
	s.rounds(p, a, b)
	s.provesNothing(p, a, b)
}

func TestANewKeeperThatFirstHearsADeposedPrimaryInheritsAMissingStandby(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, namedA, oldB)
	s.promote(a, 100)
	for _, standbys := range [][]origin.Standby{{{PID: 7, Name: "dr", Slot: "dr"}}, nil} {
		s.samples[a].Standbys = standbys
		s.rounds(a, b)
	}
	s.relist(s.shard.Members[b])
	s.rounds(p, a, b)
	s.misses(true)
}

// Without etcd, nothing remembers the standby through a restart of the node.
func TestAnUnlistedStandbyThatLeftBeforeAnyNodeStartedStopsProofs(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, standbyA, standbyB, unlisted)
	s.connect(standbyA, standbyB)
	s.Ledger = NewLedger(s.shard)
	var err error
	if s.rounds(p, a, b); s.Problem() == "" {
		err = errors.New("the old primary proves freshness, though the standby may have been promoted")
	}
	knownbug.Expect(t, "K1", err)
}

// The old connection of a member without a name looks like an unlisted standby, unless a running node or etcd knows it.
func TestTheFirstKeeperOutlivesANamelessMembersOldConnection(t *testing.T) {
	t.Parallel()
	problemAfter := func(inherits bool) error {
		s := newCensus(t, config.AcksPrimary, standbyA, standbyB)
		told := s.Census()
		if s.Ledger, s.samples[b].Receiver = NewLedger(s.shard), 4; inherits {
			s.Inherit(told)
		}
		s.connect(standbyA, standbyB, origin.Standby{PID: 4})
		if s.connect(standbyA, origin.Standby{PID: 4}); s.Problem() != "" {
			return errors.New(s.Problem())
		}
		return nil
	}
	if err := problemAfter(true); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "TD7", problemAfter(false))
}

func TestARecalledCensusHidesNoStandbyThatCameSince(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, standbyA, standbyB, unlisted)
	told := s.Census()
	told.Recalled = true
	s.Ledger = NewLedger(s.shard)
	s.Inherit(told)
	s.connect(standbyA, standbyB, unlisted, origin.Standby{PID: 4})
	s.connect(standbyA, standbyB, unlisted)
	s.provesNothing(p, a, b)
}

func TestARunningNodesCensusOutranksARecalledOne(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, standbyA, standbyB)
	told, recalled := s.Census(), s.Census()
	recalled.Unlisted, recalled.Recalled = 1, true
	s.Ledger = NewLedger(s.shard)
	s.Inherit(recalled)
	s.Inherit(told)
	s.Inherit(recalled)
	s.rounds(p, a, b)
	s.proves(100, p, a, b)
}

func TestTheCensusOfAnotherDatabaseIsNotInherited(t *testing.T) {
	t.Parallel()
	s := newCensus(t, config.AcksPrimary, standbyA, standbyB, unlisted)
	told := s.Census()
	told.System++
	s.Ledger = NewLedger(s.shard)
	s.Inherit(told)
	s.connect(standbyA, standbyB)
	s.proves(100, p, a, b)
}

func TestABorrowedNameVoidsTheQuorum(t *testing.T) {
	t.Parallel()
	named := []origin.Standby{{PID: 1, Name: "a"}, {PID: 2, Name: "b"}}
	for name, borrow := range map[string]func(*story){
		"beside its member":     func(s *story) { s.connect(append(named, origin.Standby{PID: 3, Name: "b"})...) },
		"instead of its member": func(s *story) { s.samples[b].Receiver = 0; s.connect(named[0], origin.Standby{PID: 3, Name: "b"}) },
		"from the primary":      func(s *story) { s.connect(append(named, origin.Standby{PID: 3, Name: "p"})...) },
	} {
		s := newCensus(t, config.AcksQuorum, named...)
		if borrow(s); s.Quorum() {
			t.Errorf("a name is borrowed %s, and the quorum stands", name)
		}
		s.provesNothing(a, b)
	}
}

// To the keepers, a primary that they cannot reach is a dead one.
func TestAQuorumEndsWhenItsSettingsChangeOutOfSight(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.samples[p].SyncStandbys = nil
	s.commit(p, 150)
	var err error
	if s.probe(a, b); s.Newest() == (Proof{s.now, 100}) {
		err = errors.New("the replicas prove freshness without a write that the primary acknowledged alone")
	}
	knownbug.Expect(t, "K8", err)
}
