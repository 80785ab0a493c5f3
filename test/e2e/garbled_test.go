package e2e

import "testing"

func TestAMarginOnEverySequenceStopsNoReadAndHidesNoLoss(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	c.tokenOf(s.Primary(), 2, 1)
	restore := s.snapshot(s.Primary())
	loser := c.tokenOf(s.Primary(), 1, 1)
	restore()
	s.exec(padding)
	s.exec("SELECT setval(oid, pg_sequence_last_value(oid) + 100000) FROM pg_class WHERE relkind = 'S'")
	c.start(1)
	c.follows("trips:1", tripRow(1, 0))
	check(t, c.untold(c.resume(loser), "trips:1"))
	c.reads(c.resume(c.tokenOf(s.Primary(), 1, 2)).Get, "trips:1", tripRow(1, 2))
	check(t, c.untold(c.resume(loser), "trips:1"))
}
