//go:build freshet_flaws

package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/model/flaw"
)

// keepersPart has the keeper's rule that goes with a rule of its surroundings. The same history fails without either.
var keepersPart = map[flaw.Flaw]flaw.Flaw{flaw.LateRead: flaw.Watch, flaw.FormerLists: flaw.Lists, flaw.Tripwire: flaw.Doubt, flaw.Prepared: flaw.Leaky}

func TestEachInterlockHistoryFailsWithoutItsRule(t *testing.T) {
	for _, h := range slices.Concat(interlocks, outages) {
		if h.rule == "" {
			continue
		}
		rules := []flaw.Flaw{h.rule}
		if part, ok := keepersPart[h.rule]; ok {
			rules = append(rules, part)
		}
		for _, rule := range rules {
			t.Run(string(rule), func(t *testing.T) {
				if f := firstFailure(t, rule, h.Scenario, 500); !slices.Contains(h.breaks, f.Violation.Promise) {
					t.Errorf("the promise broken is not one of %q", h.breaks)
				}
			})
		}
	}
}
