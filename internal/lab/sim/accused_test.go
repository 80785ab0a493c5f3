package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/lab/sim/check"
)

// accusedSeed once gave randomWithoutRacks the history of journal/bugs/accused-replica.md.
const accusedSeed = 2457

func randomWithoutRacks() Scenario {
	return randomAmong(slices.Concat(nodeFaults, networkFaults, serverFaults, streamFaults, primaryFaults, dataFaults, interlockFaults))
}

func accusesAReplicaForGood(v *check.Violation) bool {
	return v != nil && v.Promise == check.Recovery && strings.Contains(v.Error(), proof.AstrayProblem)
}

func TestAShardRecoversFromFiveQuickPromotions(t *testing.T) {
	t.Parallel()
	if violation := runSeed(randomWithoutRacks(), accusedSeed).Violation; violation != nil {
		t.Fatal(violation)
	}
}
