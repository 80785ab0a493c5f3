package proof

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// In each history commits wait for a alone, and one reaches only b. A promotion of a would take it back.
func TestADoubtAboutTheQuorumLiftsNoLimit(t *testing.T) {
	t.Parallel()
	newA := origin.Standby{PID: 5, Name: "a"}
	for name, doubt := range map[string]func(*story){
		"a short connection lingers": func(s *story) {
			s.samples[a].Receiver, s.samples[p].Standbys = 5, []origin.Standby{newA, oldB}
			s.probe(p, a, b)
			s.samples[a].Receiver = 0
			s.rounds(p, a, b)
		},
		"the replica is heard only before and after its connection": func(s *story) {
			s.samples[a].Receiver, s.samples[p].Standbys = 0, []origin.Standby{newA, oldB}
			s.probe(a, p, b)
			s.rounds(p, b)
		},
		"another server confirms under its name": func(s *story) {
			s.connect(origin.Standby{PID: 5, Name: "a", Flushed: 150}, namedA, oldB)
		},
		"another server confirms while it is silent": func(s *story) {
			s.samples[p].Standbys = []origin.Standby{{PID: 5, Name: "a", Flushed: 150}, oldB}
			s.move(p, 150)
			s.rounds(p, b)
			s.samples[a].Receiver = 0
		},
		"the default is hidden":   func(s *story) { s.samples[p].Commits = origin.CommitsHidden },
		"one role does not wait":  func(s *story) { s.samples[p].Commits = origin.CommitsWeakForRole },
		"the default is weaker":   func(s *story) { s.samples[p].Commits = origin.CommitsWeak },
		"the list has a stranger": func(s *story) { s.samples[p].SyncStandbys = []string{"a", "gone"} },
	} {
		s := newStreaming(t, config.AcksQuorum, namedA, oldB)
		s.samples[p].SyncStandbys = []string{"a"}
		s.rounds(p, a, b)
		doubt(s)
		s.move(p, 150)
		s.move(b, 150)
		if s.probe(a, b, p); s.Durability.Secure() != 100 || s.Durability.Certain() != 100 {
			t.Errorf("%s: %v is secure and %v certain", name, s.Durability.Secure(), s.Durability.Certain())
		}
		s.move(a, 150)
		if s.probe(a, b, p); s.Durability.Secure() < 150 || s.Durability.Certain() < 150 {
			t.Errorf("%s: what every member holds is not served", name)
		}
	}
}

func TestUnderAWildcardARowIsServedOnceEnoughStandbysHoldIt(t *testing.T) {
	t.Parallel()
	for needs, secure := range map[int]wal.LSN{1: 150, 2: 120} {
		s := newStreaming(t, config.AcksQuorum, namedA, oldB)
		s.samples[p].SyncStandbys, s.samples[p].SyncRule = []string{"*"}, origin.SyncRule{Count: needs, InOrder: true}
		s.move(p, 200)
		s.move(a, 120)
		s.move(b, 150)
		if s.rounds(p, a, b); s.Durability.Secure() != secure || s.Durability.Certain() != secure {
			t.Errorf("commits wait for %d, and %v is secure and %v certain", needs, s.Durability.Secure(), s.Durability.Certain())
		}
	}
}

func TestWhatIsAcknowledgedUnderOtherNamesIsServedWhileAReplicaIsDown(t *testing.T) {
	t.Parallel()
	s := newStreaming(t, config.AcksQuorum, namedA, oldB)
	s.samples[p].SyncStandbys, s.samples[p].Standbys = []string{"x", "y"}, []origin.Standby{{PID: 5, Name: "x", Flushed: 150}}
	s.move(p, 200)
	s.move(a, 150)
	if s.rounds(p, a); s.Durability.Secure() != 150 || s.Durability.Certain() != 150 {
		t.Errorf("%v is secure and %v certain", s.Durability.Secure(), s.Durability.Certain())
	}
}

