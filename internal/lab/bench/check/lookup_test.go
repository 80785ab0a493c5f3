package check

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/stops"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/workload"
)

const listLimit = 4

// lookupStory is a story of one look-up of its trip.
type lookupStory struct {
	*story
	view trips.View
}

// newLookupStory begins with a full list of last stops, and more behind it.
func newLookupStory() *lookupStory {
	s := &lookupStory{newStory(), trips.LastStops}
	s.Stops = stops.NewScript(&workload.Workload{Lookups: &workload.Lookups{Limit: listLimit}, Data: workload.Data{Active: 2}}, 1)
	for len(s.Stops.All(0, s.versions[s.rev()])) < listLimit+2 {
		s.write(NoSession)
	}
	s.wait(Bound)
	return s
}

func (s *lookupStory) rev() trips.Rev {
	v, _ := s.Newest(s.key)
	return v.Rev
}

func (s *lookupStory) result(rev trips.Rev) []stops.Stop {
	return s.Stops.Result(nil, s.view, trips.ID(s.key), s.versions[rev])
}

// change has a session make the next write that changes the look-up in some way. All before it are long past.
func (s *lookupStory) change(by Session, wanted func(before, after []stops.Stop) bool) (before, after []stops.Stop) {
	for {
		before = s.result(s.rev())
		after = s.Stops.Result(nil, s.view, trips.ID(s.key), trips.Version{Rev: s.rev() + 1, Body: 1})
		if wanted(before, after) {
			s.wait(Bound)
			s.write(by)
			return before, after
		}
		s.write(NoSession)
	}
}

func anyhow(before, after []stops.Stop) bool  { return !slices.Equal(before, after) }
func fills(before, after []stops.Stop) bool   { return len(before) == 0 && len(after) > 0 }
func empties(before, after []stops.Stop) bool { return fills(after, before) }

// passesNextOn is a commit that changes the second and the third of the last stops.
func passesNextOn(before, after []stops.Stop) bool {
	return before[2].Status == stops.Next && after[1].Status == stops.Next && before[2].ID == after[2].ID
}

func (s *lookupStory) lookUpText(by Session, strict bool, text []byte) {
	s.Answered(Read{Key: s.key.With(s.view), Session: by, Strict: strict, Start: s.wait(ms), End: s.wait(ms)}, text)
}

func (s *lookupStory) lookUp(by Session, result []stops.Stop) {
	s.lookUpText(by, false, stops.AppendAnswer(nil, s.view, result))
}

func (s *lookupStory) lookUpStrictly(result []stops.Stop) {
	s.lookUpText(NoSession, true, stops.AppendAnswer(nil, s.view, result))
}

func TestAListThatWasNeverTrueIsFound(t *testing.T) {
	type list = []stops.Stop
	for name, plant := range map[string]func(before, after, all list) list{
		"a missing row, made up for": func(_, after, all list) list { return slices.Concat(after[:1], after[2:], all[listLimit:][:1]) },
		"an extra row":               func(_, _, all list) list { return all[:listLimit+1] },
		"a row twice":                func(_, after, _ list) list { return slices.Concat(after[:2], after[1:3]) },
		"a short list":               func(_, after, _ list) list { return after[:listLimit-1] },
		"half of a commit":           func(before, after, _ list) list { return slices.Concat(before[:2], after[2:]) },
		"its other half":             func(before, after, _ list) list { return slices.Concat(after[:2], before[2:]) },
		"the wrong order":            func(_, after, _ list) list { return list{after[0], after[1], after[3], after[2]} },
		"a wrong byte":               func(_, after, _ list) list { after[3].Place += "x"; return after },
		"another trip's row":         func(_, after, _ list) list { after[3].Trip++; return after },
	} {
		for _, ofAnotherGenerator := range []bool{false, true} {
			s := newLookupStory()
			before, after := s.change(alice, passesNextOn)
			all := s.Stops.All(0, s.versions[s.rev()])
			slices.Reverse(all)
			if ofAnotherGenerator {
				s.disown()
			}
			s.lookUp(NoSession, before)
			s.lookUp(NoSession, after)
			if got := s.broken(); got != nil {
				t.Fatalf("true lists break %v", got)
			}
			s.lookUp(NoSession, plant(before, after, all))
			if got := s.broken(); !slices.Equal(got, []Promise{NeverWritten}) {
				t.Errorf("%s (of another generator: %v): found %v", name, ofAnotherGenerator, s.Findings().Examples)
			}
		}
	}
}

