package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestKeepersThatBothPauseStillFill(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{50 * ms, 90 * ms} {
		for _, load := range []int{200, 700} {
			t.Run(fmt.Sprint(pause, " ", load), func(t *testing.T) {
				t.Parallel()
				misses := &crowd{clients: 1, keys: 1, perSecond: load}
				scarce(t, 1, 1000, func(w *World) {
					w.throttleNode(w.keeper(0), pause, 7*second)
					w.throttleNode(w.keeper(1), pause, 7*second)
				}, misses)
			})
		}
	}
}