func TestAQuorumEndsAtTheFirstSightOfWhatMayAcknowledgeInAMembersPlace(t *testing.T) {
	t.Parallel()
	nameless := origin.Standby{PID: 7, Name: "walreceiver"}
	for name, c := range map[string]struct {
		change func(primary, relay, member *origin.Sample)
		stands bool
	}{
		"a subscriber has the primary's name": {change: func(p, _, _ *origin.Sample) { p.Subscribers = []origin.Standby{{PID: 7, Name: "p"}} }},
		"a subscriber has a replica's name": {change: func(p, _, _ *origin.Sample) {
			p.Standbys, p.Subscribers = []origin.Standby{namedA}, []origin.Standby{newB}
		}},
		"a standby has the primary's name": {change: func(p, _, _ *origin.Sample) { p.Standbys = append(p.Standbys, origin.Standby{PID: 7, Name: "p"}) }},
		"the member follows a replica":     {change: func(_, a, b *origin.Sample) { a.Standbys, b.ReceiverName = []origin.Standby{newB}, "b" }},
		"the member has another name":      {change: func(_, _, b *origin.Sample) { b.ReceiverName = "walreceiver" }},
		"the member may have another name": {change: func(p, _, _ *origin.Sample) { p.Standbys = append(p.Standbys, nameless) }},
		"the default is hidden":            {change: func(p, _, _ *origin.Sample) { p.Commits = origin.CommitsHidden }},
		"one role does not wait":           {change: func(p, _, _ *origin.Sample) { p.Commits = origin.CommitsWeakForRole }},
		"others follow under their own names": {stands: true, change: func(p, a, b *origin.Sample) {
			p.Standbys, p.Subscribers = append(p.Standbys, nameless), []origin.Standby{{PID: 8, Name: "warehouse"}}
			a.ReceiverName, b.ReceiverName = "a", "b"
		}},
	} {
		s := newStreaming(t, config.AcksQuorum, namedA, oldB)
		c.change(&s.samples[p], &s.samples[a], &s.samples[b])
		if s.probe(a, b, p); s.Durability.Quorum() != c.stands {
			t.Errorf("%s, and the quorum stands: %t", name, !c.stands)
		}
	}
}

// The member follows a clone of itself, so every name is right and nothing is left over.
func TestProofsCoverWhatAMembersLookalikeHasAcknowledged(t *testing.T) {
	t.Parallel()
	s := newStreaming(t, config.AcksQuorum, namedA, oldB)
	s.commit(p, 150)
	s.samples[p].Standbys = []origin.Standby{namedA, {PID: oldB.PID, Name: "b", Flushed: 150}}
	s.proves(150, a, b, p)
	s.proves(150, a, b)
	if s.probe(p); !s.Durability.NameBorrowed() {
		t.Error("a connection has confirmed log that the member lacks, and still passes for its own")
	}
}

func TestAFailoverIsNotExcusedThatLacksWhatWasConfirmedInTheSuccessorsName(t *testing.T) {
	t.Parallel()
	s := newStreaming(t, config.AcksQuorum, namedA, oldB)
	s.commit(p, 150)
	s.samples[p].Standbys = []origin.Standby{{PID: 5, Name: "a", Flushed: 150}, oldB}
	s.rounds(p, b)
	s.promote(a, 100)
	if s.probe(a, b); s.Leadership.Overrun() != (wal.Position{Timeline: 1, LSN: 101}) {
		t.Errorf("the overrun is %v", s.Leadership.Overrun())
	}
}

// A sender may have come and gone between two probes, or the session may have begun under a weak setting that has since been reset.
func TestProofsCoverEveryCommitThatThePrimaryShows(t *testing.T) {
	t.Parallel()
	s := newStreaming(t, config.AcksQuorum, namedA, oldB)
	s.move(p, 150)
	s.proves(100, a, b, p)
	s.commit(p, 150)
	s.proves(150, a, b, p)
}

func TestACommitThatACloneAcknowledgesOutOfTheKeepersReachIsCovered(t *testing.T) {
	t.Parallel()
	s := newStreaming(t, config.AcksQuorum, namedA, oldB)
	s.commit(p, 150)
	s.samples[p].Standbys = []origin.Standby{namedA, {PID: oldB.PID, Name: "b", Flushed: 150}}
	var broken error
	if s.probe(a, b); s.Newest().At == s.now && s.Newest().Through < 150 {
		broken = errors.New("the replicas prove a position before the commit")
	}
	knownbug.Assumed(t, "P205", broken)
}

func TestNoQuorumIsClaimedForWhatWasConfirmedOnlyInASilentMembersName(t *testing.T) {
	t.Parallel()
	for held, unquorate := range map[wal.LSN]bool{100: true, 150: false} {
		s := newStreaming(t, config.AcksQuorum, namedA, oldB)
		s.rounds(p, a, b)
		s.commit(p, 150)
		s.move(a, held)
		s.samples[p].Standbys = []origin.Standby{namedA, {PID: 9, Name: "b", Flushed: 150}}
		s.probe(p, a)
		if s.probe(a); s.Incarnation().Unquorate >= 150 != unquorate {
			t.Errorf("the other replica has %v, and the quorum is claimed from %v", held, s.Incarnation().Unquorate)
		}
	}
}
