package edge

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/clock"
)

var overLimit = cache.Answer{Status: cache.Refused, Reason: "over the limit"}

func TestOnlyARepeatOnTheSameConnectionWaitsBriefly(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dial()
		c.send("GET miss:1")
		first := receive(t, h.awaited)
		time.Sleep(first.wait * 2 / 3)
		first.Answer(overLimit)
		c.expect("-TRYAGAIN over the limit")
		for _, step := range []struct {
			from    *client
			command string
			wait    time.Duration
		}{
			{c, "GET miss:1", briefWait}, {c, "GET miss:2", redisWait}, {c, "FCALL_RO get 1 miss:1 t", redisWait}, {h.dial(), "GET miss:1", redisWait},
		} {
			step.from.send(step.command)
			if read := receive(t, h.awaited); read.wait != step.wait {
				t.Errorf("%s may wait %v, and not %v", step.command, read.wait, step.wait)
			}
		}
	})
}

func TestSixteenRepeatsCostAFewBriefTries(t *testing.T) {
	for _, pause := range []time.Duration{0, 50 * time.Millisecond, 100 * time.Millisecond} {
		var refused refusedReads
		var waited time.Duration
		now, tries := clock.Instant(1), 0
		for range 1 + 16 {
			a := attempt{1, now}
			wait, answer := refused.limit(a)
			if answer == nil {
				now, waited, tries, answer = now.Add(wait), waited+wait, tries+1, &overLimit
			}
			if answer.Reason != overLimit.Reason {
				t.Fatalf("a repeat was refused with %q", answer.Reason)
			}
			refused.note(now, a, answer)
			now = now.Add(pause)
		}
		if tries < 2 || tries > 9 || waited > redisWait*3/2 {
			t.Errorf("%v apart, %d tries waited for %v", pause, tries, waited)
		}
		if wait, _ := refused.limit(attempt{1, now.Add(repeatsLast)}); wait != redisWait {
			t.Errorf("much later the read may wait only %v", wait)
		}
		refused.note(now, attempt{1, now}, &cache.Answer{Status: cache.Found})
		if wait, _ := refused.limit(attempt{1, now}); wait != redisWait {
			t.Errorf("after an answer the read may wait only %v", wait)
		}
	}
}
