package check

import (
	"maps"
	"testing"

	"github.com/freshet/freshet/internal/lab/bench/trips"
)

func TestAnotherGeneratorsRowIsJudgedByWhatReadsHaveShown(t *testing.T) {
	const id trips.ID = 1
	older, newer := trips.Version{Rev: 4, Body: 2}, trips.Version{Rev: 5, Body: 2}
	for name, c := range map[string]struct {
		session Session
		after   Time
		then    trips.Version
		want    map[Promise]int
	}{
		"an older row for another session": {bob, ms, older, nil},
		"an older row for the same":        {alice, ms, older, map[Promise]int{MonotonicReads: 1}},
		"an older row after the bound":     {bob, Bound, older, map[Promise]int{BoundedStaleness: 1}},
		"the same row after the bound":     {alice, Bound, newer, nil},
		"the body of a later write":        {bob, ms, trips.Version{Rev: 5, Body: 6}, map[Promise]int{NeverWritten: 1}},
	} {
		s := newStory()
		s.Share.Generators = 2
		s.Checker, s.key = New(s.Options), trips.Foreign(id)
		s.answer(alice, s.Content.AppendJSON(nil, id, newer))
		s.wait(c.after)
		s.answer(c.session, s.Content.AppendJSON(nil, id, c.then))
		if got := s.Findings(); !maps.Equal(got.Counts, c.want) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestASessionFromAnotherGeneratorMustReadItsWrite(t *testing.T) {
	for wrote, violations := range map[trips.Rev]int{4: 0, 5: 1} {
		s := newStory()
		s.Share.Generators = 2
		s.Checker = New(s.Options)
		s.HandedOver(Read{Key: trips.Foreign(1), Session: NoSession}, wrote, s.Content.AppendJSON(nil, 1, trips.Version{Rev: 4, Body: 2}))
		if got := s.Findings(); got.Counts[ReadYourWrites] != violations || got.Total() != violations {
			t.Errorf("after rev %d: %+v", wrote, got)
		}
	}
}
