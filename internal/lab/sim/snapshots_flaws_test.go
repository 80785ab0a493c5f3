//go:build freshet_flaws

package sim

import (
	"slices"
	"testing"
)

func TestEachHistoryOfSnapshotsFailsWithoutItsRule(t *testing.T) {
	for _, h := range snapshotHistories {
		t.Run(string(h.rule), func(t *testing.T) {
			if f := firstFailureByChance(t, h.rule, h.Scenario, 300); !slices.Contains(h.breaks, f.Violation.Promise) {
				t.Errorf("the promise broken is not one of %q", h.breaks)
			}
		})
	}
}
