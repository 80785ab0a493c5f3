//go:build freshet_flaws

package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/flaw"
)

func TestRandomFaultsFindEachFlawOfScouting(t *testing.T) {
	for _, rule := range []flaw.Flaw{flaw.ScoutKeys, flaw.ScoutGap, flaw.ScoutVetting} {
		t.Run(string(rule), func(t *testing.T) { firstFailure(t, rule, scouting, 20_000) })
	}
}
