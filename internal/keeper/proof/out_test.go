package proof

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
)

// markSlow marks b out, and has it give an answer that took so long.
func markSlow(t *testing.T, took time.Duration) *story {
	s := newStory(t, config.AcksPrimary)
	s.mark(b, true)
	s.ObserveOut(b, s.now.Add(-took), s.now, s.samples[b])
	return s
}

// provesAfter reports whether the members in service give a new proof after a while.
func (s *story) provesAfter(d time.Duration) bool {
	s.now = s.now.Add(d)
	s.probe(p, a)
	return s.Newest().At == s.now
}

func TestASlowMarkedMemberHoldsProofsNoLongerThanAPromptOne(t *testing.T) {
	t.Parallel()
	for _, took := range []time.Duration{time.Millisecond, 80 * time.Millisecond, 250 * time.Millisecond, 400 * time.Millisecond} {
		if !markSlow(t, took).provesAfter(max(0, outPatience-took)) {
			t.Errorf("proofs still wait for a member whose answer took %v", took)
		}
	}
}

func TestAMarkedMembersPromotionCountsBeforeItsProbeEnds(t *testing.T) {
	t.Parallel()
	for _, took := range []time.Duration{80 * time.Millisecond, 400 * time.Millisecond} {
		s := markSlow(t, took)
		sent := s.now
		s.promote(b, 100)
		if s.GlimpseOut(b, sent, s.now, origin.Sample{Primary: true}); s.provesAfter(time.Second) {
			t.Error("it proves although the member has left recovery")
		}
		if s.GlimpseOut(b, sent, s.now, s.samples[b]); s.provesAfter(time.Minute) || len(s.Rivals(s.now).Lasting()) != 1 {
			t.Errorf("the member has shown a later timeline, and the problem is %q", s.Problem())
		}
		if s.Announce(s.now, "p"); !s.provesAfter(time.Second) {
			t.Fatal(s.Problem())
		}
		if s.GlimpseOut(b, s.now, s.now, origin.Sample{Primary: true}); !s.provesAfter(0) {
			t.Error("proofs wait for a primary that has been disowned")
		}
	}
}

func TestProbesThatNeverShowAHistoryHoldProofsOnlyOnce(t *testing.T) {
	t.Parallel()
	s := markSlow(t, time.Millisecond)
	s.GlimpseOut(b, s.now, s.now, origin.Sample{Primary: true})
	s.now = s.now.Add(promotionPatience)
	if s.GlimpseOut(b, s.now, s.now, origin.Sample{Primary: true}); !s.provesAfter(0) {
		t.Error("proofs wait again")
	}
}

func TestNoProofOutrunsTheAnswerOfASlowMarkedMember(t *testing.T) {
	t.Parallel()
	s := markSlow(t, 250*time.Millisecond)
	var err error
	if s.promote(b, 100); s.provesAfter(100 * time.Millisecond) {
		err = errors.New("it proves while the answer that shows the promotion is on its way")
	}
	knownbug.Expect(t, "UQ2", err)
}

func TestTheRemedyForARemovedMembersPromotionCanBeRun(t *testing.T) {
	t.Parallel()
	s := markSlow(t, time.Millisecond)
	s.promote(b, 100)
	s.ObserveOut(b, s.now, s.now, s.samples[b])
	rivals := s.Rivals(s.now)
	s.relist()
	s.HearOfRivals(s.now, rivals)
	s.rounds(p, a)
	if problem := s.Problem(); strings.Contains(problem, "run freshet member in") || !strings.Contains(problem, "run freshet promoted") {
		t.Errorf("the problem is %q", problem)
	}
}
