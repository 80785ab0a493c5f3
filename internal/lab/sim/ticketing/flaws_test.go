//go:build freshet_flaws

package ticketing

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/flaw"
)

// firstShowing returns the first failure with a symptom, or nil. A flaw may show in other ways too.
func firstShowing(s Scenario, symptom string) *failure {
	const seeds = 5000
	for first := uint64(1); first < seeds; {
		failed, _ := sweep(s, first, seeds-first)
		if failed == nil || strings.Contains(failed.Violation.Detail, symptom) {
			return failed
		}
		first = failed.seed + 1
	}
	return nil
}

func TestEachFlawOfTicketsIsCaught(t *testing.T) {
	const (
		silentLoss = ", lost)"
		staleRow   = "though its session had"
		falseAlarm = "was told that a write was lost"
	)
	for _, c := range []struct {
		rule flaw.Flaw
		Scenario
		shows string
	}{
		{flaw.StatusAlone, losses, silentLoss},
		{flaw.ReachAlone, losses, silentLoss},
		{flaw.StoreOnce, losses, falseAlarm},
		{flaw.ReplicaSnapshot, losses, staleRow},
		{flaw.UnfinishedKept, twoPhases, silentLoss},
		{flaw.NoDone, losses, falseAlarm},
		{flaw.PlainPosition, losses, falseAlarm},
		{flaw.ProofResolves, careless, staleRow},
		{flaw.MergeByID, losses, staleRow},
		{flaw.NoMessage, losses, silentLoss},
		{flaw.ReachAhead, losses, silentLoss},
		{flaw.EarlyFlush, losses, staleRow},
		{flaw.MergeByEnd, twoPhases, silentLoss},
		{flaw.OldEnd, twoPhases, "a session still holds"},
		{flaw.ProofBeforePage, twoPhases, silentLoss},
		{flaw.FinalPage, quorum, falseAlarm},
		{flaw.PendingEpoch, moves, staleRow},
		{flaw.NoRemainder, losses, staleRow},
	} {
		t.Run(string(c.rule), func(t *testing.T) {
			flaw.Set(c.rule)
			failed := firstShowing(c.Scenario, c.shows)
			flaw.Set("")
			if failed == nil {
				t.Fatalf("without the rule, no seed has a violation with %q", c.shows)
			}
			t.Logf("seed %d: %v", failed.seed, failed.Violation)
			if violation := c.Run(failed.seed).Violation; violation != nil {
				t.Errorf("the seed fails with the rule too: %v", violation)
			}
		})
	}
}