// disown goes on with the checker of a generator that knows nothing of the trip's writes.
func (s *lookupStory) disown() {
	s.Share.Generator, s.Share.Generators = 1, 2
	s.Checker, s.key = New(s.Options), trips.Foreign(0)
}

func TestALookupThatIsTooOldIsFoundAndNothingElse(t *testing.T) {
	type list = []stops.Stop
	// In each, Alice has just changed the result from old to fresh.
	cases := map[string]struct {
		then func(s *lookupStory, old, fresh list)
		want []Promise
	}{
		"the writer misses it":      {func(s *lookupStory, old, _ list) { s.lookUp(alice, old) }, []Promise{ReadYourWrites}},
		"the writer sees it":        {func(s *lookupStory, _, fresh list) { s.lookUp(alice, fresh); s.lookUpStrictly(fresh) }, nil},
		"others may miss it":        {func(s *lookupStory, old, fresh list) { s.lookUp(NoSession, fresh); s.lookUp(bob, old) }, nil},
		"not after the trip's row":  {func(s *lookupStory, old, _ list) { s.read(bob, s.rev()); s.lookUp(bob, old) }, []Promise{MonotonicReads}},
		"the row after it is older": {func(s *lookupStory, _, fresh list) { s.lookUp(bob, fresh); s.read(bob, s.rev()-1) }, []Promise{MonotonicReads}},
		"a session goes backwards":  {func(s *lookupStory, old, fresh list) { s.lookUp(bob, fresh); s.lookUp(bob, old) }, []Promise{MonotonicReads}},
		"past the bound":            {func(s *lookupStory, old, _ list) { s.wait(Bound); s.lookUp(NoSession, old) }, []Promise{BoundedStaleness}},
		"long past the bound":       {func(s *lookupStory, old, _ list) { s.Sweep(s.wait(time.Minute)); s.lookUp(bob, old) }, []Promise{BoundedStaleness}},
		"a strict read misses it":   {func(s *lookupStory, old, _ list) { s.lookUpStrictly(old) }, []Promise{StrictRead}},
		"a failover has lost it": {func(s *lookupStory, old, _ list) {
			s.Lossy = true
			s.failOver(s.rev() - 1)
			s.wait(Bound)
			s.lookUp(bob, old)
		}, nil},
		"it outlives its loss": {func(s *lookupStory, _, fresh list) {
			s.Lossy = true
			s.failOver(s.rev() - 1)
			s.wait(Bound)
			s.lookUp(bob, fresh)
		}, []Promise{BoundedStaleness}},
	}
	for _, change := range []struct {
		view trips.View
		how  func(before, after list) bool
	}{
		{trips.LastStops, anyhow}, {trips.NextStop, anyhow}, {trips.NextStop, fills}, {trips.NextStop, empties},
		{trips.FirstRidersStops, anyhow}, {trips.FirstRidersStops, fills}, {trips.SecondRidersStops, empties},
	} {
		for name, c := range cases {
			s := newLookupStory()
			s.view = change.view
			old, fresh := s.change(alice, change.how)
			c.then(s, old, fresh)
			if got := s.broken(); !slices.Equal(got, c.want) {
				t.Errorf("%s, from %d rows to %d: %s: found %v, want %v", s.view.CacheKey(0), len(old), len(fresh), name, s.Findings().Examples, c.want)
			}
		}
	}
}

