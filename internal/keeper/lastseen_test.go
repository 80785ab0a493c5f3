package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

// elapse is pass, with the servers' clocks running.
func (s *script) elapse(d time.Duration) {
	const step = 10 * time.Millisecond
	for range d / step {
		for i := range s.samples {
			s.leap(i, step)
		}
		s.pass(step)
	}
}

func (s *script) leap(member int, d time.Duration) {
	s.samples[member].Clock += origin.ServerTime(d.Microseconds())
}

func TestANewKeeperTellsAFailoverToALateReplicaFromASideCopy(t *testing.T) {
	wait := func(d time.Duration) func(*script) { return func(s *script) { s.elapse(d) } }
	writes := func(s *script) {
		s.elapse(5 * time.Second)
		s.commit(a, s.samples[a].Held+50)
		s.elapse(time.Second)
	}
	promoted := func(s *script) {
		s.promote(b)
		s.samples[b].Promotion.By = s.samples[b].Clock
	}
	dies := func(s *script) { s.silent[a] = true }
	returns := func(s *script) { s.silent[a] = false }
	etcdStops := func(s *script) { s.etcdDown = true }
	leaps := func(s *script) { s.leap(b, time.Hour) }
	type history []func(*script)
	for name, test := range map[string]struct {
		history
		isNamed bool
	}{
		"it has just been struck off": {history{etcdStops, dies, promoted}, true},
		"it was struck off long ago":  {history{writes, dies, promoted}, true},
		"the primary went on":         {history{promoted, writes, dies}, false},
		"its clock has leapt ahead":   {history{leaps, promoted, writes, dies}, false},
		"the primary had restarted":   {history{writes, dies, wait(time.Second), returns, promoted, writes, etcdStops, dies}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSealed(t, config.AcksPrimary)
			s.leap(b, time.Minute)
			s.elapse(time.Second)
			s.silent[b] = true
			s.elapse(time.Second)
			s.commit(a, 150)
			s.elapse(1500 * time.Millisecond)
			for _, event := range test.history {
				event(s)
			}
			s.elapse(5 * time.Second)
			s.restartKeeper()
			s.silent[b], s.etcdDown = false, false
			if s.elapse(3 * time.Second); (s.config.Record.Server == s.server(b)) != test.isNamed {
				t.Errorf("the record is %+v", s.config.Record)
			}
		})
	}
}

func TestASideCopyIsNotNamedBecauseThePrimaryWasRestoredToBeforeItsFork(t *testing.T) {
	for name, test := range map[string]struct{ inSight, restarts bool }{
		"in sight": {true, true}, "out of sight": {false, false}, "out of sight, and restarted": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSealed(t, config.AcksPrimary)
			s.silent[b], s.silent[c] = true, true
			s.elapse(time.Second)
			s.promote(b)
			s.samples[b].Promotion.By = s.samples[b].Clock
			s.commit(a, 150)
			s.elapse(5 * time.Second)
			s.commit(a, 50)
			s.restartKeeper()
			s.silent[b] = !test.inSight
			s.elapse(3 * time.Second)
			s.silent[a] = true
			s.elapse(time.Second)
			if test.restarts {
				s.samples[b].Promotion = origin.Promotion{By: s.samples[b].Clock, Vague: true}
			}
			s.restartKeeper()
			s.silent[b] = false
			if s.elapse(3 * time.Second); s.config.Record.Server != s.server(a) {
				t.Errorf("the record is %+v", s.config.Record)
			}
		})
	}
}
