package dispatch

import (
	"slices"
	"testing"
	"time"
)

const (
	testLimit     = 500 * time.Microsecond
	testRoundTrip = 100 * time.Microsecond
)

// settle runs a pacer for many turns, each taking the calls that arrive in it, oldest first.
func settle(start time.Duration, arrivals func(length time.Duration) []time.Duration) time.Duration {
	p := pacer{limit: testLimit, interval: start}
	for range 200 {
		began, length := p.lastTurn, max(p.interval, testRoundTrip)
		var taken []read
		for _, offset := range arrivals(length) {
			taken = append(taken, read{submitted: began + offset, blocks: true})
		}
		p.observe(began+length, [][]read{taken})
	}
	return p.interval
}

func TestASteadyLoadLingersUpToTheLimit(t *testing.T) {
	if got := settle(0, func(length time.Duration) (offsets []time.Duration) {
		for offset := time.Duration(0); offset < length; offset += 8 * time.Microsecond {
			offsets = append(offsets, offset)
		}
		return offsets
	}); got != testLimit {
		t.Errorf("the interval is %v", got)
	}
}

func TestOneCallerNeverLingersHoweverManyKeysItAsksFor(t *testing.T) {
	if got := settle(testLimit, func(length time.Duration) []time.Duration {
		return slices.Repeat([]time.Duration{length}, 16)
	}); got >= minLinger {
		t.Errorf("the interval is %v", got)
	}
}

func TestCallersThatWaitForAnswersLingerForAboutARoundTrip(t *testing.T) {
	if got := settle(testLimit, func(time.Duration) []time.Duration {
		return []time.Duration{testRoundTrip - 3, testRoundTrip - 2, testRoundTrip - 1, testRoundTrip}
	}); got > 2*testRoundTrip {
		t.Errorf("the interval is %v", got)
	}
}
