package proof

import (
	"errors"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
)

// succeed replaces the keeper by one that is told of its rivals, and returns those.
func (s *story) succeed() protocol.Rivals {
	told := s.Rivals(s.now)
	s.Ledger = NewLedger(s.shard)
	s.HearOfRivals(s.now, told)
	return told
}

func (s *story) probeOut(i int) { s.ObserveOut(i, s.now, s.now, s.samples[i]) }

func (s *story) refusesWith(problem string, members ...int) {
	s.t.Helper()
	if s.rounds(members...); s.Newest() != (Proof{}) || !strings.Contains(s.Problem(), problem) {
		s.t.Fatalf("the proof is %+v, and the problem %q", s.Newest(), s.Problem())
	}
}

// usurped has b promoted after its mark.
func usurped(t *testing.T) *story {
	s := newStory(t, config.AcksPrimary)
	s.mark(b, true)
	s.promote(b, 100)
	s.probeOut(b)
	s.rounds(p, a)
	return s
}

func TestAPromotionAfterTheMarkBindsLaterKeepersUntilItIsSettled(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*story) []int{
		"the primary is named": func(s *story) []int { s.Announce(s.now, "p"); return []int{p, a} },
		"it is rebuilt":        func(s *story) []int { s.samples[b] = s.samples[a]; s.samples[b].Started = 9; return []int{p, a} },
		"it is marked in":      func(s *story) []int { s.mark(b, false); return []int{p, a, b} },
	} {
		s := usurped(t)
		var told protocol.Rivals
		for range 3 {
			told = s.succeed()
			s.now = s.now.Add(usurperSilence)
			s.refusesWith("has been promoted", p, a)
		}
		members := end(s)
		for range 2 {
			for range 20 {
				if s.probe(members...); s.shard.Members[b].Out {
					s.probeOut(b)
				}
				s.HearOfRivals(s.now, told) // from a keeper that has missed it all
			}
			if s.Newest().At != s.now && s.Problem() != "" {
				t.Fatalf("after %s: %s", name, s.Problem())
			}
			s.succeed()
		}
	}
}

func TestTheOperatorsWordReachesAKeeperThatSawThePromotion(t *testing.T) {
	t.Parallel()
	s := usurped(t)
	witness := s.Ledger
	s.succeed()
	s.rounds(p, a)
	s.Announce(s.now, "p")
	witness.HearOfRivals(s.now, s.Rivals(s.now))
	s.Ledger = witness
	s.rounds(p, a)
	s.proves(100, p, a)
}

func TestRemovingAPromotedMemberDoesNotUndoItsPromotion(t *testing.T) {
	t.Parallel()
	s := usurped(t)
	told := s.Rivals(s.now)
	s.relist()
	s.HearOfRivals(s.now, told)
	s.refusesWith("has been promoted", p, a)
	s.Announce(s.now, "p")
	s.rounds(p, a)
	s.proves(100, p, a)
}

func TestASuspicionBindsOtherKeepersOnlyWhileItsKeeperHearsTheMember(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.mark(b, true)
	s.promote(b, 100)
	s.succeed()
	s.rounds(p, a)
	s.probeOut(b)
	witness := s.Ledger
	s.Ledger = NewLedger(s.shard)
	for end := s.now.Add(usurperSilence); s.now < end; {
		s.HearOfRivals(s.now, witness.Rivals(s.now))
		s.provesNothing(p, a)
	}
	s.rounds(p, a)
	s.HearOfRivals(s.now, witness.Rivals(s.now)) // It has been cut off from all the members.
	s.proves(100, p, a)
}

func TestASecondPrimaryBindsAKeeperThatCannotReachIt(t *testing.T) {
	t.Parallel()
	for _, end := range []func(*story){
		func(s *story) { s.mark(p, true) },
		func(s *story) { s.samples[p].SyncStandbys = []string{"a", "b"}; s.probe(p) },
	} {
		s := newStory(t, config.AcksQuorum)
		s.promote(a, 100)
		s.samples[a].SyncStandbys, s.samples[p].SyncStandbys = []string{"b"}, nil
		s.rounds(p, a, b)
		s.succeed()
		s.refusesWith("second primary", a, b)
		end(s)
		s.rounds(a, b)
		s.proves(100, a, b)
	}
}

func TestAPrimaryThatCameBackOnAnEarlierTimelineBindsLaterKeepers(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	earlier := s.samples[p].History
	s.promote(p, 100)
	s.samples[a].History, s.samples[b].History = s.samples[p].History, s.samples[p].History
	s.rounds(p, a, b)
	s.samples[p].History, s.samples[p].Started, s.samples[p].Booted = earlier, 11, 2
	s.rounds(p, a, b)
	s.succeed()
	s.refusesWith("has come back with another history", p, a, b)
	s.mark(a, true)
	s.mark(b, true)
	s.rounds(p)
	if s.proves(100, p); len(s.Rivals(s.now)) > 0 {
		t.Errorf("it still reports %+v", s.Rivals(s.now))
	}
}

