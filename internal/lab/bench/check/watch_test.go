package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/stall"
	"github.com/freshet/freshet/internal/lab/bench/trips"
)

func TestWatchesAreJudgedByWhatTheyBelieveAndForHowLong(t *testing.T) {
	type watcher struct {
		sees   func(trips.Rev)
		doubts func()
		// stalls has the process held up, and use so much processor time meanwhile.
		stalls func(took, cpu time.Duration)
	}
	for name, c := range map[string]struct {
		play func(*story, watcher)
		want Promise
	}{
		"it has the write in time": {func(s *story, w watcher) { s.write(alice); s.wait(1990 * ms); w.sees(2) }, ""},
		"it skips a write":         {func(s *story, w watcher) { s.write(alice); s.write(alice); w.sees(3) }, ""},
		"it is told in time":       {func(s *story, w watcher) { s.write(alice); w.doubts(); s.wait(time.Hour); w.sees(2) }, ""},
		"nothing changes":          {func(s *story, _ watcher) { s.wait(time.Hour) }, ""},
		"a row comes and goes unseen": {func(s *story, w watcher) {
			s.remove(alice)
			w.sees(2)
			s.write(alice)
			s.remove(alice)
			s.wait(time.Hour)
		}, ""},

		"it has the write late":       {func(s *story, w watcher) { s.write(alice); s.wait(2010 * ms); w.sees(2) }, SilentWatch},
		"it is told late":             {func(s *story, w watcher) { s.write(alice); s.wait(2010 * ms); w.doubts() }, SilentWatch},
		"it never hears":              {func(s *story, _ watcher) { s.write(alice); s.Sweep(s.wait(time.Hour)) }, SilentWatch},
		"it never hears of an insert": {func(s *story, w watcher) { s.remove(alice); w.sees(2); s.write(alice); s.Sweep(s.wait(time.Hour)) }, SilentWatch},
		"it resumes with an old row":  {func(s *story, w watcher) { s.write(alice); w.doubts(); s.wait(time.Hour); w.sees(1); w.doubts() }, BoundedStaleness},
		"it goes back":                {func(s *story, w watcher) { s.write(alice); w.sees(2); w.sees(1) }, WatchWentBack},
		"it goes back to an absence":  {func(s *story, w watcher) { s.remove(alice); s.write(alice); w.sees(3); w.sees(2) }, WatchWentBack},

		"its process is paused": {func(s *story, w watcher) { s.write(alice); w.stalls(5000*ms, 0); w.doubts() }, ""},
		"its process is paused twice": {func(s *story, w watcher) {
			s.write(alice)
			w.stalls(3000*ms, 0)
			s.wait(1900 * ms)
			w.stalls(3000*ms, 0)
		}, ""},
		"its process is busy":              {func(s *story, w watcher) { s.write(alice); w.stalls(5000*ms, 2010*ms) }, SilentWatch},
		"it is silent after a pause":       {func(s *story, w watcher) { s.write(alice); w.stalls(5000*ms, 0); s.wait(2010 * ms) }, SilentWatch},
		"it was silent before a pause":     {func(s *story, w watcher) { s.write(alice); s.wait(2010 * ms); w.stalls(5000*ms, 0) }, SilentWatch},
		"the pause was before the write":   {func(s *story, w watcher) { w.stalls(5000*ms, 0); s.write(alice); s.wait(2010 * ms) }, SilentWatch},
		"it gets an old row after a pause": {func(s *story, w watcher) { s.write(alice); w.stalls(5000*ms, 0); w.sees(1) }, BoundedStaleness},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			var stalls []stall.Stall
			state := &Watch{Key: s.key, Stalls: func() []stall.Stall { return stalls }}
			w := watcher{
				sees:   func(rev trips.Rev) { s.Told(state, s.wait(ms), s.row(rev), func(Time, time.Duration) {}) },
				doubts: func() { s.Doubts(state, s.wait(ms)) },
				stalls: func(took, cpu time.Duration) {
					from := s.now
					stalls = append(stalls, stall.Stall{From: from, To: s.wait(took), CPU: cpu})
				},
			}
			w.sees(1)
			c.play(s, w)
			w.doubts()
			found := slices.Collect(maps.Keys(s.Findings().Counts))
			if (c.want == "" && len(found) > 0) || (c.want != "" && !slices.Contains(found, c.want)) {
				t.Errorf("found %v, want %q", s.Findings().Examples, c.want)
			}
		})
	}
}
