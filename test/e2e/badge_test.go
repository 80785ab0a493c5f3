package e2e

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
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
		for _, n := range c.nodes {
			n.Kill()
		}
		restore()
		s.nextTimeline()
		c.setUp(s)
		c.launch()
		knownbug.Expect(t, "TY1", c.untold(c.resume(loser), "trips:1"))
	})
}
