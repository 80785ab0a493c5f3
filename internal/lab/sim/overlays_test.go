package sim

import (
	"cmp"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
)

// withLargeRows is the same scenario with rows that the stream mostly carries as overlays.
func (s Scenario) withLargeRows() Scenario {
	return Scenario{s.Name + ", with large rows", s.Setup, func(w *World) {
		w.store.LargeRows, w.store.BodyChanges = true, 0.3
		s.Play(w)
	}}
}

// ofRows has large rows take the place of a scenario's lists, and reads them as often.
func ofRows(s Scenario) Scenario {
	setup := func(l *virtual.Loop) Setup {
		setup := s.Setup(l)
		setup.Lookups = pgmodel.Lookups{}
		return setup
	}
	return Scenario{strings.TrimSuffix(s.Name, ", with look-ups"), setup, func(w *World) {
		w.poll(4*second, func(*pgmodel.Key) bool { return true })
		s.Play(w)
	}}.withLargeRows()
}

var overlayHistories = []history{
	{rule: flaw.LastEdit, Scenario: Scenario{"a transaction writes a row twice", busy(pgmodel.Quorum), func(w *World) { w.pass(3 * second) }}.withLargeRows()},
	{rule: flaw.EditUntracked, Scenario: Scenario{"a filter hides a change of a body", busy(pgmodel.Quorum), func(w *World) {
		w.store.Shards[0].Huge = true
		w.pass(3 * second)
	}}.withLargeRows()},
	{rule: flaw.EditBetween, Scenario: ofRows(listHistories[0].Scenario)},
	{rule: flaw.EditInDoubt, Scenario: ofRows(listHistories[1].Scenario)},
}

func TestHistoriesOfOverlays(t *testing.T) {
	t.Parallel()
	for _, h := range overlayHistories {
		t.Run(h.Name, func(t *testing.T) { keepsPromises(t, h.Scenario, 10) })
	}
}

// Overlays change no token, and the scenarios' own tests hold their needless alarms to a budget.
func TestOverlaysAmongRandomFaults(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{Random, scouting, migrating, RandomRestarts} {
		t.Run(s.Name, func(t *testing.T) {
			failures, _ := sweep(s.withLargeRows().WithSnapshots().tolerating(check.Unwatched), *firstFlag, cmp.Or(*seedsFlag, 10), 10)
			for _, f := range failures {
				t.Errorf("seed %d: %v", f.seed, f.Violation)
			}
		})
	}
}
