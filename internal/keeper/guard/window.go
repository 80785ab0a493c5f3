package guard

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// A node or a member that is short of CPU may not keep up with the limit. Leases then queue until
// their permits are void, are granted again, and spend the limit and the CPU on nothing. So a guard
// has only so many out at once, and the rest wait in its queue, where they are ranked and cost
// nothing. As in TCP, that number grows while fills are prompt, shrinks while they are slow, and halves when one is too late.
const (
	narrowestWindow = 64
	// windowStep is what one fill adds or takes, so a window changes by that share in a round trip.
	windowStep = 0.25
)

type fillWindow struct {
	size float64
	// out counts the leases whose fills have neither ended nor become overdue.
	out float64
	// Leases from before shrunkAt were granted under a wider window, and say nothing of this one.
	shrunkAt clock.Instant
}

// note takes the end of a fill on a member that is a round trip away.
func (w *fillWindow) note(now clock.Instant, g *grant, failed bool, roundTrip time.Duration) {
	switch took := now.Sub(g.issuedAt); {
	case failed && took >= g.lease.Lifetime && g.issuedAt > w.shrunkAt:
		w.size, w.shrunkAt = max(narrowestWindow, w.size/2), now
	case failed:
	case took > roundTrip+g.lease.Lifetime/2:
		w.size = max(narrowestWindow, w.size-windowStep)
	case took <= roundTrip+g.lease.Lifetime/4 && w.out >= w.size/2:
		w.size += windowStep
	}
}
