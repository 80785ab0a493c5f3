//go:build freshet_flaws

package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/flaw"
)

var lookupFlaws = []flaw.Flaw{
	flaw.OldValue, flaw.OtherHolder, flaw.KeysOnlyList, flaw.EditCreates, flaw.ListAbsence, flaw.OwnKey, flaw.ListToken, flaw.LastEdit,
	flaw.EditRevives, flaw.EditUntracked, flaw.EditUpper, flaw.ShortList, flaw.CountRows,
}

func TestRandomFaultsFindEachFlawOfLookups(t *testing.T) {
	for _, rule := range lookupFlaws {
		t.Run(string(rule), func(t *testing.T) { firstFailureByChance(t, rule, Lists, 500) })
	}
}

// Rows need the fence too, so not any failure will do.
func TestRandomFaultsFindAWrongListWithoutTheFence(t *testing.T) {
	flaw.Set(flaw.Fence)
	defer flaw.Set("")
	failures, _ := sweep(Lists, 1, 500, 20)
	if !slices.ContainsFunc(failures, func(f failure) bool { return strings.Contains(f.Violation.Detail, "_trips:") }) {
		t.Errorf("none of %d failures is of a list", len(failures))
	}
}

func TestEachHistoryOfListsFailsWithoutItsRule(t *testing.T) {
	for _, h := range listHistories {
		t.Run(string(h.rule), func(t *testing.T) { firstFailure(t, h.rule, h.Scenario, 200) })
	}
}
