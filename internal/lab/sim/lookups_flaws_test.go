//go:build freshet_flaws

package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/model/flaw"
)

var lookupFlaws = []flaw.Flaw{
	flaw.OldValue, flaw.OtherHolder, flaw.KeysOnlyList, flaw.Fence, flaw.EditCreates, flaw.ListAbsence, flaw.OwnKey, flaw.UpperBound, flaw.LastEdit,
	flaw.EditRevives, flaw.EditUntracked, flaw.EditUpper, flaw.ShortList, flaw.CountRows,
}

func TestRandomFaultsFindEachFlawOfLookups(t *testing.T) {
	for _, rule := range lookupFlaws {
		t.Run(string(rule), func(t *testing.T) { firstFailure(t, rule, Lists, 500) })
	}
}

func TestEachHistoryOfListsFailsWithoutItsRule(t *testing.T) {
	for _, h := range listHistories {
		t.Run(string(h.rule), func(t *testing.T) { firstFailure(t, h.rule, h.Scenario, 200) })
	}
}
