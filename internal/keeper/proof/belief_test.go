package proof

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func (s *story) mark(member int, out bool) {
	shard := s.shard
	shard.Members = slices.Clone(shard.Members)
	shard.Members[member].Out = out
	s.now++
	s.Leadership.Reconfigure(s.now, shard)
}

// rounds probes some members often enough for anything to settle.
func (s *story) rounds(members ...int) {
	for range 15 {
		s.probe(members...)
	}
}

// commit has a primary show one more transaction, which ends at a position.
func (s *story) commit(member int, lsn wal.LSN) {
	s.move(member, lsn)
	s.samples[member].Snapshot.Next++
}

// restore takes the primary back to 60, from where it writes as far as a position.
func (s *story) restore(to wal.LSN) {
	s.samples[p].Booted = 1
	s.rounds(p, a, b)
	s.samples[p].Started, s.samples[p].Booted, s.samples[p].Resumed = 11, 2, 60
	s.move(p, to)
	s.probe(p)
}

func TestAPositionIsSecureOnceThePrimarysListIsSatisfied(t *testing.T) {
	t.Parallel()
	both := []origin.Standby{{Name: "a"}, {Name: "b"}}
	for name, c := range map[string]struct {
		names    []string
		rule     origin.SyncRule
		standbys []origin.Standby
		want     wal.LSN
	}{
		"any one":                     {[]string{"p", "a", "b"}, origin.SyncRule{Count: 1}, both, 150},
		"only the one behind":         {[]string{"a"}, origin.SyncRule{Count: 1}, both, 120},
		"any two":                     {[]string{"p", "a", "b"}, origin.SyncRule{Count: 2}, both, 120},
		"one name twice":              {[]string{"b", "b", "a"}, origin.SyncRule{Count: 2}, both, 120},
		"the first":                   {[]string{"p", "a", "b"}, origin.SyncRule{Count: 1, InOrder: true}, both, 120},
		"the first that is there":     {[]string{"p", "a", "b"}, origin.SyncRule{Count: 1, InOrder: true}, both[1:], 150},
		"the first that is streaming": {[]string{"p", "a", "b"}, origin.SyncRule{Count: 1, InOrder: true}, []origin.Standby{{Name: "a", PassedOver: true}, {Name: "b"}}, 150},
		"the primary knows of more":   {[]string{"a"}, origin.SyncRule{Count: 1}, []origin.Standby{{Name: "a", Flushed: 140}}, 140},
	} {
		s := newStory(t, config.AcksQuorum)
		s.samples[p].SyncStandbys, s.samples[p].SyncRule, s.samples[p].Standbys = c.names, c.rule, c.standbys
		s.samples[a].Receiver, s.samples[b].Receiver = 1, 2
		s.rounds(p, a, b)
		s.move(p, 200)
		s.move(a, 120)
		s.move(b, 150)
		if s.probe(p, a, b); s.Durability.Secure() != c.want || s.Durability.Durable() > c.want || s.Durability.Suffices(b) != (c.want == 150) {
			t.Errorf("%s: %v is secure, want %v; %v is durable; b suffices: %t", name, s.Durability.Secure(), c.want, s.Durability.Durable(), s.Durability.Suffices(b))
		}
	}
}

func TestAPrimaryThatRestartsAsAStandbyMakesNothingSecure(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.samples[p].Primary, s.samples[p].Started = false, 11
	s.move(p, 150)
	if s.rounds(p, a, b); s.Continuity.Verified(p) || s.Durability.Secure() > 100 || s.Durability.Durable() > 100 {
		t.Errorf("verified: %t; %v is secure, and %v durable", s.Continuity.Verified(p), s.Durability.Secure(), s.Durability.Durable())
	}
}

func TestMarkingTheDeadPrimaryOutLeavesBothReplicasNeeded(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.samples[p].SyncStandbys = []string{"a", "b"}
	s.move(p, 150)
	s.move(a, 150)
	s.probe(p, a, b)
	s.mark(p, true)
	s.provesNothing(b)
	s.proves(150, a, b)

	// After the failover, the replica that lags still lacks what the other two acknowledged.
	s.promote(a, 150)
	s.samples[a].SyncStandbys = []string{"b"}
	s.rounds(a, b)
	s.provesNothing(b)
	s.proves(150, a, b)
}

func TestThePrimaryIsNoWitnessAloneIfTheReplicaMayHaveAMarkedPartner(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.samples[p].SyncStandbys = []string{"a"}
	s.mark(b, true)
	s.rounds(p, a)
	s.provesNothing(p)
	for _, follows := range []bool{false, true} {
		if follows {
			s.promote(a, 100)
			s.samples[b].History = s.samples[a].History
		}
		s.probe(p)
		if s.ObserveOut(b, s.now, s.now, s.samples[b]); (s.Newest().At == s.now) == follows {
			t.Errorf("the marked member follows the replica: %t; the proof is %+v at %v", follows, s.Newest(), s.now)
		}
	}
}

