package dispatch

import (
	"slices"
	"time"
)

// Chance gives some groups twice the clients of others, and nobody directs them. So each pong says how much its node
// serves, and now and then a client looks at one other group, drawn at random. If that looks better, it pings both
// groups, and decides by the new figures.
//
//   - No herds: a client moves only with the chance that would even the two groups out if all of them did so. It does not
//     look for the emptiest group, which every other client would find too.
//   - No flapping: the other group must be better even with this client's reads added, and by a margin.
//
// journal/choosing-a-group.md has the trials.
const (
	// balanceEvery is the mean time between looks. A node's figures follow a change in under half of that.
	balanceEvery = time.Second
	// Nodes that serve under fewReads a second are not worth evening out.
	fewReads = 2000
	// A client leaves a group that is busier than crowded, even for another zone. It goes only to one that
	// will be less busy than roomy, or than the one that it leaves.
	crowded, roomy = 0.85, 0.7
)

// balancer is the state of that search.
type balancer struct {
	next instant
	// candidate is the group that has been pinged, if any.
	candidate *group
	// rate is the client's reads a second, between the last two looks. The last was at looked, after so many reads.
	rate   float64
	reads  uint64
	looked instant
}

// burden is a group's load.
type burden struct {
	// reads is the mean of its connected nodes, a second, and busy the share of the busiest.
	reads, busy float64
	nodes       float64
}

func (g *group) burden() (b burden) {
	for _, n := range g.nodes {
		if n.main != nil {
			b.reads, b.busy, b.nodes = b.reads+float64(n.load.Reads), max(b.busy, n.busy()), b.nodes+1
		}
	}
	b.reads /= max(b.nodes, 1)
	return b
}

// mostly reports whether at least half of a group's nodes are in no worse health. A large group that has lost a node
// keeps its clients, or another group's load would double.
func (d *Dispatcher) mostly(g *group, worst health) bool {
	count := 0
	for _, n := range g.nodes {
		if d.health(n) <= worst {
			count++
		}
	}
	return 2*count >= len(g.nodes)
}

// balance is a part of each upkeep.
func (d *Dispatcher) balance() {
	if len(d.views) == 0 || len(d.views[0].groups) == 0 {
		return
	}
	b, groups := &d.balancer, d.views[0].groups
	home, candidate := groups[0], b.candidate
	d.home, b.candidate = home.nodes[0], nil
	switch {
	case home.distance == sameMachine:
	case slices.Contains(groups[1:], candidate):
		if d.random.Float64() < d.chanceOfMove(home, candidate) {
			d.settle(candidate.nodes[0])
		}
	case d.now >= b.next:
		first := b.next == 0
		b.rate = float64(d.stats.Reads-b.reads) / (d.now - b.looked).Seconds()
		b.reads, b.looked = d.stats.Reads, d.now
		b.next = d.now + balanceEvery/2 + time.Duration(d.random.Int64N(int64(balanceEvery)))
		if !first { // or home may not have been dialled yet
			d.lookAround(home, groups[1:])
		}
	}
}

// lookAround leaves a home that is gone, or else may choose a candidate.
func (d *Dispatcher) lookAround(home *group, others []*group) {
	others = slices.DeleteFunc(slices.Clone(others), func(g *group) bool { return !d.mostly(g, healthy) })
	if len(others) == 0 {
		return
	}
	if !d.mostly(home, silent) {
		d.settle(others[0].nodes[0]) // which has its reads already
		return
	}
	if nearest := others[0].distance; home.burden().busy < crowded {
		others = slices.DeleteFunc(others, func(g *group) bool { return g.distance > nearest })
	}
	other := others[d.random.IntN(len(others))]
	if d.chanceOfMove(home, other) == 0 {
		return
	}
	d.balancer.candidate = other
	for _, n := range slices.Concat(home.nodes, other.nodes) {
		if n.main != nil {
			d.ping(n.main)
		}
	}
}

func (d *Dispatcher) chanceOfMove(home, other *group) float64 {
	if !d.mostly(other, healthy) {
		return 0
	}
	from, to := home.burden(), other.burden()
	// What this client would add to each of the other's nodes, and how busy they would then be.
	added := min(d.balancer.rate, from.reads*from.nodes) / to.nodes
	after := to.busy + from.busy*added/max(from.reads, 1)
	gap := from.reads - to.reads
	uneven := from.reads > fewReads && gap > max(1.5*added, from.reads/8)
	switch {
	case other.distance < home.distance && after < max(roomy, from.busy+0.1):
		return 0.5
	case from.busy >= crowded && after < from.busy-0.2:
		return (from.busy - to.busy) / from.busy / 2
	case other.distance == home.distance && uneven && after < max(roomy, from.busy):
		return gap / from.reads / 2
	}
	return 0
}
