//go:build freshet_flaws

package sim

import "testing"

func TestEachHistoryOfOverlaysFailsWithoutItsRule(t *testing.T) {
	for _, h := range overlayHistories {
		t.Run(string(h.rule), func(t *testing.T) { firstFailureByChance(t, h.rule, h.Scenario, 200) })
	}
}
