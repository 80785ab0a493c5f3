package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// sleeper is a task on the test's virtual clock.
type sleeper chan struct{}

func (s sleeper) Wait(timeout time.Duration) {
	select {
	case <-s:
	case <-time.After(timeout):
	}
}

func (s sleeper) Wake() { s <- struct{}{} }

func (sleeper) Leave() {}

func TestRestLastsThePauseUnlessAReadBeginsToWait(t *testing.T) {
	const pause = 4 * time.Millisecond
	for name, c := range map[string]struct {
		// The keeper asks for these pauses before the rest, and a millisecond into it.
		before, during []time.Duration
		want           time.Duration
	}{
		"nobody waits":           {before: []time.Duration{pause}, want: pause},
		"a read waits already":   {before: []time.Duration{pause, 0}},
		"a read begins to wait":  {before: []time.Duration{pause}, during: []time.Duration{0}, want: time.Millisecond},
		"a read waited, earlier": {before: []time.Duration{pause, 0, pause}, want: pause},
	} {
		synctest.Test(t, func(t *testing.T) {
			sink := &streamSink{task: make(sleeper, 1), now: func() clock.Instant { return clock.Instant(time.Now().UnixNano()) }}
			set := func(pauses []time.Duration) {
				for _, pause := range pauses {
					sink.setPause(pause)
				}
			}
			set(c.before)
			defer time.AfterFunc(time.Millisecond, func() { set(c.during) }).Stop()
			start := time.Now()
			if sink.Rest(); time.Since(start) != c.want {
				t.Errorf("%s: rested %v, want %v", name, time.Since(start), c.want)
			}
		})
	}
}

func TestAChokedStreamWaitsForRoomButNotForEver(t *testing.T) {
	for roomAfter, want := range map[time.Duration]time.Duration{0: 0, 10 * roomCheck: 10 * roomCheck, time.Hour: roomPatience} {
		synctest.Test(t, func(t *testing.T) {
			sink := &streamSink{task: make(sleeper, 1), now: func() clock.Instant { return clock.Instant(time.Now().UnixNano()) }}
			start := time.Now()
			sink.awaitRoom(func() bool { return time.Since(start) < roomAfter })
			if time.Since(start) != want {
				t.Errorf("with room after %v it waited %v, want %v", roomAfter, time.Since(start), want)
			}
		})
	}
}
