package e2e

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/keyspace"
)

func TestARecoveryToBeforeTheBadgeWasDrawnIsReportedByNewNodes(t *testing.T) {
	variants(t, map[string]int{"with etcd": 2, "a lone node": 1}, func(t *testing.T, nodes int) {
		c := prepare(t, layout{nodes: nodes})
		s := c.shards[0]
		s.exec("DELETE FROM freshet.badge")
		restore := s.snapshot(s.Primary())
		c.setUp(s)
		c.start(nodes)
		s.exec(padding)
		loser := c.tokenOf(s.Primary(), 1, 1)
		if badge := keyspace.Badge(pgtest.Value[int](t, s.Primary(), "SELECT badge FROM freshet.badge")); nodes > 1 {
			c.awaitPast(func(past protocol.Past) bool { return slices.Contains(past.Badges, badge) })
		}
		for _, n := range c.nodes {
			n.Kill()
		}
		restore()
		s.nextTimeline()
		c.setUp(s)
		c.launch()
		if nodes > 1 {
			c.isToldOnce(loser, "trips:1", tripRow(1, 0))
		} else {
			knownbug.Expect(t, "TY1", c.untold(c.resume(loser), "trips:1"))
		}
	})
}