func TestMarkingAPromotedMemberInSettlesNothingUntilItAnswers(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*story) []int{
		"the primary is named": func(s *story) []int { s.Announce(s.now, "p"); return []int{p, a} },
		"it answers":           func(s *story) []int { s.samples[a].History = s.samples[b].History; return []int{b, a} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, config.AcksQuorum)
			s.mark(b, true)
			s.promote(b, 100)
			s.probeOut(b)
			s.rounds(p, a)
			s.HearOfRivals(s.now, s.Rivals(s.now))
			s.mark(b, false)
			s.rounds(p, a)
			s.provesNothing(p, a)
			s.Announce(s.now, "B")
			told := s.succeed()
			s.refusesWith("has not answered since it was marked in", p, a)
			members := end(s)
			s.rounds(members...)
			s.HearOfRivals(s.now, told)
			s.proves(100, members...)
		})
	}
}

func TestANewPrimaryThatAcknowledgesAloneBindsKeepersThatCannotReachIt(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*story) []int{
		"the primary is named": func(s *story) []int { s.Announce(s.now, "p"); return []int{p, a} },
		"it is rebuilt":        func(s *story) []int { s.samples[b] = s.samples[a]; s.samples[b].Started = 9; return []int{p, a, b} },
		"it is marked out":     func(s *story) []int { s.mark(b, true); return []int{p, a} },
		"it answers":           func(*story) []int { return []int{p, a, b} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, config.AcksQuorum)
			s.promote(b, 100)
			s.samples[b].SyncStandbys = nil
			s.rounds(p, a, b)
			var told protocol.Rivals
			for range 3 {
				told = s.succeed()
				s.refusesWith("second primary, on timeline 2", p, a)
			}
			members := end(s)
			s.rounds(members...)
			s.HearOfRivals(s.now, told)
			s.proves(100, members...)
		})
	}
}

func TestAnotherServerUnderAPromotedMembersNameDoesNotUndoItsPromotion(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksPrimary)
	s.shard.Members[b].URL = "postgres://old/app"
	s.mark(b, true)
	s.promote(b, 100)
	s.probeOut(b)
	s.rounds(p, a)
	told := s.Rivals(s.now)
	s.relist(config.Member{Name: "B", URL: "postgres://new/app"})
	s.samples[b] = s.samples[a]
	s.samples[b].Started = 9
	s.HearOfRivals(s.now, told)
	if s.refusesWith("list it again", p, a, b); s.ClaimProblem(b) != "" {
		t.Errorf("the new server is blamed: %s", s.ClaimProblem(b))
	}
	s.Announce(s.now, "p")
	s.rounds(p, a, b)
	s.proves(100, p, a, b)
}

func TestANewPrimaryThatAcknowledgedAloneBindsKeepersOnceItWaitsForStandbysAgain(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.promote(b, 100)
	s.samples[b].SyncStandbys = nil
	s.move(b, 150)
	s.rounds(p, a, b)
	s.HearOfRivals(s.now, s.Rivals(s.now))
	s.samples[b].SyncStandbys = []string{"p", "a"}
	s.rounds(p, a, b)
	for range 2 {
		s.succeed()
		s.refusesWith("second primary, on timeline 2", p, a)
		s.rounds(p, a, b)
	}
	s.samples[a].History = s.samples[b].History
	s.move(a, 150)
	s.rounds(a, b)
	if s.proves(150, a, b); len(s.Rivals(s.now)) > 0 {
		t.Errorf("a replica has followed, and it still reports %+v", s.Rivals(s.now))
	}
}

func TestANodeThatWakesDoesNotBringBackASettledClaim(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.mark(b, true)
	s.promote(b, 100)
	s.probeOut(b)
	s.rounds(p, a)
	told := s.Rivals(s.now)
	s.HearOfRivals(s.now, told)
	s.samples[b] = s.samples[a]
	s.samples[b].Started = 9
	s.probeOut(b)
	s.mark(b, false)
	s.rounds(p, a, b)
	s.rounds(p, a)
	s.proves(100, p, a)
	s.HearOfRivals(s.now, told)
	var err error
	if s.rounds(p, a); s.Problem() != "" {
		err = errors.New(s.Problem())
	}
	knownbug.Expect(t, "US2", err)
}

func TestASettledClaimBindsAgainIfThePromotedServerComesBack(t *testing.T) {
	t.Parallel()
	s := newStory(t, config.AcksQuorum)
	s.mark(b, true)
	s.promote(b, 100)
	s.probeOut(b)
	s.rounds(p, a)
	promoted := s.samples[b]
	s.HearOfRivals(s.now, s.Rivals(s.now))
	s.samples[b] = s.samples[a]
	s.samples[b].Started = 9
	s.probeOut(b)
	s.rounds(p, a)
	s.proves(100, p, a)

	cutOff := s.Ledger
	s.Ledger = NewLedger(s.shard)
	s.rounds(p, a)
	s.probeOut(b)
	s.samples[b] = promoted
	s.probeOut(b)
	told := s.Rivals(s.now)
	s.Ledger = cutOff
	s.rounds(p, a)
	s.HearOfRivals(s.now, told)
	s.refusesWith("has been promoted", p, a)
}
