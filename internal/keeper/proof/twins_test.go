package proof

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
)

// The named primary restarts as a standby, beside a deposed one that was promoted again at the same position.
func TestATwinThatIsTheOnlyPrimaryGivesNoProof(t *testing.T) {
	s := newStory(t, config.AcksPrimary)
	s.promote(a, 100)
	s.Recall(s.now, s.record.Name(s.servers[a], s.samples[a].History))
	s.probe(p, a, b)
	s.move(a, 200)
	s.proves(200, a, p, b)

	s.samples[a].Primary, s.samples[a].Started = false, 12
	s.promote(p, 100)
	s.provesNothing(a, p, b)
	s.provesNothing(a, p, b)
}
