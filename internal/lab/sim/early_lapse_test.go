package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

func TestARowOutlivesAKeeperThatIsKilledWhileNodesStillJoin(t *testing.T) {
	t.Parallel()
	var broken error
	violation := runSeed(Scenario{"a keeper is killed", func(l *virtual.Loop) Setup {
		setup := fourHolders(virtual.Pick(l, everyKind...))(l)
		setup.SurveyDelay = virtual.Pick(l, 0, 1700*ms)
		return setup
	}, outlives(lapses["a keeper is killed"])}, 22001108).Violation
	if violation != nil {
		if !(symptom{check.Recovery, "lost trips:1: the entry"}).matches(violation) {
			t.Fatal(violation)
		}
		broken = violation
	}
	knownbug.Expect(t, "K3", knownbug.ByChance(broken))
}
