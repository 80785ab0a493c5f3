package proof

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

const p, a, b = 0, 1, 2

// story is a shard of a primary p and replicas a and b, all known to be at position 100.
type story struct {
	*Ledger
	t       *testing.T
	now     clock.Instant
	samples [3]origin.Sample
}

func listed(name string) config.Member {
	return config.Member{Name: name, URL: "postgres://" + name + "/app"}
}

// announce is the operator's freshet promoted.
func (s *story) announce(member int) {
	s.Leadership.Recall(s.now, s.Leadership.record.Order(s.servers[member]))
}

func newStory(t *testing.T, acks config.Acks) *story {
	s := &story{t: t, now: clock.Instant(time.Hour),
		Ledger: NewLedger(config.Shard{Acks: acks, Members: []config.Member{listed("p"), listed("a"), listed("B")}})}
	for i := range s.samples {
		s.samples[i] = origin.Sample{History: wal.History{System: 7, Timeline: 1}, Primary: i == p,
			Started: origin.ServerTime(i + 1), Held: 100, Replayed: 100, SyncStandbys: []string{"p", "a", "b"}}
	}
	s.probe(p, a, b)
	s.probe(p, a, b)
	s.proves(100, p, a, b)
	return s
}

// hear begins a round, in which some members answer.
func (s *story) hear(members ...int) {
	s.now = s.now.Add(100 * time.Millisecond)
	for _, i := range members {
		s.Observe(i, s.now, s.now.Add(time.Millisecond), s.samples[i])
	}
}

// probe is a round in which the other members are out of reach.
func (s *story) probe(members ...int) {
	s.hear(members...)
	for i := range s.members {
		if !slices.Contains(members, i) {
			s.OutOfReach(s.now.Add(time.Millisecond), i)
		}
	}
}

func (s *story) proves(through wal.LSN, members ...int) {
	s.t.Helper()
	s.probe(members...)
	if got := s.Newest(); got != (Proof{s.now, through}) {
		s.t.Fatalf("members %v proved %+v (%s), want %v at %v", members, got, s.Problem(), through, s.now)
	}
}

func (s *story) provesNothing(members ...int) {
	s.t.Helper()
	if s.probe(members...); s.Newest().At == s.now {
		s.t.Fatalf("members %v proved %+v", members, s.Newest())
	}
}

func (s *story) move(member int, lsn wal.LSN) {
	s.samples[member].Held, s.samples[member].Replayed = lsn, lsn
}

func (s *story) promote(member int, fork wal.LSN) {
	s.samples[member].Primary = true
	s.samples[member].History = wal.History{System: 7, Timeline: 2, Forks: []wal.Position{{Timeline: 1, LSN: fork}}}
}

func TestTwoReplicasProveFreshnessWithoutThePrimary(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.samples[b].Held = 150 // received and acknowledged, but not replayed
	s.proves(150, a, b)
	s.provesNothing(a)
}

func TestTheDefaultNeedsEveryMember(t *testing.T) {
	s := newStory(t, config.AcksPrimary)
	s.move(p, 150)
	s.provesNothing(p, a)
	s.proves(150, p, a, b)
}

func TestAMemberMarkedOutNeedNotAnswer(t *testing.T) {
	s := newStory(t, config.AcksPrimary)
	s.shard.Members[b].Out = true
	s.proves(100, p, a)
}

func TestADeposedPrimaryIsNoWitness(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.promote(a, 100)
	s.probe(a)
	s.provesNothing(p, b)
	s.proves(100, a, b)
}

func TestAnAnnouncementRetiresThePrimaryBeforeAnyProbeShowsIt(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.announce(a)
	s.provesNothing(p, b)
	s.proves(100, a, p) // it was a false alarm
}

func TestAForkVoidsProofsAndReplicasBeyondIt(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.move(p, 150)
	s.move(b, 150)
	s.proves(150, p, b)
	s.promote(a, 100)
	s.provesNothing(a, b)
	if got := s.Within(150); got.Through > 100 {
		t.Fatalf("proof %+v of the old timeline survived", got)
	}
}

func TestARestartedReplicaCountsOnlyPastALaterPositionOfThePrimary(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.samples[b].Started++
	s.provesNothing(a, b)
	s.move(p, 150)
	s.probe(p)
	s.provesNothing(a, b)
	s.move(b, 150)
	s.proves(150, a, b)
}

// What was acknowledged under "*" may be on the primary and a stranger alone. The sample that shows
// the new setting cannot bound it, since its position is read first.
func TestAQuorumThatBeginsNeedsOneMoreAnswerFromThePrimary(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	named := s.samples[p].SyncStandbys
	s.samples[p].SyncStandbys = []string{"*"}
	s.probe(p, a, b)
	s.samples[p].SyncStandbys = named
	s.probe(p, a, b)
	s.provesNothing(a, b)
	s.move(p, 150)
	s.probe(p)
	s.provesNothing(a, b)
	s.move(a, 150)
	s.move(b, 150)
	s.proves(150, a, b)
}

