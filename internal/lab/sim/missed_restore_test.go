package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// To the node that was away, the fork lies past all that it has applied. Only the others can tell it of the restore.
func TestANodeThatMissedARestoreAndSeesAFailoverGivesNoDiscardedRow(t *testing.T) {
	t.Parallel()
	s := ticketHistory("a restore and a failover, while a node is away", onlyAsync, func(w *World, c *client, a, _, _ *pgmodel.Key) {
		shard, primary, successor, _ := w.firstShard()
		restore := shard.Snapshot()
		w.write(a)
		w.pass(200 * ms)
		c.readNow(a)
		away := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n != w.keeper(0) && n != w.keeper(1) })]
		w.cutFromNodes(away, true, true, w.Between(600*ms, 900*ms))
		restore()
		for _, m := range shard.Members {
			m.Start()
		}
		for range 50 {
			primary.WriteElsewhere()
		}
		for i := range 200 {
			if i == 40 {
				w.crashMember(primary, 2*second)
				w.promote(successor, ms)
			}
			c.read(c.aside(), cache.Session, a)
			w.pass(10 * ms)
		}
	})
	failures, total := sweep(Scenario{s.Name, func(l *virtual.Loop) Setup {
		setup := s.Setup(l)
		setup.NoScouts = true
		return setup
	}, s.Play}, 1, 40, 40)
	for _, f := range failures {
		t.Errorf("seed %d: %v", f.seed, f.Violation)
	}
	if total.Lost == 0 {
		t.Error("no session was told of the restore")
	}
}
