package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
)

// concurrent is clients whose reads and commits overlap, on few keys and with tokens for whole shards.
func concurrent(kinds ...pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := writing(kinds...)(l)
		setup.Keys, setup.Clients, setup.Think, setup.Concurrent, setup.WholeShards = 4, 6, 4*ms, 0.4, l.Chance(0.7)
		return setup
	}
}

// lowerAndReach plays the steps that the comment on token.Session lists. Chance alone hardly ever does.
func (w *World) lowerAndReach() {
	_, primary, a, b := w.firstShard()
	c, mine, theirs := &client{world: w, id: len(w.clients)}, w.store.Keys[0], w.store.Keys[1]
	x, y := w.holders(theirs)[0], w.holders(theirs)[1]
	w.quiet = true
	w.pass(300 * ms)
	var receipt pgmodel.Receipt
	primary.Write([]*pgmodel.Key{mine}, func(r pgmodel.Receipt) { receipt = r })
	w.pass(virtual.Pick(w.Loop, 50*ms, 250*ms)) // A probe that shows the commit late takes the next ones into its proof.
	// The replicas get this record after 200 ms, and the other session's write after 400.
	w.delay("a replica's log", &a.ReceiveDelay, 200*ms, 300*ms)
	w.delay("the other replica's log", &b.ReceiveDelay, 200*ms, 300*ms)
	primary.ForceRecord()
	if receipt.Record != nil && primary.Write([]*pgmodel.Key{theirs}, func(pgmodel.Receipt) {}) {
		receipt.Position = theirs.Versions[len(theirs.Versions)-1].Record.Position()
		c.committed(receipt, false)
		w.pauseNode(y, 500*ms)
		c.read(step{c, -1, true}, cache.Session, mine, theirs)
		w.pass(380 * ms)
		w.cutFromNodes(x, true, true, 700*ms)
		w.cutFromMembers([]*node{x}, w.store.Shards[0].Members, 700*ms)
		w.pass(550 * ms)
		c.read(step{c, -1, true}, cache.Session, theirs, theirs, theirs)
	}
	w.pass(second)
	w.quiet = false
	for _, c := range w.clients {
		c.think()
	}
}

// overlaps are histories that only a session with several calls under way can meet.
var overlaps = []history{
	{rule: flaw.Replace, breaks: ownWrites, Scenario: Scenario{"one node lowers a position that another then reaches", concurrent(pgmodel.Quorum), func(w *World) {
		_, _, a, b := w.firstShard()
		w.lowerAndReach()
		for range 8 {
			late := w.Between(2*ms, 20*ms)
			w.delay("a replica's log", &a.ReceiveDelay, late, 250*ms)
			w.delay("the other replica's log", &b.ReceiveDelay, late, 250*ms)
			w.badWeather(0.1, 250*ms)
			w.pass(300 * ms)
		}
	}}},
}

func TestOverlaps(t *testing.T) {
	t.Parallel()
	for _, h := range overlaps {
		t.Run(h.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, h.Scenario, 30)
		})
	}
}

func TestConcurrentSessionsAreToldOfLosses(t *testing.T) {
	t.Parallel()
	for _, h := range losses {
		t.Run(h.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, Scenario{h.Name, func(l *virtual.Loop) Setup {
				setup := h.Setup(l)
				setup.Concurrent = 0.3
				return setup
			}, h.Play}, 40)
		})
	}
}
