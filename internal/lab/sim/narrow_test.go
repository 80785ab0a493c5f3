package sim

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// heavyFeed has about 1,000 commits a second, and gives play a node that keeps no shard.
func heavyFeed(name string, play func(w *World, follower *node)) Scenario {
	setup := func(l *virtual.Loop) Setup {
		setup := busy(pgmodel.Quorum)(l)
		setup.Nodes, setup.Copies, setup.Registered, setup.StoreBytes = 3, 3, true, 256<<10
		setup.Keys, setup.Clients, setup.Think, setup.Writes, setup.Strict, setup.OriginLimit = 200, 40, 20*ms, 0.6, 0, 4000
		return setup
	}
	return Scenario{name, setup, func(w *World) {
		w.network.ordered = true
		w.pass(3 * second)
		for _, n := range w.nodes {
			if n != w.keeper(0) && n != w.keeper(1) {
				play(w, n)
			}
		}
	}}
}

// countChanges counts those that are sent to a node from now on, by whether they have their rows.
func (w *World) countChanges(n *node) (rows, keys *int) {
	rows, keys = new(int), new(int)
	w.network.watch = func(_, to placement.NodeID, message protocol.Message) {
		if to != n.id || message.Report == nil || message.Report.Feed == nil {
			return
		}
		for _, commit := range message.Report.Feed.Commits {
			for _, change := range commit.Changes {
				if change.Op == origin.Invalidate {
					*keys++
				} else {
					*rows++
				}
			}
		}
	}
	return rows, keys
}

func TestANodeStaysFreshOnALinkThatCannotCarryItsRows(t *testing.T) {
	t.Parallel()
	keepsPromises(t, heavyFeed("narrow-link", func(w *World, n *node) {
		rows, _ := w.countChanges(n)
		w.pass(second)
		// The link carries three quarters of the rows.
		w.network.narrow = map[*node]*narrowLink{n: {rowTime: second * 4 / 3 / time.Duration(*rows)}}
		for range 100 {
			w.pass(100 * ms)
			if !n.process.cache.Status(n.process.now())[0].Fresh {
				w.checker.Failf(check.Recovery, "the feed has fallen behind the bound")
			}
		}
		w.network.narrow = nil
		w.pass(2 * second)
		rows, keys := w.countChanges(n)
		if w.pass(second); *keys > *rows/4 {
			w.checker.Failf(check.Recovery, "with the link mended, %d changes came with rows and %d without", *rows, *keys)
		}
	}), 3)
}

func TestANodeCatchesUpWithRowsAfterAPause(t *testing.T) {
	t.Parallel()
	keepsPromises(t, heavyFeed("catch-up", func(w *World, n *node) {
		rows, _ := w.countChanges(n)
		w.pass(second)
		// The link carries four times the rows.
		w.network.narrow = map[*node]*narrowLink{n: {rowTime: second / 4 / time.Duration(*rows)}}
		drops := n.process.cache.Status(n.process.now())[0].Drops
		rows, keys := w.countChanges(n)
		w.pauseNode(n, 3*second)
		w.pass(6 * second)
		if status := n.process.cache.Status(n.process.now())[0]; !status.Fresh || status.Drops > drops || *keys > *rows/4 {
			w.checker.Failf(check.Recovery, "fresh: %t, after %d drops, %d changes with rows and %d without", status.Fresh, status.Drops-drops, *rows, *keys)
		}
	}), 3)
}
