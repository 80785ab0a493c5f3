//go:build freshet_flaws

package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

func TestEachHistoryOfSnapshotsFailsWithoutItsRule(t *testing.T) {
	for _, h := range snapshotHistories {
		t.Run(string(h.rule), func(t *testing.T) {
			f := firstFailureByChance(t, h.rule, h.Scenario, 300)
			if !slices.Contains(h.breaks, f.Violation.Promise) {
				t.Errorf("the promise broken is not one of %q", h.breaks)
			}
			// These flaws also switch off the keepers' check, which would otherwise stand in for a rule that had gone.
			if h.rule == flaw.SpanSolo || h.rule == flaw.SpanAhead {
				flaw.Set(flaw.FillCatalog)
				defer flaw.Set("")
				if violation := h.tolerating(check.Unwatched).Run(f.seed, nil).Violation; violation != nil {
					t.Errorf("seed %d fails with the rule too, if keepers check no fill: %v", f.seed, violation)
				}
			}
		})
	}
}

// Rereads that fill give no wrong answer. They spend the origin limit on rows that are ahead of the feed, and so of no use.
func TestRereadsThatFillSpendMoreOfTheOriginLimit(t *testing.T) {
	wantsWith := func(rule flaw.Flaw) (wants int) {
		flaw.Set(rule)
		defer flaw.Set("")
		s := Scenario{"decoding is late", together(busy(pgmodel.Quorum)), func(w *World) {
			w.network.watch = func(_, _ placement.NodeID, m protocol.Message) {
				if m.Want != nil && m.Want.Wait > 0 {
					wants++
				}
			}
			w.delay("decoding", &w.store.Shards[0].StreamDelay, 200*ms, 3*second)
			w.pass(3 * second)
		}}
		for seed := range uint64(5) {
			if violation := s.Run(seed, nil).Violation; violation != nil {
				t.Error(violation)
			}
		}
		return wants
	}
	careful, careless := wantsWith(""), wantsWith(flaw.SpanFills)
	if t.Logf("%d fills are asked for, and %d without the rule", careful, careless); careful >= careless {
		t.Error("the rule saves nothing")
	}
}
