package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// boots has a member answer as a new run of the primary.
func (s *story) boots(member int, booted origin.ServerTime, resumed, held wal.LSN) {
	s.samples[member].Primary, s.samples[member].Booted, s.samples[member].Resumed = true, booted, resumed
	s.move(member, held)
	s.rounds(member, a)
}

// streams has replica a follow the primary's writes for a while.
func (s *story) streams() {
	for range 3 {
		s.move(p, s.samples[p].Held+100)
		s.move(a, s.samples[p].Held)
		s.rounds(p, a)
	}
}

func TestAReplicaIsAstrayOnlyUntilItsLogIsThePrimarysAgain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		restored int
		then     func(*story)
		astray   bool
	}{
		"the primary gets its own disk back": {p, func(s *story) { s.boots(p, 3, 100, 110) }, false},
		"a second primary goes away":         {b, func(s *story) { s.boots(p, 1, 10, 100) }, false},
		"it takes records of the other log":  {p, func(s *story) { s.streams(); s.boots(p, 3, 360, 370) }, true},
	} {
		s := newStory(t, config.AcksPrimary)
		s.boots(p, 1, 10, 100)
		if s.boots(c.restored, 2, 50, 60); !s.Continuity.Astray(a) {
			t.Fatalf("%s: it was not astray at first", name)
		}
		c.then(s)
		if s.streams(); s.Continuity.Astray(a) != c.astray {
			t.Errorf("%s: astray is %t", name, s.Continuity.Astray(a))
		}
	}
}
