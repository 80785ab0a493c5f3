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

func TestRunningNodesServeAShardAgainOnceASetUpHasMendedIt(t *testing.T) {
	t.Parallel()
	c := deploy(t, quorum)
	s := c.shards[0]
	for i, garble := range []string{
		"SELECT setval(oid, pg_sequence_last_value(oid) + 1000) FROM pg_class WHERE relkind = 'S'",
		"SELECT setval(oid, 1, false) FROM pg_class WHERE relkind = 'S'",
		"SELECT setval(oid, 9223372036854775807) FROM pg_class WHERE relkind = 'S' AND relnamespace = 'freshet'::regnamespace",
		"UPDATE freshet.badge SET badge = badge + 100000",
		"TRUNCATE freshet.ownership",
		"UPDATE freshet.shard SET epoch = 9223372036854775807",
		"TRUNCATE freshet.shard, freshet.badge, freshet.ownership, freshet.released, freshet.confirmed, freshet.tables",
	} {
		t.Log(garble)
		s.exec(garble)
		c.setUp(s)
		rev := i + 1
		eventually(t, func() error {
			row, err := c.answer(c.resume(c.tokenOf(s.Primary(), 1, rev)).Get, "trips:1")
			return complain(err == nil && string(row) == tripRow(1, rev), "got %s (%v)", row, err)
		})
		c.warm("trips:1")
	}
}
