package keeper

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
)

func (s *script) markOut(member int, out bool) {
	cfg := s.config
	cfg.Spec.Members = slices.Clone(cfg.Spec.Members)
	cfg.Spec.Members[member].Out = out
	s.Reconfigure(s.now, cfg)
}

func (s *script) proving() bool { return s.now.Sub(s.ledger.Newest().At) <= 2*probeInterval }

func TestAPromotionAfterTheMarkStopsProofsUntilTheOperatorNamesThePrimary(t *testing.T) {
	s := newScript(config.AcksPrimary, "a", "b", "c")
	s.markOut(2, true)
	if s.pass(time.Second); !s.proving() {
		t.Fatal(s.ledger.Problem())
	}
	s.promote(2)
	if s.pass(time.Second); s.proving() {
		t.Fatal("the old primary still proves freshness")
	}
	s.silent[2] = true
	if s.pass(time.Minute); s.proving() {
		t.Fatal("silence undoes the promotion")
	}
	s.Receive(s.now, "node", protocol.Message{Notice: &protocol.Notice{Promoted: "a"}})
	if s.pass(time.Second); !s.proving() {
		t.Fatal(s.ledger.Problem())
	}
}

func TestANewKeeperWaitsBrieflyForAMarkedMembersFirstAnswer(t *testing.T) {
	for _, answers := range []bool{false, true} {
		s := newScript(config.AcksPrimary, "a", "b", "c")
		s.markOut(2, true)
		s.promote(2)
		s.silent[2] = true
		if s.pass(400 * time.Millisecond); s.proving() {
			t.Fatal("it proves before a distant member can have answered")
		}
		s.silent[2] = !answers
		if s.pass(400 * time.Millisecond); s.proving() == answers {
			t.Errorf("the member answers: %t; the problem is %q", answers, s.ledger.Problem())
		}
	}
}
