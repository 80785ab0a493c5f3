package guard

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// To rank background demands last is not enough. They would take each permit as it came, and any other read
// would then wait for the next, which at a low limit makes it late. So they leave part of the bucket, and of the fill window.
const keptOfBurst, keptOfWindow = 0.75, 0.25

// canSpare reports whether a background fill may be granted now. If permits are lacking, it sets the alarm.
func (gd *Guard) canSpare(now clock.Instant, cost int) bool {
	g, window := &gd.rights, &gd.leases.window
	if window.out >= (1-keptOfWindow)*window.size {
		g.busyUntil = now.Add(busyFor) // the other guard may have room
		return false
	}
	for i := range g.shares {
		if s := &g.shares[i]; s.spending {
			wait := s.waitLeaving(now, cost, keptOfBurst*s.usualBurst())
			if wait == 0 {
				return true
			}
			gd.alarm.By(now.Add(max(time.Millisecond, wait)))
		}
	}
	g.noteWait(now) // so that nodes use the other guard too
	return false
}
