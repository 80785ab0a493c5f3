package sim

import (
	"regexp"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sim/check"
)

// symptom is how a known bug shows. The promise alone would not do: a false LOST and a step backwards break the same one.
type symptom struct {
	promise check.Promise
	// detail is a regular expression.
	detail string
}

var (
	falseLoss  = symptom{check.ReadYourWrites, "was told that a write was lost, but none can have been"}
	silentLoss = symptom{check.ReadYourWrites, `though its session had v\d+ \([^)]*, lost\)$`}
)

func (s symptom) matches(v *check.Violation) bool {
	return v.Promise == s.promise && regexp.MustCompile(s.detail).MatchString(v.Detail)
}

// openSeed is one of a search's own seeds that is expected to fail, in one way.
type openSeed struct {
	id    knownbug.ID
	seed  uint64
	shows func(*check.Violation) bool
}

func (f failure) is(open openSeed) bool { return f.seed == open.seed && open.shows(f.Violation) }

// expectBroken ends a test of a known bug.
func expectBroken(t *testing.T, id knownbug.ID, s Scenario, symptoms ...symptom) {
	t.Helper()
	// Some histories show their bug in a tenth of their seeds, so ten that keep the promises do not show it fixed.
	var broken error
	for first := uint64(1); first <= 100 && broken == nil; first += 10 {
		broken = brokenFrom(t, first, s, symptoms...)
	}
	knownbug.Expect(t, id, broken)
}

// brokenBy returns a violation in a scenario, which may show only the given symptoms.
func brokenBy(t *testing.T, s Scenario, symptoms ...symptom) error {
	t.Helper()
	return brokenFrom(t, 1, s, symptoms...)
}

// brokenFrom is brokenBy for the ten seeds that begin with first.
func brokenFrom(t *testing.T, first uint64, s Scenario, symptoms ...symptom) (broken error) {
	t.Helper()
	failures, _ := sweep(s, first, 10, 10)
	for _, f := range failures {
		broken = f.Violation
		if !slices.ContainsFunc(symptoms, func(s symptom) bool { return s.matches(f.Violation) }) {
			t.Fatalf("seed %d: %v", f.seed, broken)
		}
	}
	return broken
}

// rarity is how many of some seeds may show a known bug that has no directed history.
type rarity struct {
	first, seeds uint64
	limit        int
}

// check fails if more seeds than the limit show the symptom, or any shows another.
func (r rarity) check(t *testing.T, id knownbug.ID, s Scenario, shows symptom) {
	t.Helper()
	if testing.Short() || raceDetector {
		r.seeds = max(1, r.seeds/20)
	}
	failures, _ := sweep(s, r.first, r.seeds, int(r.seeds))
	var shown []error
	for _, f := range failures {
		if !shows.matches(f.Violation) {
			t.Fatalf("seed %d: %v", f.seed, f.Violation)
		}
		shown = append(shown, f.Violation)
	}
	knownbug.Rare(t, id, shown, int(r.seeds), r.limit)
}
