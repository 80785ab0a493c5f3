package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
)

// The named primary restarts as a standby, beside a deposed one that was promoted again at the same position.
func TestATwinThatIsTheOnlyPrimaryGivesNoProof(t *testing.T) {
	s := newStory(t, config.AcksPrimary)
	s.promote(a, 100)
	s.Leadership.Recall(s.now, s.Leadership.record.Name(s.servers[a], s.samples[a].History))
	s.probe(p, a, b)
	s.move(a, 200)
	s.proves(200, a, p, b)

	s.samples[a].Primary, s.samples[a].Started = false, 12
	s.promote(p, 100)
	s.provesNothing(a, p, b)
	s.provesNothing(a, p, b)
}

// Until a keeper has put the history back in the record, the order alone says which of the two is right.
func TestATwinIsNotThePrimaryWhileAnOrderForTheOtherStands(t *testing.T) {
	s := newStory(t, config.AcksPrimary)
	s.promote(a, 100)
	s.Leadership.Recall(s.now, s.Leadership.record.Name(s.servers[a], s.samples[a].History))
	s.promote(p, 100)
	s.probe(a, p, b)
	s.announce(a)
	if s.probe(a, p); s.Leadership.IsPrimary(p) || !s.Leadership.IsPrimary(a) {
		t.Errorf("the twin counts as the primary: %t; the ordered member does: %t", s.Leadership.IsPrimary(p), s.Leadership.IsPrimary(a))
	}
}
