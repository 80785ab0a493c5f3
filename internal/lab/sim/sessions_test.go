package sim

import (
	"testing"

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

// overlaps are histories that only a session with several calls under way can meet.
var overlaps = []history{
	{rule: flaw.Replace, breaks: ownWrites, Scenario: Scenario{"one node lowers a position that another then reaches", concurrent(pgmodel.Quorum), func(w *World) {
		_, _, a, b := w.firstShard()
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
