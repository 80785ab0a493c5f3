package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

// A seed names another run once the model or the keeper changes. journal/bugs/rare-alarms.md has the commit at which these two show.
func TestNoRareHistoryGivesAFalseLost(t *testing.T) {
	for seed, s := range map[uint64]Scenario{5300926: dropping, 5301679: uneven} {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			var broken error
			if violation := s.Run(seed, nil).Violation; violation != nil {
				broken = violation
			}
			knownbug.Expect(t, "rare-alarms", broken)
		})
	}
}
