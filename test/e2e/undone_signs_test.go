package e2e

import "testing"

func TestARestoreIsReportedThoughTheStatisticsWereResetAfterIt(t *testing.T) {
	variants(t, map[string]string{
		"one kind":  "SELECT pg_stat_reset_shared('archiver')",
		"all kinds": "SELECT pg_stat_reset_shared(kind), pg_stat_reset_slru(NULL) FROM unnest('{archiver,bgwriter,wal}'::text[]) kind",
	}, func(t *testing.T, reset string) {
		c := prepare(t, solo)
		s := c.shards[0]
		copied := s.copyRunning(s.Primary())
		c.start(1)
		reader := c.readersToken("trips:1", 1, 1)
		c.killNodes()
		s.restoreFrom(copied, s.Primary())
		s.exec(padding)
		s.exec(reset)
		s.restart(s.Primary())
		c.launch()
		c.isToldOnce(reader, "trips:1", tripRow(1, 0))
	})
}

func TestAWriteIsKeptOnceTheRestoreOfADumpOverItIsUndone(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	restoreDump := s.dump()
	survivor := c.tokenOf(s.Primary(), 1, 1)
	copied := s.copyRunning(s.Primary())
	restoreDump("--single-transaction")
	c.follows("trips:1", tripRow(1, 0))
	loser := c.tokenOf(s.Primary(), 2, 1)
	s.restoreFrom(copied, s.Primary())
	c.follows("trips:1", tripRow(1, 1))
	c.reads(c.resume(survivor).Get, "trips:1", tripRow(1, 1))
	c.isToldOnce(loser, "trips:2", tripRow(2, 0))
}