func TestMarkingAReplicaOutMakesTheOtherCatchUp(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.move(p, 150)
	s.move(a, 150)
	s.samples[p].SyncStandbys = []string{"p", "b"}
	s.probe(p, a, b)
	s.mark(a, true)
	s.provesNothing(b)
	s.rounds(p, b)
	s.provesNothing(b)
	s.move(b, 150)
	s.proves(150, b)
}

func TestASecondPrimaryThatCommitsStopsProofsWhateverItsTimeline(t *testing.T) {
	t.Parallel()
	for _, timeline := range []wal.Timeline{1, 2} {
		s := newStory(t, config.AcksPrimary)
		s.samples[p].SyncStandbys = nil
		s.promote(a, 100)
		s.samples[a].History.Timeline = 3
		if timeline == 2 {
			s.promote(p, 100)
		}
		s.proves(100, p, a, b)
		s.commit(p, 150)
		if s.provesNothing(p, a, b); s.Unanimous() != 0 || !s.Rival(p) {
			t.Errorf("on timeline %d: all agree since %v; a rival: %t", timeline, s.Unanimous(), s.Rival(p))
		}
		s.mark(p, true)
		s.proves(100, a, b)
	}
}

func TestADeposedPrimaryThatLacksItsStandbysStopsProofsOnlyIfItCommits(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.commit(p, 150)
	s.promote(a, 100)
	s.rounds(p, a, b)
	s.proves(100, p, a, b)
	s.commit(p, 200)
	s.provesNothing(p, a, b)
	s.provesNothing(p, a, b)
}

func TestAPrimaryThatAcknowledgesAloneVoidsAQuorumOfOtherMembers(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.promote(a, 100)
	s.probe(a)
	s.samples[p].History.System, s.samples[p].Started = 8, 11
	s.probe(p)
	s.proves(100, a, b) // its commits wait for members that do not follow it
	s.samples[p].SyncStandbys = nil
	s.provesNothing(p, a, b)
	s.provesNothing(a, b)
}

func TestAPrimaryThatIsReplacedByAnotherSystemVoidsAQuorumOfItsReplicas(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.samples[p].History.System, s.samples[p].Started = 8, 11
	s.provesNothing(p, a, b)
	s.promote(a, 100)
	s.rounds(p, a, b)
	s.proves(100, a, b)
}

func TestTwoPrimariesOfOneTimelineVoidAQuorum(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.samples[a].Primary, s.samples[a].Started = true, 12 // its standby.signal was removed
	s.rounds(p, a, b)
	s.provesNothing(p, a, b)
}

func TestAMarkEndsTheWaitForAnAnnouncedMember(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.announce(a)
	s.provesNothing(p, b)
	s.mark(a, true)
	s.proves(100, p, b)
}

func TestAMarkedMemberUsurpsWithALowerTimelineToo(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.mark(p, true)
	s.mark(b, true)
	s.promote(a, 100)
	s.samples[a].History.Timeline = 3
	s.probe(a)
	if s.ObserveOut(p, s.now, s.now, s.samples[p]); s.Leadership.Usurps(p) {
		t.Error("the deposed primary usurps")
	}
	s.promote(b, 100)
	s.ObserveOut(b, s.now, s.now, s.samples[b])
	s.rounds(a)
	s.provesNothing(a)
}

func TestAReplicaThatHasOnlyReceivedLostLogIsAstray(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.samples[a].Replayed = 50
	s.restore(150)
	s.move(a, 100)
	if s.rounds(p, a, b); !s.Continuity.Astray(a) || s.Continuity.Verified(a) {
		t.Errorf("astray: %t, verified: %t", s.Continuity.Astray(a), s.Continuity.Verified(a))
	}
}

func TestAnAstrayReplicaHoldsNoNewWrite(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.samples[p].SyncStandbys = nil
	s.restore(80)
	if s.rounds(p, a, b); s.Durability.Durable() > 60 {
		t.Errorf("%v is durable, though the replicas share only 60 with the primary", s.Durability.Durable())
	}
}

func TestAReplicaStaysAstrayThroughMarksAndRestarts(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.restore(150)
	s.mark(b, true)
	s.rounds(p, a)
	s.mark(b, false)
	s.samples[b].Started += 10
	if s.rounds(p, a, b); !s.Continuity.Astray(b) || s.Leadership.OnHistory(b) {
		t.Errorf("astray: %t, on the history: %t", s.Continuity.Astray(b), s.Leadership.OnHistory(b))
	}
}

