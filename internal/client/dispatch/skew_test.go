package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// A node proves its freshness every 100 ms of its own time, but not for a while after it wakes.
func TestNoAnswerIsTakenPastTheBoundHoweverTimeIsHidden(t *testing.T) {
	const step, served = 10 * time.Millisecond, 1900 * time.Millisecond
	for name, hide := range map[string]func(i int) time.Duration{
		"nothing":           func(int) time.Duration { return 0 },
		"drift":             func(int) time.Duration { return step / 200 },
		"one long pause":    func(i int) time.Duration { return time.Duration(max(1-i%1000, 0)) * time.Minute },
		"two short pauses":  func(i int) time.Duration { return time.Duration(max(2-i%1000, 0)) * 700 * time.Millisecond },
		"many small pauses": func(i int) time.Duration { return time.Duration(min(max(100-i%1000, 0), 1)) * 30 * time.Millisecond },
	} {
		var s skew
		var now, provedAt instant
		var own, proved clock.Instant
		random, doubted := rand.New(rand.NewPCG(1, 2)), 0
		for i := 500; i < 5000; i++ {
			now, own = now+step+hide(i), own.Add(step)
			if i%10 == 0 && i%1000 > 150 {
				provedAt, proved = now, own
			}
			sent, fresh := now-time.Duration(random.Int64N(int64(5*time.Millisecond))), proved.Add(served).Sub(own)
			s.sample(sent, own)
			switch {
			case s.doubts(own, fresh):
				if doubted++; i%1000 > 170 {
					t.Fatalf("%s: step %d is doubted long after a new proof", name, i)
				}
			case sent-provedAt > stalenessBound:
				t.Fatalf("%s: step %d is taken, with a proof %v old", name, i, sent-provedAt)
			}
		}
		if (doubted == 0) != (name == "nothing" || name == "drift") {
			t.Errorf("%s: %d answers were doubted", name, doubted)
		}
	}
}
