package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

func TestARowOutlivesAKeeperThatIsKilledWhileNodesStillJoin(t *testing.T) {
	t.Parallel()
	// One to three seeds in 100 show the bug.
	rarity{first: 22001108, seeds: 100, limit: 10}.check(t, "K3", Scenario{"a keeper is killed", func(l *virtual.Loop) Setup {
		setup := fourHolders(virtual.Pick(l, everyKind...))(l)
		setup.SurveyDelay = virtual.Pick(l, 0, 1700*ms)
		return setup
	}, outlives(lapses["a keeper is killed"])}, symptom{check.Recovery, "lost trips:1: the entry"})
}
