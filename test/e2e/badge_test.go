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
		if nodes > 1 {
			c.awaitRuns(1)
		}
		c.killNodes()
		restore()
		s.nextTimeline()
		c.setUp(s)
		c.launch()
		if nodes == 1 {
			knownbug.Assumed(t, "K4", c.untold(c.resume(loser), "trips:1"))
			return
		}
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
		c.awaitRuns(2)
		c.replaceNodes()
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
	})
}
