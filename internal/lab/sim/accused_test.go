package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sim/check"
)

// accusedSeed gives randomWithoutRacks the history of journal/bugs/accused-replica.md.
const accusedSeed = 2457

func randomWithoutRacks() Scenario {
	return randomAmong(slices.Concat(nodeFaults, networkFaults, serverFaults, streamFaults, primaryFaults, dataFaults, interlockFaults))
}

func accusesAReplicaForGood(v *check.Violation) bool {
	return v != nil && v.Promise == check.Recovery && strings.Contains(v.Error(), proof.AstrayProblem)
}

func TestAShardRecoversFromFiveQuickPromotions(t *testing.T) {
	t.Parallel()
	var broken error
	if violation := randomWithoutRacks().Run(accusedSeed, nil).Violation; accusesAReplicaForGood(violation) {
		broken = violation
	} else if violation != nil {
		t.Fatal(violation)
	}
	knownbug.Expect(t, "accused-replica", knownbug.ByChance(broken))
}
