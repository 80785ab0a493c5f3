// Package room judges how many copies of the rows a node has room for. Under `copies: auto` the cluster follows it.
//
// One node's word lowers the copies, within seconds. It takes the word of all to raise them, after minutes of calm, and each rise
// that has to be undone makes the next wait four times as long. So the number does not flap. A mistake costs time and memory, never a right answer.
package room

import (
	"math/bits"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

const (
	// A verdict covers at least shortestLook, and waits for leastSample returns for up to longestLook.
	shortestLook, longestLook = 900 * time.Millisecond, time.Minute
	leastSample               = 32
	// Memory is short if one read in shortAt is a return, and calm while under one in calmAt is: see memory.Returns.
	shortAt, calmAt = 200, 800
	// The second copy is given up only if one read in desperateAt is a return that no other node can answer.
	desperateAt = 50
	// If memory is short again within stillGrowing of a fall, the cache is warming up, and will need more than it does now.
	// Each further fall would cost evicted rows, so the next allows for twice the need.
	stillGrowing = 2 * time.Minute
	// Copies rise after firstPatience of calm, if all rows that were reread within riseWindow would then fill at most riseTo of the memory.
	// With a shorter window, a quiet night or an outage of the application would raise them, and the rows would be gone when it ended.
	firstPatience, mostPatience = 5 * time.Minute, 48 * time.Hour
	riseWindow, riseTo          = 25 * time.Hour, 0.7
	// A cache is still warming up, which is no calm, while one read in warmingAt takes a fill or is refused.
	warmingAt = 50
)

// Counts are a node's totals so far.
type Counts struct {
	// Copied counts those of the Reads whose row another node supplied, and Unserved those that took a fill or were refused.
	Reads, Copied, Unserved uint64
}

// Gauge watches one node's memory.
type Gauge struct {
	Self   placement.NodeID
	Memory *memory.Memory

	// The advice is about the map of this version, which has these copies in force.
	advice  placement.Advice
	version uint64
	copies  placement.Copies
	// The present look began at lookedAt, with these counts.
	lookedAt, calmSince clock.Instant
	counts              Counts
	// fellAt is when fewer copies last came into force.
	fellAt clock.Instant
	// rose says that the last change of the copies was a rise, and undone counts the rises that this node has had no room for.
	rose   bool
	undone int
}

// Review should be called about once a second. Calls must not overlap.
func (g *Gauge) Review(now clock.Instant, m *placement.Map, counts Counts) placement.Advice {
	looked := now.Sub(g.lookedAt)
	switch {
	case m.Version != g.version || m.Plan.Now != m.Plan.Target:
		// What was seen under another placement says little of this one. A fall that comes too early only shortens
		// a cold start, unless it takes the second copy. So that needs rows which were evicted under two.
		if m.Copies() > int(placement.Pair) {
			g.Memory.TakeReturns()
		} else {
			g.Memory.ForgetReturns()
		}
		if g.copies != 0 && m.Plan.Now != g.copies {
			g.rose = m.Plan.Now > g.copies
			if !g.rose {
				g.fellAt = now
			}
		}
		g.advice, g.version, g.copies, g.calmSince = placement.Advice{}, m.Version, m.Plan.Now, now
	case looked >= longestLook, looked >= shortestLook && g.Memory.SampledReturns() >= leastSample:
		g.advice = g.judge(now, m, Counts{counts.Reads - g.counts.Reads, counts.Copied - g.counts.Copied, counts.Unserved - g.counts.Unserved})
	default:
		return g.advice
	}
	g.lookedAt, g.counts = now, counts
	return g.advice
}

func (g *Gauge) judge(now clock.Instant, m *placement.Map, counts Counts) placement.Advice {
	returns, held := g.Memory.TakeReturns(), m.Held(g.Self)
	oneIn := func(reads uint64) bool {
		return returns.Sampled >= leastSample && uint64(returns.Reads)*reads >= counts.Reads
	}
	if oneIn(calmAt) || counts.Unserved*warmingAt > counts.Reads {
		g.calmSince = now
	}
	if oneIn(shortAt) {
		// New rows also leave early from a memory that is full of idle ones. There the rows that are being read do fit.
		if need := g.Memory.Need(&held, returns.Within).Read; need > 1 {
			// The returns are an estimate, whose error alone can exceed one read in desperateAt. The other counts are exact.
			atOrigin := min(max(uint64(returns.Reads), counts.Copied)-counts.Copied, counts.Unserved)
			return g.fall(now, m, shareOf(&held)/need, atOrigin*desperateAt >= counts.Reads)
		}
	}
	patience := min(firstPatience<<(2*min(g.undone, 8)), mostPatience)
	if now.Sub(g.calmSince) < patience || m.Full() {
		return placement.Advice{}
	}
	share := riseTo * shareOf(&held) / max(g.Memory.Need(&held, riseWindow).Reread, 1.0/keyspace.Slots)
	if more := m.MostCopies(share, placement.One); more.Count(len(m.Nodes)) > m.Copies() {
		return placement.Advice{More: more}
	}
	return placement.Advice{}
}

// fall is the advice of a node that has room for a smaller share of the slots than it holds.
//
// The copies always stop at two on their way down. Two that do not fit may still do, since each holder gives the other what it has evicted.
func (g *Gauge) fall(now clock.Instant, m *placement.Map, share float64, desperate bool) placement.Advice {
	if g.rose {
		g.rose = false
		g.undone++
	}
	if g.fellAt != 0 && now.Sub(g.fellAt) < stillGrowing {
		share /= 2
	}
	switch copies := placement.Copies(m.Copies()); {
	case copies > placement.Pair:
		return placement.Advice{Short: true, Fewer: min(m.MostCopies(share, placement.Pair), copies-1)}
	case copies == placement.Pair && desperate:
		return placement.Advice{Short: true, Fewer: placement.One}
	}
	return placement.Advice{Short: true}
}

func shareOf(slots *keyspace.SlotSet) float64 {
	held := 0
	for _, word := range slots {
		held += bits.OnesCount64(word)
	}
	return float64(held) / keyspace.Slots
}