func TestANewKeeperVerifiesOnlyAReplicaThatReplaysSomethingNew(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.Ledger = NewLedger(s.shard)
	s.move(p, 200)
	s.samples[a].Replayed, s.samples[b].Replayed, s.samples[b].Backlog = 80, 80, true
	s.rounds(p, a, b)
	s.move(a, 100) // which it had received before
	s.move(b, 150) // from its own disk
	if s.rounds(p, a, b); s.Continuity.Verified(a) || s.Continuity.Verified(b) {
		t.Fatalf("verified: %t and %t", s.Continuity.Verified(a), s.Continuity.Verified(b))
	}
	s.move(a, 150)
	s.rounds(p, a, b)
	if s.rounds(a, b); !s.Continuity.Verified(a) {
		t.Error("a replica that follows is not verified, or not for longer than the primary lives")
	}
}

func TestReplicasStayVerifiedThroughARestartOfThePrimary(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.rounds(p, a, b)
	s.samples[p].Booted, s.samples[p].Resumed = 2, 100
	s.move(p, 200)
	s.probe(p)
	if s.probe(a); !s.Continuity.Verified(a) {
		t.Error("it must reconnect first")
	}
}

func TestPromotingAnAstrayReplicaStartsOver(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.restore(150)
	s.rounds(p, a, b)
	s.promote(a, 100)
	if !s.Observe(a, s.now+1, s.now+2, s.samples[a]) || !s.Incarnation().Lost {
		t.Errorf("the logs differ before the fork, but the incarnation is %+v", s.Incarnation())
	}
}

func TestAPrimaryThatCrashesAndIsPromotedAgainLosesNothing(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.rounds(p, a, b)
	s.samples[p].Primary, s.samples[p].Started, s.samples[p].Backlog = false, 11, true
	s.rounds(p, a, b)
	s.promote(p, 100)
	if s.Observe(p, s.now+1, s.now+2, s.samples[p]) || s.Incarnation().Lost || !s.Continuity.Verified(a) {
		t.Errorf("the incarnation is %+v; a replica is verified: %t", s.Incarnation(), s.Continuity.Verified(a))
	}
}

func TestPromotingAReplicaThatHasNotFollowedSinceItsRestartStartsOver(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.rounds(p, a, b)
	s.move(p, 200)
	s.samples[a].Started = 12
	s.rounds(p, a, b)
	s.promote(a, 100)
	if !s.Observe(a, s.now+1, s.now+2, s.samples[a]) {
		t.Error("it may have come back with another log, and the entries stay")
	}
}

func TestAPrimaryThatWasSilentAtItsMarkStopsProofsWhileItTakesWrites(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.samples[p].SyncStandbys = nil
	s.promote(a, 100)
	s.rounds(a, b)
	s.Silent(p, s.now)
	s.mark(p, true)
	s.ObserveOut(p, s.now, s.now, s.samples[p])
	s.rounds(a, b)
	s.proves(100, a, b)
	s.commit(p, 150)
	s.ObserveOut(p, s.now, s.now, s.samples[p])
	s.rounds(a, b)
	s.provesNothing(a, b)
	s.now = s.now.Add(usurperRest)
	s.proves(100, a, b)
}

func TestWhatOnlyThePrimaryAndAnAsynchronousReplicaHaveIsNotSecure(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.samples[p].SyncStandbys, s.samples[p].Standbys = []string{"a"}, []origin.Standby{{PID: 1, Name: "a"}}
	s.samples[a].Receiver = 1
	s.rounds(p, a, b)
	s.commit(p, 150)
	s.move(b, 150)
	if s.rounds(p, b); s.Durability.Secure() != 100 || s.Durability.Durable() > 100 {
		t.Errorf("%v is secure, and %v durable", s.Durability.Secure(), s.Durability.Durable())
	}
}

func TestAReplicaIsNotVerifiedByLogThatItMayHaveFromAnotherWhichIsNot(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.Ledger = NewLedger(s.shard)
	s.move(p, 200)
	s.move(a, 150)
	s.samples[a].Standbys = []origin.Standby{{PID: 1, Name: "b"}}
	s.rounds(p, a, b)
	s.move(b, 150)
	if s.rounds(p, a, b); s.Continuity.Verified(b) {
		t.Fatal("it has only what its upstream had")
	}
	s.move(a, 200)
	s.move(b, 200)
	if s.rounds(p, a, b); !s.Continuity.Verified(a) || !s.Continuity.Verified(b) {
		t.Errorf("verified: %t and %t", s.Continuity.Verified(a), s.Continuity.Verified(b))
	}
}

func TestAPromotionAfterAllMembersHaveRestartedStartsOver(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.rounds(p, a, b)
	for i := range s.samples {
		s.samples[i].Primary, s.samples[i].Started = false, origin.ServerTime(11+i)
	}
	s.rounds(p, a, b)
	s.promote(p, 100)
	if !s.Observe(p, s.now+1, s.now+2, s.samples[p]) {
		t.Error("they may have been restored from another log, and the entries stay")
	}
}