func TestAQuorumWithAStrangerInItFallsBackToAskingEveryone(t *testing.T) {
	for _, names := range [][]string{{"a", "spare"}, {"*"}, nil} {
		s := newStory(t, config.AcksQuorum)
		s.samples[p].SyncStandbys = names
		s.probe(p)
		s.provesNothing(a, b)
		s.proves(100, p, a, b)
	}
}

func TestOneServerUnderTwoNamesCountsOnce(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.samples[b] = s.samples[a]
	s.probe(p, a, b)
	s.probe(p, a, b)
	s.provesNothing(a, b)
}

func TestAMemberOfAnotherSystemDoesNotCount(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.samples[b].History = wal.History{System: 8, Timeline: 5}
	s.provesNothing(a, b)
	s.proves(100, p, a)
}

func TestSeveralProofsWaitForALateStream(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	var want []Proof
	for lsn := wal.LSN(110); lsn < 150; lsn += 10 {
		s.move(a, lsn)
		s.proves(lsn, a, b)
		want = append(want, s.Newest())
	}
	for _, proof := range want {
		if got := s.Within(proof.Through + 9); got != proof {
			t.Errorf("a stream just past %v reached %+v", proof.Through, got)
		}
	}
}

func TestAQuorumWhoseCommitsDoNotWaitFallsBackToAskingEveryone(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.samples[p].Commits = origin.CommitsWeak
	s.probe(p)
	s.provesNothing(a, b)
	s.proves(100, p, a, b)
}

func TestALateAnswerFromBeforeARestartSendsNoReplicaAstray(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.samples[p].Booted = 1
	s.move(a, 150) // it follows the new incarnation while the old one's answer is on its way
	s.probe(a, p)
	s.samples[p].Booted, s.samples[p].Resumed = 2, 120
	s.move(p, 150)
	s.proves(150, p, a)
	if s.Continuity.Astray(a) || s.Incarnation().Lost {
		t.Fatalf("astray: %t, incarnation %+v", s.Continuity.Astray(a), s.Incarnation())
	}
}

func TestAReplicaMayPassItsPrimaryOnlyToTheEndOfASwitchedSegment(t *testing.T) {
	const end = 16 << 20
	for _, c := range []struct {
		replayed, inserted wal.LSN
		astray             bool
	}{{end, end + 40, false}, {end, 200, true}, {end + 8, end + 40, true}} {
		s := newStory(t, config.AcksQuorum)
		s.samples[p].Inserted = c.inserted
		s.move(a, c.replayed)
		s.probe(a, p)
		if s.probe(a, p); s.Continuity.Astray(a) != c.astray || s.Incarnation().Lost != c.astray {
			t.Errorf("%+v: astray %t, incarnation %+v", c, s.Continuity.Astray(a), s.Incarnation())
		}
	}
}

func TestReplicasAheadOfARestoredPrimaryCountOnlyOnceRebuilt(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.samples[p].Booted = 1
	s.probe(p)
	// By the time that it is probed, it has written past where it was.
	s.samples[p].Booted, s.samples[p].Resumed = 2, 60
	s.move(p, 150)
	s.probe(p)
	s.provesNothing(p, a, b)
	if !s.Incarnation().Lost {
		t.Fatalf("incarnation %+v", s.Incarnation())
	}
	s.samples[a].Started += 10
	s.move(a, 150)
	for range 3 {
		s.probe(a, p)
	}
	s.proves(150, p, a)
	s.provesNothing(p, b)
}

// The silent member may have been promoted, have taken writes and have been deposed before it was marked out.
func TestAMarkDoesNotMakeAProofOfEarlierAnswers(t *testing.T) {
	s := newStory(t, config.AcksPrimary)
	s.provesNothing(p, a)
	proved, unanimous := s.Newest(), s.Unanimous()
	s.now = s.now.Add(time.Second)
	s.Leadership.Reconfigure(s.now, config.Shard{Acks: config.AcksPrimary, Members: []config.Member{{Name: "p"}, {Name: "a"}, {Name: "B", Out: true}}})
	if s.probe(a); s.Newest() != proved || s.Unanimous() > unanimous {
		t.Errorf("with the primary's answer from before the mark, the proof is %+v, and all agree since %v", s.Newest(), s.Unanimous())
	}
	s.proves(100, p, a)
}

// Tokens drop what is durable. But once the marks are withdrawn, two replicas may prove freshness without that log.
func TestCommitsThatWaitForMarkedReplicasAreNotDurable(t *testing.T) {
	s := newStory(t, config.AcksQuorum)
	s.Leadership.Reconfigure(s.now, config.Shard{Acks: config.AcksQuorum, Members: []config.Member{{Name: "p"}, {Name: "a", Out: true}, {Name: "B", Out: true}}})
	s.move(p, 150)
	if s.probe(p); s.Durability.Durable() > 100 {
		t.Errorf("%v is durable, though no replica has more than 100", s.Durability.Durable())
	}
	s.samples[p].SyncStandbys = nil
	if s.probe(p); s.Durability.Durable() != 150 {
		t.Errorf("only %v is durable, though commits wait for nobody", s.Durability.Durable())
	}
}
