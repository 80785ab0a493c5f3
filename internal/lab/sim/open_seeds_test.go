package sim

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

// These bugs have no directed history yet. A change of timing can move a seed off its bug, so a pass does not show a fix.
func TestSeedsOfOpenBugs(t *testing.T) {
	t.Parallel()
	for _, bug := range []struct {
		id       knownbug.ID
		scenario Scenario
		seed     uint64
		shows    symptom
	}{
		{"false-lost", Promotions, 17754092, falseLoss},
		{"false-lost", Promotions, 19100247, falseLoss},
		{"D208", restarts, 31001175, falseLoss},
		{"D208", Scenario{"full copies", fullCopies, Random.Play}, 19000298, falseLoss},
	} {
		t.Run(fmt.Sprint(bug.id, " ", bug.seed), func(t *testing.T) {
			var broken error
			violation := runSeed(bug.scenario, bug.seed).Violation
			if violation != nil {
				if !bug.shows.matches(violation) {
					t.Fatal(violation)
				}
				broken = violation
			}
			knownbug.Expect(t, bug.id, knownbug.ByChance(broken))
		})
	}
}

// Elsewhere the judge allows these alarms, so that they hide no other failure.
func TestRestartsGiveNoAlarmEvenToTokensWithNoRecord(t *testing.T) {
	t.Parallel()
	failures, _ := sweep(Scenario{"restarts, judged strictly", restarts.Setup, func(w *World) {
		w.checker.NoNeedlessAlarms = true
		restarts.Play(w)
	}}, 1, 200, 1)
	var broken error
	for _, f := range failures {
		if !falseLoss.matches(f.Violation) {
			t.Fatalf("seed %d: %v", f.seed, f.Violation)
		}
		broken = f.Violation
	}
	knownbug.Expect(t, "D208", knownbug.ByChance(broken))
}
