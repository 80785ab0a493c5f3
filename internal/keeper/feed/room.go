package feed

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// A node's link carries the fills that it has not asked for only as far as it has room. The part that is withheld grows
// quickly while the node says that the link is congested, and shrinks slowly, as TCP's window does the other way round.
// With all or nothing, each moment of calm would bring a second's backlog.
const (
	// What is left halves every halvingTime of congestion, and would be whole again after regrowthTime of calm.
	halvingTime  = 150 * time.Millisecond
	regrowthTime = 5 * time.Second
)

// linkRoom paces those fills.
type linkRoom struct {
	// withheld is a share, from 0 to 1.
	withheld float64
	polledAt clock.Instant
}

func (r *linkRoom) note(now clock.Instant, congested bool) {
	elapsed := min(now.Sub(r.polledAt), halvingTime)
	if r.polledAt = now; congested {
		r.withheld += (1 - r.withheld) * float64(elapsed) / float64(2*halvingTime)
	} else {
		r.withheld = max(r.withheld-float64(elapsed)/float64(regrowthTime), 0)
	}
}

// HasRoom reports whether the node's link has room for a fill that it has not asked for. Each fill draws one lot, from 0 to 1, for all nodes.
func (n *Node) HasRoom(lot float64) bool {
	return !n.backlogged && !n.congested && lot >= n.room.withheld
}
