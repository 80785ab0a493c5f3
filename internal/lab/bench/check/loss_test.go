package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// failOver reports a promotion of the last 100 ms, which kept one rev of the row.
func (s *story) failOver(kept trips.Rev) {
	newest, _ := s.Newest(s.key)
	s.FailedOver(Failover{After: s.now - 100*ms, Before: s.wait(ms)}, []Loss{{s.key, s.versions[kept], newest.Rev}})
}

func (s *story) tell(by Session) {
	s.ToldLost(Read{Key: s.key, Session: by, Start: s.wait(ms), End: s.wait(ms)})
}

func TestOnlyWhatTheStoreLostIsExcused(t *testing.T) {
	stale := []Promise{BoundedStaleness}
	// In each, Alice wrote revs 2 and 3, and Bob read rev 3, three seconds ago.
	for name, c := range map[string]struct {
		then func(*story)
		want []Promise
	}{
		"the survivor":                      {func(s *story) { s.failOver(2); s.read(NoSession, 2) }, nil},
		"the survivor, before the survey":   {func(s *story) { s.read(NoSession, 2); s.Sweep(s.now); s.failOver(2) }, nil},
		"the survivor, much later":          {func(s *story) { s.failOver(2); s.Sweep(s.wait(time.Minute)); s.read(NoSession, 2) }, nil},
		"the survivor, before the loss":     {func(s *story) { s.read(NoSession, 2); s.wait(time.Second); s.failOver(2) }, stale},
		"the survivor, after a new write":   {func(s *story) { s.failOver(2); s.write(alice); s.wait(Bound); s.read(NoSession, 2) }, stale},
		"an old row, with no failover":      {func(s *story) { s.read(NoSession, 2) }, stale},
		"an old row, with nothing lost":     {func(s *story) { s.FailedOver(Failover{Before: s.now}, nil); s.read(NoSession, 2) }, stale},
		"older than the survivor":           {func(s *story) { s.failOver(2); s.read(NoSession, 1) }, stale},
		"older, much later":                 {func(s *story) { s.failOver(2); s.Sweep(s.wait(time.Minute)); s.read(NoSession, 1) }, stale},
		"the lost row, within the bound":    {func(s *story) { s.failOver(2); s.read(NoSession, 3) }, nil},
		"the lost row, past the bound":      {func(s *story) { s.failOver(2); s.wait(Bound); s.read(NoSession, 3) }, stale},
		"a writer who was told":             {func(s *story) { s.failOver(2); s.tell(alice); s.read(alice, 2) }, nil},
		"a writer who was told too late":    {func(s *story) { s.failOver(2); s.read(alice, 2); s.tell(alice) }, []Promise{ReadYourWrites}},
		"a reader who was not told":         {func(s *story) { s.failOver(2); s.tell(alice); s.read(bob, 2) }, []Promise{MonotonicReads}},
		"LOST, long before the failover":    {func(s *story) { s.tell(alice); s.wait(time.Second); s.failOver(2) }, []Promise{FalseLoss}},
		"LOST, after another shard's":       {func(s *story) { s.FailedOver(Failover{Shard: 1, Before: s.now}, nil); s.tell(alice) }, []Promise{FalseLoss}},
		"a loss where none may be (quorum)": {func(s *story) { s.Lossy = false; s.failOver(2); s.read(NoSession, 2) }, stale},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			s.Lossy = true
			s.write(alice)
			s.write(alice)
			s.read(bob, 3)
			s.wait(3 * time.Second)
			c.then(s)
			for _, when := range []string{"at once", "once settled"} {
				found := s.Findings()
				if got := slices.Sorted(maps.Keys(found.Counts)); !slices.Equal(got, c.want) {
					t.Errorf("%s the checker found %v, want %v", when, found.Examples, c.want)
				}
				s.Sweep(s.wait(2 * surveyPatience))
			}
		})
	}
}
