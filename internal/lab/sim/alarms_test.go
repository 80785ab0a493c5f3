package sim

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

// slack is the budget for a doubt under which the manual allows needless alarms, in a test that has had none.
// Any change to the tier gives each seed another run, and one loss can alarm each of a few sessions.
const slack = 5

// budgetOf returns how many needless alarms a test's fixed seeds may have in all.
func budgetOf(test string) check.Alarms {
	budget := budgets[test]
	for doubt := check.Twins; doubt < check.Doubts; doubt++ {
		budget[doubt] = max(budget[doubt], slack)
	}
	return budget
}

// leastDoubt returns the least doubt for which a budget has room.
func leastDoubt(budget check.Alarms) check.Doubt {
	return check.Doubt(slices.IndexFunc(budget[:], func(n int) bool { return n > 0 }))
}

// tolerating returns the scenario with needless alarms only counted, from some doubt up.
func (s Scenario) tolerating(doubt check.Doubt) Scenario {
	return Scenario{s.Name, s.Setup, func(w *World) {
		w.checker.Tolerated = doubt
		s.Play(w)
	}}
}

func overBudget(budget, needless check.Alarms) error {
	for doubt := range check.Doubts {
		if needless[doubt] > budget[doubt] {
			return fmt.Errorf("needless alarms %v are over the budget %v in budgets_test.go", needless, budget)
		}
	}
	return nil
}

// fittingBudget returns a sweep's needless alarms, plus three standard deviations of their difference from another sweep's.
// Alarms come in bursts, so that is worked out from each seed's own count.
func (total totals) fittingBudget() (budget check.Alarms) {
	for doubt, sum := range total.Needless {
		squares := 0
		for _, alarms := range total.alarmed {
			squares += alarms[doubt] * alarms[doubt]
		}
		budget[doubt] = sum + int(math.Ceil(3*math.Sqrt(2*float64(squares))))
	}
	return budget
}

// reportAlarms logs the rate of needless alarms, and the first seeds that had one where the manual promises none.
func reportAlarms(t *testing.T, seeds uint64, total totals) {
	t.Helper()
	needless := total.Needless.Sum()
	if needless == 0 {
		return
	}
	t.Logf("%d of %d alarms were needless, %.1f in 1,000 seeds: %v. A budget of %v would fit.",
		needless, total.Lost, 1000*float64(needless)/float64(seeds), total.Needless, total.fittingBudget())
	unpromised := slices.DeleteFunc(slices.Sorted(maps.Keys(total.alarmed)), func(seed uint64) bool {
		return total.alarmed[seed][check.NoDoubt]+total.alarmed[seed][check.Unwatched] == 0
	})
	if len(unpromised) > 0 {
		t.Logf("%d seeds had an alarm about a shard that had lost nothing, first %v", len(unpromised), unpromised[:min(10, len(unpromised))])
	}
}

// lossyFailover discards a few writes, and so leaves most sessions with nothing to be told.
var lossyFailover = Scenario{"an asynchronous failover loses the last writes", busy(pgmodel.Async), func(w *World) {
	shard, primary, _, _ := w.firstShard()
	w.pass(second)
	w.separateMember(primary, second)
	primary.WriteElsewhere()
	w.pass(20 * ms)
	w.crashMember(primary, 2*second)
	w.failOver(shard, true, 100*ms, second)
	w.pass(3 * second)
}}

// One seed can bring several alarms, so a few dozen cannot tell a rate.
const lossyFailoverSeeds = 320

func TestALossyFailoverAlarmsFewOtherSessions(t *testing.T) {
	t.Parallel()
	keepsPromises(t, lossyFailover, lossyFailoverSeeds)
}
