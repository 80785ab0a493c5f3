//go:build freshet_flaws

package sim

import (
	"slices"
	"testing"
)

func TestEachRuleOfWatchesIsNeeded(t *testing.T) {
	for _, h := range watchHistories {
		t.Run(string(h.rule), func(t *testing.T) {
			if f := firstFailure(t, h.rule, h.Scenario, 500); !slices.Contains(h.breaks, f.Violation.Promise) {
				t.Errorf("the promise broken is not one of %q", h.breaks)
			}
		})
	}
}
