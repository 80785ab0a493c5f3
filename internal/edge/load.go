package edge

import (
	"sync/atomic"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
)

// gauge follows the load that pongs report, by which Go clients choose their group.
type gauge struct {
	latest atomic.Pointer[wire.Load]

	// Only housekeeping touches the rest.
	rate, busy float64
	requests   uint64
	at         clock.Instant
}

// note takes the count of requests so far, and the share of the loops' time that was used since the last call.
func (g *gauge) note(now clock.Instant, requests uint64, busy float64) {
	// Quick enough that a client sees where the last ones went, and slow enough to pass over one burst.
	const weight = 1.0 / 3
	if g.at != 0 && now > g.at {
		g.rate += weight * (float64(requests-g.requests)/now.Sub(g.at).Seconds() - g.rate)
		g.busy += weight * (min(busy, 1) - g.busy)
		g.latest.Store(&wire.Load{Reads: uint32(g.rate), BusyPercent: uint8(100 * g.busy)})
	}
	g.requests, g.at = requests, now
}

func (g *gauge) load() wire.Load {
	if latest := g.latest.Load(); latest != nil {
		return *latest
	}
	return wire.Load{}
}
