//go:build freshet_flaws

package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/model/flaw"
)

func TestRandomFaultsFindEachFlawOfScouting(t *testing.T) {
	for _, rule := range []flaw.Flaw{flaw.ScoutKeys, flaw.ScoutSummary, flaw.ScoutGap, flaw.ScoutValidation} {
		t.Run(string(rule), func(t *testing.T) { firstFailureByChance(t, rule, scouting, 20_000) })
	}
	t.Run(string(flaw.Landmark), func(t *testing.T) { firstFailure(t, flaw.Landmark, unseenRollback, unseenRollbackSeeds) })
	t.Run(string(flaw.ScoutCatalog), func(t *testing.T) { firstFailure(t, flaw.ScoutCatalog, alteredAlone, 5000) })
}
