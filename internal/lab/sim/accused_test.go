package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sim/check"
)

func accusesAReplicaForGood(v *check.Violation) bool {
	return v != nil && v.Promise == check.Recovery && strings.Contains(v.Error(), proof.AstrayProblem)
}

func TestAShardRecoversFromFiveQuickPromotions(t *testing.T) {
	t.Parallel()
	kinds := slices.Concat(nodeFaults, networkFaults, serverFaults, streamFaults, primaryFaults, dataFaults, interlockFaults)
	var broken error
	if violation := randomAmong(kinds).Run(2457, nil).Violation; accusesAReplicaForGood(violation) {
		broken = violation
	} else if violation != nil {
		t.Fatal(violation)
	}
	knownbug.Expect(t, "accused-replica", broken)
}
