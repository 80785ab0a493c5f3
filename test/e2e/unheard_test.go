package e2e

import "testing"

func TestNoRowIsAbsentWhileAShardHasNeverBeenHeard(t *testing.T) {
	t.Parallel()
	c := prepare(t, oddAndEven)
	c.shards[0].exec("INSERT INTO trips VALUES (4, 0)")
	down := c.shards[1]
	down.unconfine()
	down.exec("INSERT INTO trips VALUES (2, 0)")
	check(t, down.Primary().Stop(t.Context()))
	c.start(1)
	c.follows("trips:4", tripRow(4, 0))
	c.neverServes("trips:2", "shard 1 has not been heard")

	check(t, down.Primary().Start(t.Context()))
	down.exec("DELETE FROM trips")
	c.setUp(down)
	c.follows("trips:2", absent)
}

func TestAnUpgradeOfAnOlderCopyIsReportedThoughNoNodeRan(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	copied := s.copyRunning(s.Primary())
	loser := c.tokenOf(s.Primary(), 1, 1)
	s.restoreFrom(copied, s.Primary())
	check(t, s.Primary().Upgrade(t.Context()))
	c.start(1)
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
}
