package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/model/origin"
)

// probesIn lets time go by, and counts the probes of a member.
func (s *script) probesIn(d time.Duration, member int) (n int) {
	for end := s.now.Add(d); s.now < end; {
		last := s.prober.Sent(member)
		if s.pass(10 * time.Millisecond); s.prober.Sent(member) != last {
			n++
		}
	}
	return n
}

// The proof takes five answers in turn: the primary shows the connection, the replica bears it out, and so on.
func TestAQuorumsProofSoonFollowsTheReplicasNewConnection(t *testing.T) {
	s := newSealed(t, config.AcksQuorum)
	s.silent[a] = true
	s.pass(time.Second)
	s.promote(b)
	s.pass(500 * time.Millisecond)
	s.samples[b].Interlock.Closed, s.samples[b].Standbys = false, []origin.Standby{{PID: 8, Name: "c"}}
	s.samples[c].History, s.samples[c].Receiver = s.samples[b].History, 7
	for s.ledger.Problem() == "" {
		s.pass(10 * time.Millisecond)
	}
	if s.pass(prober.Interval); s.ledger.Problem() != "" {
		t.Errorf("one interval later, the problem is still %q", s.ledger.Problem())
	}
}

func TestAKeeperWithNoProofHurriesOnlyAtFirstAndWhileTwoMembersAnswer(t *testing.T) {
	const regular = int(time.Second / prober.Interval)
	s := newScript(config.AcksPrimary, "a", "b", "c")
	s.silent[a], s.silent[c] = true, true
	s.pass(200 * time.Millisecond)
	if n := s.probesIn(time.Second, b); n > regular {
		t.Errorf("the only member that answers had %d probes in a second", n)
	}
	s.silent[c] = false
	if n := s.probesIn(time.Second, b); n < 4*regular {
		t.Errorf("one of two that answer had %d probes in a second", n)
	}
	s.pass(3 * time.Second)
	if n := s.probesIn(time.Second, b); n > regular {
		t.Errorf("long after the start, it had %d probes in a second", n)
	}
}
