package keeper

import (
	"cmp"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/guard"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

func (s *script) spends() bool { return s.guard.State().Budget.Rate > 0 }

// newLone returns a keeper that has both shares of a lone member's limit.
func newLone(t *testing.T) *script {
	t.Helper()
	s := newScript(config.AcksPrimary, "a")
	s.samples[a].Interlock.Seal, s.samples[a].Locked = 5, origin.Locks{true, true}
	if s.pass(3 * time.Second); !s.spends() {
		t.Fatal("it does not spend")
	}
	return s
}

// tickUnreached lets a moment pass in which new connections find a standby, or fail.
func (s *script) tickUnreached(failure error) {
	if sent, ok := s.dials[a]; ok {
		delete(s.dials, a)
		s.Redialed(s.now, a, sent, 0, failure)
	}
	s.pass(10 * time.Millisecond)
}

func TestKeepersOnTwoServersBehindOneAddressNeverBothSpend(t *testing.T) {
	for name, failure := range map[string]error{"dials find a standby": nil, "dials fail": errors.New("refused")} {
		for _, standing := range []time.Duration{0, 2 * time.Second} {
			t.Run(name+", which is promoted after "+standing.String(), func(t *testing.T) {
				stayer, mover := newLone(t), newLone(t)
				moved := &mover.samples[a]
				moved.Primary, moved.Started, moved.Booted = false, 9, 9
				mover.ProbeFailed(mover.now, a, errors.New("reset"))
				mover.probed[a] = false
				var lastSpent clock.Instant
				for elapsed := time.Duration(0); elapsed < 6*time.Second; elapsed += 10 * time.Millisecond {
					if elapsed == standing {
						mover.promote(a)
					}
					mover.pass(10 * time.Millisecond)
					stayer.etcdDown = !mover.config.Record.Equal(stayer.config.Record) // The news never reaches it.
					if stayer.tickUnreached(failure); stayer.spends() {
						lastSpent = stayer.now
					}
					if mover.spends() && mover.now.Sub(lastSpent) < guard.PermitLife {
						t.Fatalf("both spend %v after the address moved", elapsed)
					}
				}
				if !mover.spends() {
					t.Error("nobody spends on the new primary")
				}
			})
		}
	}
}

func TestALoneMembersFillsNeedEitherNewConnectionsOrEtcd(t *testing.T) {
	s := newLone(t)
	s.etcdDown = true
	for range 300 {
		if s.pass(10 * time.Millisecond); !s.spends() {
			t.Fatal("an outage of etcd stops the fills")
		}
	}
	s.etcdDown = false
	for range 300 {
		if s.tickUnreached(errors.New("too many connections")); !s.spends() {
			t.Fatal("failing connections stop the fills")
		}
	}
}

func TestALoneMembersSuccessorThatIsAdmittedByHandNeedsNoEtcd(t *testing.T) {
	s := newLone(t)
	s.etcdDown = true
	s.samples[a].Started, s.samples[a].Booted = 9, 9
	s.promote(a)
	if s.pass(3 * time.Second); s.spends() {
		t.Error("it spends while the old primary may be running")
	}
	s.samples[a].Interlock.Closed = false
	if s.pass(3 * time.Second); !s.spends() {
		t.Error("it does not spend")
	}
}

func TestAServerThatTheAddressHasLeftIsNotNamedWhenItIsSplitOff(t *testing.T) {
	s := newLone(t)
	left := &s.samples[a]
	left.Primary, left.Started, left.Booted = false, 9, 9
	s.pass(time.Second)

	// Another server takes the address and is named, and this one follows it.
	s.promote(a)
	left.Primary, left.Interlock.Closed, s.dialsReach = false, false, 20
	named := s.config.Record.Name(s.server(a), left.History)
	named.Count++
	s.config.Record = named
	s.Reconfigure(s.now, s.config)
	s.pass(200 * time.Millisecond)

	s.promote(a)
	if s.pass(time.Second); !s.config.Record.History.Equal(named.History) {
		t.Fatalf("the record is %+v", s.config.Record)
	}
	s.dialsReach = 0
	s.pass(time.Second)
	s.wantAdmitted(t, a)
}

func TestALoneMemberGivesNoProofWhileNoNewConnectionConfirmsItsAddress(t *testing.T) {
	for cause, dial := range map[string]func(*script){
		"password authentication failed": func(s *script) { s.tickUnreached(errors.New("password authentication failed")) },
		"none has reached this server": func(s *script) {
			delete(s.dials, a) // It hangs.
			s.pass(10 * time.Millisecond)
		},
	} {
		t.Run(cause, func(t *testing.T) {
			s := newLone(t)
			moved := s.now
			for s.now.Sub(moved) < protocol.Bound {
				dial(s)
			}
			if age := s.now.Sub(s.horizon); age < protocol.UsableAlone {
				t.Errorf("the node would still serve, by a proof that is %v old", age)
			}
			if problem := s.report.Problem; !strings.Contains(problem, "new connections fail") || !strings.Contains(problem, cause) {
				t.Errorf("the node is told: %s", problem)
			}
			s.pass(time.Second)
			if age := s.now.Sub(s.horizon); age >= protocol.UsableAlone {
				t.Errorf("once new connections work, the proof is %v old", age)
			}
		})
	}
}

func TestWithoutTheInterlockAMemberThatRefusesNewConnectionsCountsAsSilent(t *testing.T) {
	for interlock, proves := range map[config.Interlock]bool{config.InterlockOff: false, "": true} {
		s := newSealed(t, config.AcksPrimary)
		next := s.config
		next.Spec.Interlock = interlock
		s.Reconfigure(s.now, next)
		s.passProving(t, true)
		for end := s.now.Add(10 * time.Second); s.now < end; s.pass(10 * time.Millisecond) {
			if sent, ok := s.dials[b]; ok {
				delete(s.dials, b)
				s.Redialed(s.now, b, sent, 0, errors.New("no pg_hba.conf entry"))
			}
		}
		if s.proving() != proves || (!proves && !strings.Contains(s.problem(s.now), "no pg_hba.conf entry")) {
			t.Errorf("with interlock %q it proves: %t, and the problem is %q", interlock, s.proving(), s.problem(s.now))
		}
		s.passProving(t, true)
	}
}

func TestALoneStandbyThatIsPromotedIsNamedAfterADialThatLeavesAtOnce(t *testing.T) {
	for _, addressHasLeft := range []bool{false, true} {
		s := newLone(t)
		m := &s.samples[a]
		m.Primary, m.Started, m.Booted = false, 9, 9
		for range 100 {
			s.tickUnreached(nil)
		}
		s.promote(a)
		s.Probed(s.now, a, *m)
		s.Step(s.now)
		if s.written != nil && s.written.History.Equal(m.History) {
			t.Fatal("it is named on an old connection's answer")
		}
		if s.dials[a] != s.now {
			t.Fatal("no dial leaves with that answer")
		}
		if addressHasLeft {
			s.dialsReach = 77
		}
		s.Redialed(s.now, a, s.now, cmp.Or(s.dialsReach, m.Booted), nil)
		s.Step(s.now)
		if named := s.written != nil && s.written.History.Equal(m.History); named == addressHasLeft {
			t.Errorf("the address has left: %t, and it is named: %t", addressHasLeft, named)
		}
	}
}
