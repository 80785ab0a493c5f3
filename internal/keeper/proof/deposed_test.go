package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestANewPrimaryThatTakesAnyStandbyDoesWithoutTheOldOne(t *testing.T) {
	t.Parallel()
	promoted := func(listBefore ...string) *story {
		s := newStory(t, config.AcksQuorum)
		s.samples[p].SyncStandbys, s.samples[p].Standbys = listBefore, []origin.Standby{{PID: 1, Name: "a"}}
		s.samples[a].Receiver = 1
		s.commit(p, 150)
		s.rounds(p, a, b)
		s.promote(a, 100)
		s.samples[a].SyncStandbys = []string{"*"}
		s.probe(a, b)
		return s
	}
	promoted("*").provesNothing(a, b)

	s := promoted("a", "b")
	s.proves(100, a, b)
	s.provesNothing(a)
	s.rounds(b)
	s.provesNothing(b)
	s.samples[a].Standbys = []origin.Standby{{PID: 9, Name: "stranger"}}
	s.rounds(a, b)
	s.provesNothing(a, b)

	s = promoted("a", "b")
	s.move(b, 150) // it still confirms the old primary's commits
	s.rounds(a, b)
	s.provesNothing(a, b)
}
