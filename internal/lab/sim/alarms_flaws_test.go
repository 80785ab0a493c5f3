//go:build freshet_flaws

package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/model/flaw"
)

// The shard has lost log in each of these runs, so no single alarm is forbidden. Only their number shows the flaw.
func TestTheBudgetCatchesTheFlawOfAlarmingEveryReader(t *testing.T) {
	flaw.Set(flaw.Alarmist)
	defer flaw.Set("")
	failures, total := sweep(lossyFailover, 1, lossyFailoverSeeds, 1)
	if len(failures) > 0 {
		t.Fatalf("seed %d fails by itself: %v", failures[0].seed, failures[0].Violation)
	}
	err := overBudget(budgetOf("TestALossyFailoverAlarmsFewOtherSessions"), total.Needless)
	if err == nil {
		t.Fatalf("%v needless alarms are within the budget", total.Needless)
	}
	t.Log(err)
}
