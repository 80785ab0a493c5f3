package guard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// spender asks for permits for a while, and returns when it was granted them.
type spender func(limit int, from, to clock.Instant, busyFrom clock.Instant) []clock.Instant

const step = 200 * time.Microsecond

// thisRelease has both shares. Its fills are over at once, which frees its permits soonest.
func thisRelease(limit int, from, to, busyFrom clock.Instant) (grants []clock.Instant) {
	for _, part := range split(limit) {
		a := allowance{part: part, refilledAt: from}
		for now := from; now < to && part.limit > 0; now = now.Add(step) {
			for a.refill(now, true); now >= busyFrom && a.wait(now, 1) == 0; grants = append(grants, now) {
				a.take(now, 1, 0).end(now)
			}
		}
	}
	return grants
}

// withLists fills rows and lists of up to the highest cost that may be declared, and returns a grant for each read that they count as.
func withLists(limit int, from, to, busyFrom clock.Instant) (grants []clock.Instant) {
	random := rand.New(rand.NewPCG(uint64(from), uint64(to)))
	dearest := max(1, limit/4)
	for _, part := range sharesOf(limit, dearest) {
		a := allowance{part: part, dearest: dearest, refilledAt: from}
		for now, cost := from, a.dearest; now < to && part.limit > 0; now = now.Add(step) {
			for a.refill(now, true); now >= busyFrom && a.wait(now, cost) == 0; cost = 1 + random.IntN(2)*random.IntN(a.dearest) {
				a.take(now, cost, 0).end(now)
				grants = append(grants, slices.Repeat([]clock.Instant{now}, cost)...)
			}
		}
	}
	return grants
}

// firstRelease has one token bucket for the whole limit.
func firstRelease(limit int, from, to, busyFrom clock.Instant) (grants []clock.Instant) {
	burst := max(1, float64(limit)/50)
	tokens, rate := 0.0, (float64(limit)+0.9-burst)/1.07
	for now := from.Add(step); now < to; now = now.Add(step) {
		for tokens = min(burst, tokens+rate*step.Seconds()); now >= busyFrom && tokens >= 1; tokens-- {
			grants = append(grants, now)
		}
	}
	return grants
}

// The worst second begins with a burst whose fills all run as late as they can, and goes on
// under a successor that starts as soon as it may.
func TestNoSecondWithAChangeOfKeeperHoldsMoreThanTheLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, pair := range [][2]spender{{thisRelease, thisRelease}, {thisRelease, firstRelease}, {firstRelease, thisRelease}, {withLists, withLists}} {
		for _, limit := range []int{1, 2, 3, 7, 16, 17, 18, 20, 31, 33, 67, 100, 4000} {
			for range 20 {
				burstAt := clock.Instant(4 * time.Second)
				lostAt := burstAt.Add(time.Duration(random.Int64N(int64(990 * time.Millisecond))))
				reads := len(pair[0](limit, 0, lostAt, burstAt)) +
					len(pair[1](limit, lostAt.Add(successorGap), burstAt.Add(time.Second+bunching), 0))
				if reads > limit {
					t.Fatalf("%d reads under a limit of %d, with the change after %v", reads, limit, lostAt.Sub(burstAt))
				}
			}
		}
	}
}

// A member whose clock went back honours a permit for longer than it was meant to last.
func TestNoSecondHoldsMoreThanTheLimitHoweverLateFillsRun(t *testing.T) {
	for name, dearest := range map[string]int{"rows": 1, "lists within the usual burst": 5, "longer lists": 20} {
		t.Run(name, func(t *testing.T) { fillLate(t, dearest) })
	}
}

func fillLate(t *testing.T, dearest int) {
	const limit = 200
	random := rand.New(rand.NewPCG(2, 2))
	a := allowance{part: part{limit: limit}, dearest: dearest}
	cost := dearest
	var reads []clock.Instant
	ends := map[clock.Instant][]*permit{}
	for now := clock.Instant(0); now < clock.Instant(time.Minute); now = now.Add(time.Millisecond) {
		for a.refill(now, true); a.wait(now, cost) == 0; cost = 1 + len(reads)%dearest {
			// Fills are held up, and then all run together.
			at := now.Next([]time.Duration{time.Millisecond, 7 * time.Millisecond, 240 * time.Millisecond, 900 * time.Millisecond}[random.IntN(4)])
			reads, ends[at] = append(reads, slices.Repeat([]clock.Instant{at}, cost)...), append(ends[at], a.take(now, cost, 0))
		}
		for _, p := range ends[now] {
			p.end(now)
		}
	}
	slices.Sort(reads)
	for i := limit; i < len(reads); i++ {
		if apart := reads[i].Sub(reads[i-limit]); apart < time.Second {
			t.Fatalf("%d reads within %v", limit+1, apart)
		}
	}
	if len(reads) < 45*limit {
		t.Errorf("only %d reads in a minute", len(reads))
	}
}
