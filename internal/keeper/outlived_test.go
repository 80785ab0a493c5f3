package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestAMemberThatWasOutOfSightIsNamedOnlyForAFailover(t *testing.T) {
	old := func(s *script) {
		s.samples[b].Promotion.By = s.samples[b].Clock - origin.ServerTime(time.Hour.Microseconds())
	}
	followed := func(s *script) {
		old(s)
		s.samples[c].History, s.samples[c].Receiver = s.samples[b].History, 7
	}
	again := func(s *script) {
		m := &s.samples[b]
		s.commit(b, m.Held+10)
		m.History.Timeline, m.History.Forks = 3, append(m.History.Forks, wal.Position{Timeline: 2, LSN: m.Held})
	}
	for name, test := range map[string]struct {
		shows             func(*script)
		bothAway, isNamed bool
	}{
		"its promotion is new":                {shows: func(*script) {}, isNamed: true},
		"it is old":                           {shows: old},
		"it cannot be dated":                  {shows: func(s *script) { s.samples[b].Promotion.Vague = true }},
		"it is new, but not the first":        {shows: again},
		"a replica that stayed follows it":    {shows: followed, isNamed: true},
		"a replica that left with it follows": {shows: followed, bothAway: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSealed(t, config.AcksPrimary)
			s.silent[b], s.silent[c] = true, test.bothAway
			s.pass(time.Second)
			s.commit(a, 150)
			s.passProving(t, true)
			s.promote(b)
			test.shows(s)
			s.restartKeeper()
			s.silent[c] = false
			s.pass(300 * time.Millisecond)
			s.silent[a], s.silent[b] = true, false
			if s.pass(3 * time.Second); (s.config.Record.Server == s.server(b)) != test.isNamed {
				t.Errorf("the record is %+v", s.config.Record)
			}
		})
	}
}

// As after a recovery from the archive, which no replica can follow.
func TestAnOldPromotionIsNamedOnceAllOtherMembersAreMarkedOut(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.failOver(t)
	s.promote(a)
	s.samples[a].Promotion.By = s.samples[a].Clock - origin.ServerTime(time.Hour.Microseconds())
	s.silent[a], s.silent[b], s.silent[c] = false, true, true
	s.pass(3 * time.Second)
	s.wantAdmitted(t, -1)
	s.config.Spec.Members[b].Out, s.config.Spec.Members[c].Out = true, true
	s.restartKeeper()
	s.pass(time.Second)
	s.wantAdmitted(t, a)
}

// The answer was on its way, or the keeper was paused, for as long as the member was split off.
func TestALateAnswerFromBeforeAnOldPromotionDoesNotMakeItNew(t *testing.T) {
	for name, restart := range map[string]bool{"same keeper": false, "new keeper": true} {
		t.Run(name, func(t *testing.T) {
			s := newSealed(t, config.AcksPrimary)
			s.silent[b] = true
			s.pass(time.Second)
			asStandby := s.samples[b]
			s.promote(b)
			s.samples[b].Promotion.By = s.samples[b].Clock - origin.ServerTime((5 * time.Second).Microseconds())
			s.pass(4 * time.Second)
			s.commit(a, 150)
			s.pass(time.Second)
			s.probed[b] = false
			s.Probed(s.now, b, asStandby)
			s.pass(300 * time.Millisecond)
			if restart {
				s.restartKeeper()
			}
			s.silent[a], s.silent[b] = true, false
			if s.pass(3 * time.Second); s.config.Record.Server != s.server(a) {
				t.Errorf("the record is %+v", s.config.Record)
			}
		})
	}
}

func TestAReplicaThatStayedIsNamedThoughItsPromotionCannotBeDated(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.silent[a] = true
	s.promote(b)
	s.samples[b].Promotion.Vague = true
	s.restartKeeper()
	s.pass(time.Second)
	s.wantAdmitted(t, b)
}

func TestAPromotionIsNotOldForTheTimeThatTheKeeperWaitedForItsList(t *testing.T) {
	// Each is how long ago that happened, when the keeper starts.
	for name, test := range map[string]struct {
		promoted, due, wrote time.Duration
		isNamed              bool
	}{
		"it came during the wait":      {promoted: 2800 * time.Millisecond, wrote: 3 * time.Second, isNamed: true},
		"it came before the listing":   {promoted: 3200 * time.Millisecond, wrote: 4 * time.Second},
		"the old primary went on":      {promoted: 2800 * time.Millisecond, wrote: 100 * time.Millisecond},
		"the node slept past its turn": {promoted: time.Minute, due: time.Minute, wrote: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSealed(t, config.AcksPrimary)
			s.silent[b] = true
			s.pass(time.Second)
			s.commit(a, 150)
			s.passProving(t, true)
			s.promote(b)
			s.samples[b].Promotion.By = s.samples[b].Clock - origin.ServerTime(test.promoted.Microseconds())
			s.config.Turn = proof.Turn{Listed: s.now.Add(-test.due - 3*time.Second), Due: s.now.Add(-test.due), WroteAfter: s.now.Add(-test.wrote)}
			s.silent[a], s.silent[b] = true, false
			s.restartKeeper()
			if s.pass(3 * time.Second); (s.config.Record.Server == s.server(b)) != test.isNamed {
				t.Errorf("the record is %+v", s.config.Record)
			}
		})
	}
}
