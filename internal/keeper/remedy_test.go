package keeper

import (
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/protocol"
)

func TestANewKeeperDoesNotAdviseMarkingThePrimaryOut(t *testing.T) {
	for when, start := range map[string]func(*script){
		"before any answer":   (*script).restartKeeper,
		"with no record":      func(s *script) { s.store(protocol.Record{}); s.restartKeeper() },
		"while it is cut off": func(s *script) { s.silent[a] = true; s.restartKeeper(); s.pass(3 * time.Second) },
	} {
		s := newSealed(t, config.AcksPrimary)
		start(s)
		if problem := s.problem(s.now); !strings.Contains(problem, "member a") || strings.Contains(problem, "member out") {
			t.Errorf("%s, the problem is %q", when, problem)
		}
	}
}

func TestARefusalNamesTheCommandThatAdmitsAnUnseenPromotion(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.silent[b], s.silent[c] = true, true
	s.pass(time.Second)
	s.commit(a, 150)
	s.pass(3 * time.Second)
	s.silent[a], s.silent[b], s.silent[c] = true, false, false
	s.promote(b)
	s.samples[b].Promotion.Vague = true
	s.samples[c].History, s.samples[c].Receiver = s.samples[b].History, 7
	s.restartKeeper()
	s.passProving(t, false)
	if problem := s.problem(s.now); !strings.Contains(problem, "freshet promoted 0 b") || strings.Contains(problem, "member out") {
		t.Errorf("the problem is %q", problem)
	}
	s.store(s.config.Record.Order(s.server(b)))
	s.passProving(t, true)
}
