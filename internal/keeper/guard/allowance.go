package guard

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
)

const (
	// PermitLife is how long after its grant a fill may reach the member.
	PermitLife = 40 * time.Millisecond
	// For a member further away than nearRoundTrip it is longer, by up to longestStretch.
	nearRoundTrip  = 10 * time.Millisecond
	longestStretch = 150 * time.Millisecond
	// A read reaches the member at any time in its permit's life, so two that were granted this far apart can arrive together.
	bunching = PermitLife + 30*time.Millisecond
	// reportWait is how long a fill that has not reported a row is taken to be still running.
	// It is far longer than a permit, which a member's clock can stretch by going back.
	reportWait = 250 * time.Millisecond
	// window is how long a read counts against the limit: a second, and a margin for other people's clocks.
	window = 1015 * time.Millisecond
	// successorGap is the least time between one keeper's last permit and another's first.
	successorGap = Handover - LockTerm
	// largestWhole is the largest limit that is all in the first share. Under it, the rounding of
	// two shares could add up to a read too many.
	largestWhole = 16
)

// part is one share of the limit, in reads a second. slack is a fraction of a read that its token bucket
// may add. All shares' slack together is under one read, so it cannot take a second's count over the limit.
type part struct {
	limit int
	slack float64
}

// split divides a limit. Neither part shrinks as the limit grows, so keepers that disagree on
// the limit stay within the higher of the two.
func split(limit int) [origin.Shares]part {
	const slack = 0.9
	if limit <= largestWhole {
		return [...]part{{limit, slack}, {}}
	}
	second := min(limit/2, limit-largestWhole)
	return [...]part{{limit - second, slack / 2}, {second, slack / 2}}
}

// sharesOf is split, given the highest cost of a fill. The second share of a limit under 32 may be too small
// to pay that. It is then left unspent, so that nodes send no list to wait for it.
func sharesOf(limit, dearest int) [origin.Shares]part {
	parts := split(limit)
	if dearest > max(1, parts[1].limit/2) {
		parts[1] = part{}
	}
	return parts
}

// allowance gives out one share's permits. A permit needs both of these:
//
//  1. Fewer than limit reads count. A read counts from its grant until a second after it ended, so this
//     keeper's own reads stay within the limit in every second, however late they run.
//  2. A token bucket has a token. A keeper that takes the share over cannot know its predecessor's count, so it
//     starts with an empty bucket, and the bucket is slow enough for both keepers' reads to fit in one second.
//
// A list's permit has a cost: it counts as that many reads in both, and is paid before the query is sent.
type allowance struct {
	part
	// dearest is the highest cost of any table's fills.
	dearest int
	// The bucket of tokens holds enough for the dearest. Each fill also takes one from the bucket of queries, which has only the
	// usual burst. So rows come no more bunched for a long list, and stay within the limit even if the next keeper has not heard of it.
	tokens, queries float64
	refilledAt      clock.Instant
	// running is in order of grant, and may list permits that are over.
	running []*permit
	// counted is the number of reads that count, and freeAt when each that is over stops.
	counted int
	freeAt  []clock.Instant
}

// permit allows one fill.
type permit struct {
	of        *allowance
	cost      int
	grantedAt clock.Instant
	// freeAt is zero while the read may be running.
	freeAt clock.Instant
}

// pace sizes the bucket so that the limit holds in a second with a full burst, a change of
// keeper and every late permit in it.
func (a *allowance) pace() (perSecond, burst float64) {
	burst = max(a.usualBurst(), float64(a.charge(a.dearest)))
	return (float64(a.limit) + a.slack - burst) / (time.Second + bunching - successorGap).Seconds(), burst
}

func (a *allowance) usualBurst() float64 { return max(1, 0.03*float64(a.limit)) }

// charge is a fill's cost to this share. The configuration allows none of over half a share. But the
// catalog may still have such a list just after the limit was lowered, and that must not hold up all other fills.
func (a *allowance) charge(cost int) int { return max(1, min(cost, a.limit/2)) }

// refill lets time pass. The bucket fills only while the keeper may spend.
func (a *allowance) refill(now clock.Instant, spending bool) {
	if rate, burst := a.pace(); spending {
		earned := rate * now.Sub(a.refilledAt).Seconds()
		a.tokens, a.queries = min(burst, a.tokens+earned), min(a.usualBurst(), a.queries+earned)
	} else {
		a.tokens, a.queries = 0, 0
	}
	a.refilledAt = now
	for ; len(a.running) > 0; a.running = a.running[1:] {
		if p := a.running[0]; p.freeAt == 0 {
			if now.Sub(p.grantedAt) < reportWait {
				break
			}
			p.end(now)
		}
	}
	freed, _ := slices.BinarySearch(a.freeAt, now)
	a.freeAt, a.counted = a.freeAt[freed:], a.counted-freed
}

// wait is how long until a permit may be had, as far as is known now.
func (a *allowance) wait(now clock.Instant, cost int) time.Duration {
	return a.waitLeaving(now, cost, 0)
}

// waitLeaving is wait for a permit that must leave so many to others, or as many as a full bucket can.
func (a *allowance) waitLeaving(now clock.Instant, cost int, kept float64) (d time.Duration) {
	cost = a.charge(cost)
	rate, burst := a.pace()
	tokens, queries := max(float64(cost), min(float64(cost)+kept, burst)), min(1+kept, a.usualBurst())
	if lacking := max(tokens-a.tokens, queries-a.queries); lacking > 0 {
		d = 1 + time.Duration(lacking/rate*float64(time.Second))
	}
	excess := a.counted + cost + int(kept) - a.limit
	switch {
	case excess <= 0:
		return d
	case len(a.freeAt) < excess:
		return window
	}
	return max(d, 1+a.freeAt[excess-1].Sub(now))
}

// stretchFor is how much longer a permit must last for a distant member: half a round trip since its clock was
// read, half for the query to get there, and a whole one if the query queues behind another.
func stretchFor(roundTrip time.Duration) time.Duration {
	return min(2*max(0, roundTrip-nearRoundTrip), longestStretch)
}

// take issues a permit. A stretched one can bunch with more of the others, and costs as much more.
func (a *allowance) take(now clock.Instant, cost int, stretch time.Duration) *permit {
	p := &permit{of: a, cost: a.charge(cost), grantedAt: now}
	a.tokens = a.tokens - float64(p.cost) - float64(p.cost)*stretch.Seconds()
	a.queries = a.queries - 1 - stretch.Seconds()
	a.counted, a.running = a.counted+p.cost, append(a.running, p)
	return p
}

// end notes that the read has happened, or never will. If it had been given up on, its second
// starts again.
func (p *permit) end(now clock.Instant) {
	a := p.of
	if i, counts := slices.BinarySearch(a.freeAt, p.freeAt); counts {
		a.freeAt = slices.Delete(a.freeAt, i, i+p.cost)
	} else if p.freeAt != 0 {
		a.counted += p.cost
	}
	p.freeAt = now.Add(window)
	for range p.cost {
		a.freeAt = append(a.freeAt, p.freeAt)
	}
}
