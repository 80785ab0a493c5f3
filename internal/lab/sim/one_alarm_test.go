package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

// A ticket takes no other part's place, so this session holds one for each of three keys.
var threeLostParts = ticketHistory("a failover takes a ticket's commit and two rows that were read", onlyAsync, func(w *World, c *client, a, b, other *pgmodel.Key) {
	shard := w.store.Shards[0]
	w.loseTheLast(shard, func() {
		w.write(b)
		w.write(other)
		w.pass(500 * ms) // by when the nodes have turned to the primary's stream
		c.readNow(b)
		c.readNow(other)
		c.takeTicket(shard, a).commit()
	})
	w.awaitCalm()
	w.await(recoveryTime, w.unhealthy)
	c.awaitAlarm(a)
	for range 3 {
		for _, key := range []*pgmodel.Key{a, b, other} {
			for c.readNow(key); c.reading > 0; {
				w.pass(10 * ms)
			}
		}
	}
	if c.alarms != 1 {
		w.checker.Failf(check.ReadYourWrites, "one failover gave the session %d alarms", c.alarms)
	}
})

func TestOneLossIsReportedOnceWhicheverKeysTheTokenNames(t *testing.T) {
	t.Parallel()
	keepsPromisesWithin(t, check.Alarms{check.Failover: slack}, threeLostParts, 20)
}
