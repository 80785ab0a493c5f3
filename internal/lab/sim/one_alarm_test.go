package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/cache/memory"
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

// readPastTheFork has a row filled in log that a failover will discard, after a rollback, and perhaps a write to that row.
func readPastTheFork(written bool) Scenario {
	return ticketHistory("a row is filled past the fork", onlyAsync, func(w *World, c *client, a, b, _ *pgmodel.Key) {
		shard, primary, successor, _ := w.firstShard()
		w.separateMember(successor, 5*second)
		w.pass(10 * ms)
		if written {
			w.write(a)
		}
		c.takeTicket(shard, b).open.Abort()
		w.pass(500 * ms)
		w.evict(a)
		c.readNow(a)
		w.pass(500 * ms)
		w.crashMember(primary, 3*second)
		w.promote(successor, ms)
		for range 30 {
			c.readNow(a)
		}
	})
}

func TestAReaderOfLogThatChangedNoRowLosesNothingWithIt(t *testing.T) {
	t.Parallel()
	failures, total := sweep(readPastTheFork(false), 1, 20, 20)
	if len(failures) > 0 || total.Lost > 0 {
		t.Errorf("%d alarms, and the failures %v", total.Lost, failures)
	}
	keepsPromises(t, readPastTheFork(true), 20)
}

// The promoted member changes no row, so all of its log is a lull. The row that is read there has a write from before the fork.
var restoredPastALull = ticketHistory("a failover, and a restore to before it", onlyAsync, func(w *World, c *client, a, _, _ *pgmodel.Key) {
	shard, primary, successor, other := w.firstShard()
	restore := shard.Snapshot()
	w.write(a)
	w.pass(w.Between(20*ms, 300*ms))
	primary.Pause()
	shard.Promote(successor, false)
	shard.Repoint(other)
	w.pass(w.Between(200*ms, 600*ms))
	successor.WriteElsewhere()
	w.pass(100 * ms)
	w.evict(a)
	c.readNow(a)
	w.pass(300 * ms)
	restored := shard.TakeBack(primary) && restore()
	if primary.Resume(); !restored {
		return
	}
	for _, m := range shard.Members {
		m.Start()
	}
	for range 50 {
		shard.Primary.WriteElsewhere()
	}
	for range 30 {
		c.readNow(a)
	}
})

func TestALullSparesNoReaderWhoseRowARestoreTookBack(t *testing.T) {
	t.Parallel()
	failures, total := sweep(restoredPastALull, 1, 20, 20)
	if len(failures) > 0 || total.Lost == 0 {
		t.Errorf("%d alarms, and the failures %v", total.Lost, failures)
	}
}

func (w *World) evict(key *pgmodel.Key) {
	for _, n := range w.nodes {
		n.process.store.Update(key.Name, func(old memory.Meta, _ bool) (memory.Meta, []byte, memory.Action) { return old, nil, memory.Remove })
	}
}
