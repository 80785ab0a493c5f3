//go:build freshet_flaws

package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/model/flaw"
)

func TestRandomFaultsWithShortMemoryFindEachFlawOfCopies(t *testing.T) {
	for _, rule := range []flaw.Flaw{flaw.CopyFence, flaw.CopyProof} {
		t.Run(string(rule), func(t *testing.T) { firstFailureByChance(t, rule, shortMemory, 500) })
	}
}
