//go:build freshet_flaws

package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/model/flaw"
)

// firstFailure looks for a seed that breaks a promise while a rule is switched off.
func firstFailure(t *testing.T, rule flaw.Flaw, s Scenario, seeds uint64) failure {
	t.Helper()
	flaw.Set(rule)
	failures, _ := sweep(s, 1, seeds, 1)
	flaw.Set("")
	if len(failures) == 0 {
		t.Fatalf("%d seeds keep every promise without the rule %q", seeds, rule)
	}
	f := failures[0]
	t.Logf("seed %d: %v", f.seed, f.Violation)
	if violation := s.Run(f.seed, nil).Violation; violation != nil {
		t.Fatalf("seed %d fails with the rule too: %v", f.seed, violation)
	}
	return f
}

// firstFailureByChance is firstFailure among random faults. A few of their seeds have a needless alarm with every rule in place.
func firstFailureByChance(t *testing.T, rule flaw.Flaw, s Scenario, seeds uint64) failure {
	t.Helper()
	return firstFailure(t, rule, s.tolerating(check.Unwatched), seeds)
}

func TestEachHistoryFailsWithoutItsRule(t *testing.T) {
	for _, h := range slices.Concat(histories, losses, recoveries, lookbacks, overlaps, emptiedLists, answeringTwins, spared, loneHistories, []history{halfShown}) {
		t.Run(string(h.rule), func(t *testing.T) {
			if f := firstFailure(t, h.rule, h.Scenario, 2000); !slices.Contains(h.breaks, f.Violation.Promise) {
				t.Errorf("the promise broken is not one of %q", h.breaks)
			}
		})
	}
}

// Nobody would write a history for a bug that they do not know of, so chance must find them too.
func TestRandomFaultsFindEachFlaw(t *testing.T) {
	for _, h := range histories {
		// Random faults bring no spare, and almost never keep two guards busy at once.
		if h.rule != flaw.SyncNames && h.rule != flaw.Handover {
			t.Run(string(h.rule), func(t *testing.T) { firstFailureByChance(t, h.rule, Random, 20_000) })
		}
	}
}

// A rack's fault is this rule's own history, so finding the flaw with it shows little. Here each fault hits one server, by chance.
func TestRandomFaultsFindTheFlawCatchUpWithoutARack(t *testing.T) {
	v := firstFailureByChance(t, flaw.CatchUp, randomAmong(serverFaults), 20_000).Violation
	if !slices.Contains(stale, v.Promise) || falseLoss.matches(v) {
		t.Error("that is no wrong read")
	}
}
