package sim

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

// A commit waits for replicas that have stalled, until its primary's list of standbys is emptied. The writer sees an ordinary
// success, and keeps its ticket. The primary dies a while later, and the session reads before and after the failover.
func unacknowledgedTicket(name string, lives time.Duration, streamsLate bool) Scenario {
	return ticketHistory(name, []pgmodel.Kind{pgmodel.Quorum}, func(w *World, c *client, a, b, _ *pgmodel.Key) {
		shard := w.store.Shards[0]
		primary := shard.Primary
		if streamsLate {
			w.delay("the decoding", &shard.StreamDelay, 2*second, 3*second)
			w.write(b)
			w.pass(700 * ms)
		}
		t := c.takeTicket(shard, a)
		w.pass(w.Between(0, 200*ms))
		w.separateMember(primary, 3*second)
		w.pass(10 * ms)
		shard.Await()
		shard.Kind = pgmodel.Async
		t.open.Commit(t.keys, t.acknowledge)
		for end := w.Now() + second; len(t.outcome.commits) == 0 && w.Now() < end; {
			w.pass(ms / 10)
		}
		w.pass(lives)
		w.crashMember(primary, 3*second)
		for range 8 {
			c.readNow(a)
		}
		w.failOver(shard, true, ms, 100*ms)
		w.awaitWrites(recoveryTime)
		w.awaitCalm()
		w.await(recoveryTime, w.unhealthy)
		c.awaitAlarm(a)
	})
}

var unacknowledgedTickets = []Scenario{
	unacknowledgedTicket("the primary dies before a probe", 0, false),
	unacknowledgedTicket("the primary dies before a probe, and the streams are late", 0, true),
	unacknowledgedTicket("keepers have seen the empty list", 300*ms, false),
}

func TestATicketWhoseCommitOnlyThePrimaryHadGetsNoOlderRow(t *testing.T) {
	t.Parallel()
	for _, s := range unacknowledgedTickets {
		t.Run(s.Name, func(t *testing.T) {
			failures, _ := sweep(s, 1, 20, 20)
			for _, f := range failures {
				t.Errorf("seed %d: %v", f.seed, f.Violation)
			}
		})
	}
}

// awaitAlarm reads a key until the session is told of a loss. It has one read out at a time, since two with the same token would both be told.
func (c *client) awaitAlarm(key *pgmodel.Key) {
	c.world.await(recoveryTime, func() string {
		if c.alarms > 0 {
			return ""
		}
		if c.reading == 0 {
			c.readNow(key)
		}
		return "the session has not been told of its loss"
	})
}
