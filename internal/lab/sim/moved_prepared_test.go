package sim

import (
	"sync/atomic"
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// The ticket names the old primary, which lives on and answers the keepers' old connections.
func TestAPreparedTicketIsMetOnceItCommitsWhereALoneAddressHasMoved(t *testing.T) {
	t.Parallel()
	s := ticketHistory("a prepared transaction commits on the next primary", onlyAsync, func(w *World, c *client, a, _, _ *pgmodel.Key) {
		shard, _, successor, _ := w.firstShard()
		write := c.takeTicket(shard, a)
		write.prepare()
		w.pass(w.Between(0, 400*ms))
		w.promote(successor, second)
		write.commit()
		c.read(c.aside(), cache.Session, a)
		w.pass(2 * second)
	})
	failures, total := sweep(Scenario{s.Name, func(l *virtual.Loop) Setup {
		setup := s.Setup(l)
		setup.Endpoint, setup.InterlockOff = true, true
		return setup
	}, s.Play}, 1, 40, 40)
	for _, f := range failures {
		t.Errorf("seed %d: %v", f.seed, f.Violation)
	}
	if total.Lost > 0 {
		t.Errorf("%d reads got LOST, though the commit survives", total.Lost)
	}
}

// Only a read whose feed is unusually late should ask for one.
func TestACommittedTicketSeldomTakesANewConnectionToALonePrimary(t *testing.T) {
	t.Parallel()
	var reads, dials atomic.Int64
	s := ticketHistory("tickets are read at once", []pgmodel.Kind{pgmodel.Solo}, func(w *World, c *client, a, _, _ *pgmodel.Key) {
		w.network.watch = func(_, _ placement.NodeID, m protocol.Message) {
			if m.Poll != nil && m.Poll.Dial {
				dials.Add(1)
			}
		}
		w.delay("the decoding", &w.store.Shards[0].StreamDelay, 2*ms, 2*second)
		for range 20 {
			write := c.takeTicket(w.store.Shards[0], a)
			write.open.Commit(write.keys, func(r *pgmodel.Record) {
				write.acknowledge(r)
				write.add(write.text) // The session would get it only a moment later.
				c.read(c.aside(), cache.Session, a)
				reads.Add(1)
			})
			w.pass(100 * ms)
		}
		w.network.watch = nil
	})
	failures, _ := sweep(s, 1, 20, 20)
	for _, f := range failures {
		t.Errorf("seed %d: %v", f.seed, f.Violation)
	}
	if t.Logf("%d dials for %d reads", dials.Load(), reads.Load()); 5*dials.Load() >= reads.Load() {
		t.Error("the reads did not wait for the feed")
	}
}
