package follow

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

func TestAKeeperIsNotSilentWhileItsAnswerWaitsOnThisNodesLink(t *testing.T) {
	const polled, queueing = clock.Instant(time.Hour), 200 * time.Millisecond
	for name, c := range map[string]struct {
		othersDelay, waited time.Duration
		silent              bool
	}{
		"both keepers' answers queue":    {queueing, queueing, false},
		"it is late even for that queue": {queueing, queueing + 2*silentAfter, true},
		"only its own answers queue":     {0, 2 * silentAfter, true},
	} {
		source := &Link{pulse: pulse{polled: polled, delay: queueing}}
		ks := &Keepers{shard: new(Shard), links: []*Link{source, {pulse: pulse{delay: c.othersDelay}}}}
		ks.checkPulses(polled.Add(c.waited), false)
		if source.pulse.silent != c.silent {
			t.Errorf("%s, and it is silent: %t", name, !c.silent)
		}
	}
}