func TestOtherWrongListsAreFound(t *testing.T) {
	widen := func(list []stops.Stop, rows int) []byte {
		return bytes.Replace(stops.AppendList(nil, list), []byte("}"), []byte(`,"note":null}`), rows)
	}
	for name, c := range map[string]struct {
		tell func(s *lookupStory, now []stops.Stop)
		want Promise
	}{
		"nil for a list":         {func(s *lookupStory, _ []stops.Stop) { s.lookUpText(bob, false, nil) }, NeverWritten},
		"an empty list":          {func(s *lookupStory, _ []stops.Stop) { s.key = 1; s.lookUp(bob, nil) }, NeverWritten},
		"a deleted trip's stops": {func(s *lookupStory, now []stops.Stop) { s.remove(alice); s.lookUp(alice, now) }, ReadYourWrites},
		"a write that was not sent": {func(s *lookupStory, _ []stops.Stop) {
			s.lookUp(bob, s.Stops.Result(nil, s.view, 0, trips.Version{Rev: s.rev() + 1, Body: 1}))
		}, NeverWritten},
		"a strict read goes back from a doubtful write": {func(s *lookupStory, now []stops.Stop) {
			s.send(true)
			s.lookUpStrictly(s.result(s.rev()))
			s.lookUpStrictly(now)
		}, StrictRead},
		"a column too soon":     {func(s *lookupStory, now []stops.Stop) { s.lookUpText(bob, false, widen(now, listLimit)) }, NeverWritten},
		"a column in some rows": {func(s *lookupStory, now []stops.Stop) { s.Widening(0, 0); s.lookUpText(bob, false, widen(now, 1)) }, NeverWritten},
		"a column too late":     {func(s *lookupStory, now []stops.Stop) { s.Widened(0, 0); s.lookUp(bob, now) }, BoundedStaleness},
		"another generator's list goes backwards": {func(s *lookupStory, _ []stops.Stop) {
			old, fresh := s.change(alice, anyhow)
			s.disown()
			s.lookUp(bob, fresh)
			s.lookUp(bob, old)
		}, MonotonicReads},
		"another generator's list lags its trip": {func(s *lookupStory, _ []stops.Stop) {
			old, _ := s.change(alice, anyhow)
			row := s.row(s.rev())
			s.disown()
			s.answer(NoSession, row)
			s.wait(Bound)
			s.lookUp(NoSession, old)
		}, BoundedStaleness},
		"another generator's session misses its write": {func(s *lookupStory, _ []stops.Stop) {
			old, _ := s.change(alice, anyhow)
			wrote := s.rev()
			s.disown()
			s.HandedOver(Read{Key: s.key.With(s.view), Session: NoSession}, wrote, stops.AppendList(nil, old))
		}, ReadYourWrites},
	} {
		s := newLookupStory()
		c.tell(s, s.result(s.rev()))
		if got := s.broken(); !slices.Equal(got, []Promise{c.want}) {
			t.Errorf("%s: found %v, want %s", name, s.Findings().Examples, c.want)
		}
	}
}

// Each reader's node lags by less than the bound, and some writes of unknown outcome never happen.
func TestLookupsFromALaggingCacheBreakNoPromise(t *testing.T) {
	s, rng := newLookupStory(), rand.New(rand.NewPCG(1, 2))
	committed := []trips.Rev{s.rev()}
	var position [2]int
	for range 3000 {
		switch rng.IntN(10) {
		case 0:
			s.send(rng.IntN(2) == 0)
			continue
		case 1:
			s.remove(NoSession)
		default:
			s.write(NoSession)
		}
		committed = append(committed, s.rev())
		for range 4 {
			by := Session(rng.IntN(2))
			s.view = trips.NextStop + trips.View(rng.IntN(int(trips.Views-trips.NextStop)))
			at := &position[by]
			*at = max(*at, len(committed)-1-rng.IntN(30))
			s.lookUp(by, s.result(committed[*at]))
		}
		s.Sweep(s.wait(40 * ms))
	}
	if s.broken() != nil {
		t.Errorf("found %v", s.Findings().Examples)
	}
}
