package keeper

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
)

// A keeper on a starved machine is never silent, and yet holds its whole shard back:
//
//  1. It guards half of the origin limit, so it gets half of the wants, and is slow to answer them.
//  2. Those take up the nodes' room for waiting reads, and the other keeper gets no more than it does.
//  3. Nodes find its answers late, and say that they are backlogged. So each key is filled for every node in turn.
//
// So once most nodes have found it far slower than its partner for outpacedPatience, it stands aside. The partner then
// feeds the nodes and spends the whole limit. That relieves the keeper, so its answers cannot tell whether it has mended.
// It tries again after shortestAside, and stays away twice as long if it fails soon. See journal/real-size.md.
const (
	outpacedPatience            = time.Second
	shortestAside, longestAside = 16 * time.Second, 64 * time.Second
)

// pace decides when a keeper stands aside.
type pace struct {
	aside bool
	// keptUpAt is when it was last not outpaced.
	keptUpAt clock.Instant
	// It stands aside for term, until returnAt.
	returnAt clock.Instant
	term     time.Duration
}

func (p *pace) judge(now clock.Instant, partner protocol.Opinion) {
	if !partner.Outpaces || p.keptUpAt == 0 {
		p.keptUpAt = now
	}
	outpaced := now.Sub(p.keptUpAt) >= outpacedPatience
	if outpaced && now >= p.returnAt {
		if now.Sub(p.returnAt) > shortestAside {
			p.term = 0
		}
		p.term = min(max(shortestAside, 2*p.term), longestAside)
		p.returnAt = now.Add(p.term)
	}
	// A slow keeper is better than none.
	p.aside = now < p.returnAt && partner.Feeds
}
