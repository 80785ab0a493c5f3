package keeper

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/prober"
)

func (s *script) markOut(member int, out bool) {
	cfg := s.config
	cfg.Spec.Members = slices.Clone(cfg.Spec.Members)
	cfg.Spec.Members[member].Out = out
	s.Reconfigure(s.now, cfg)
}

func (s *script) proving() bool { return s.now.Sub(s.ledger.Newest().At) <= 2*prober.Interval }

func TestAMarkedMemberThatIsPromotedIsNeverAdmitted(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.markOut(c, true)
	s.promote(c)
	s.passProving(t, true)
	s.wantAdmitted(t, a)
	s.silent[a] = true
	if s.passProving(t, false); !strings.Contains(s.problem(s.now), "member c: it is marked out and has been promoted") {
		t.Errorf("the problem is %q", s.problem(s.now))
	}
	s.silent[a] = false

	s.samples[c].Interlock.Closed = false // by hand
	s.passProving(t, false)
	s.markOut(c, false)
	s.pass(time.Second)
	s.wantAdmitted(t, c)
}

func TestAMarkUndoesAPromotionOnlyWithTheOperatorsWord(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.promote(c)
	s.pass(time.Second)
	s.samples[c].Interlock.Closed = false
	s.markOut(c, true)
	s.passProving(t, false)
	s.store(s.config.Record.Order(s.server(a)))
	s.passProving(t, true)
	s.wantAdmitted(t, a)
	s.restartKeeper()
	s.passProving(t, true)
	s.commit(c, 150)
	s.passProving(t, false)
}
