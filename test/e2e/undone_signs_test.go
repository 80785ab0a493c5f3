package e2e

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/protocol"
)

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
	variants(t, map[string]int{"under a running node": 1, "while none runs": 2}, func(t *testing.T, nodes int) {
		c := deploy(t, layout{nodes: nodes})
		s := c.shards[0]
		restoreDump := s.dump()
		survivor := c.tokenOf(s.Primary(), 1, 1)
		copied := s.copyRunning(s.Primary())
		restoreDump("--single-transaction")
		c.follows("trips:1", tripRow(1, 0))
		loser := c.tokenOf(s.Primary(), 2, 1)
		if nodes > 1 {
			c.awaitAccount(func(account protocol.Remains) bool { return account.Runs[len(account.Runs)-1].Restored.At != 0 })
			c.killNodes()
		}
		s.restoreFrom(copied, s.Primary())
		later := c.tokenOf(s.Primary(), 3, 1)
		if nodes > 1 {
			c.launch()
		}
		c.follows("trips:1", tripRow(1, 1))
		c.reads(c.resume(survivor).Get, "trips:1", tripRow(1, 1))
		c.reads(c.resume(later).Get, "trips:3", tripRow(3, 1))
		c.isToldOnce(loser, "trips:2", tripRow(2, 0))
	})
}

// pg_repack gives each row a new transaction id, and leaves the table its oid.
func TestARepackOfTheSetUpsTablesLosesNothing(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	survivor := c.tokenOf(s.Primary(), 1, 1)
	c.follows("trips:1", tripRow(1, 1))
	s.exec("UPDATE freshet.badge SET badge = badge")
	s.exec("ALTER TABLE trips ADD COLUMN repacked int; UPDATE trips SET rev = 1 WHERE id = 2") // The node reads the row again.
	c.follows("trips:2", `{"id":2,"rev":1,"repacked":null}`)
	c.reads(c.resume(survivor).Get, "trips:1", `{"id":1,"rev":1,"repacked":null}`)
}

func TestADumpOfAllTablesDataIsReported(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	badge := pgtest.Value[int](t, s.Primary(), "SELECT badge FROM freshet.badge")
	loser := c.tokenOf(s.Primary(), 1, 1)
	s.exec(fmt.Sprintf("TRUNCATE freshet.badge; INSERT INTO freshet.badge VALUES (0, %d); UPDATE trips SET rev = 0", badge))
	c.start(1)
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
}

func TestAResetOfOneKindOfStatisticsIsNoCrash(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	reader := c.readersToken("trips:1", 1, 1)
	c.killNodes()
	s.restart(s.Primary())
	s.exec("SELECT pg_stat_reset_shared('bgwriter')")
	c.launch()
	c.reads(c.resume(reader).Get, "trips:1", tripRow(1, 1))
}

func TestARepackAfterAnUpgradeLosesNothing(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	survivor := c.tokenOf(s.Primary(), 1, 1)
	check(t, s.Primary().Upgrade(t.Context()))
	s.exec("UPDATE freshet.badge SET badge = badge")
	c.start(1)
	c.reads(c.resume(survivor).Get, "trips:1", tripRow(1, 1))
}

const reloadedTrip = `{"id":1,"rev":0,"loaded":null}`

// undoByRestoreOfData returns the token of a write, which it then undoes as pg_restore --data-only --disable-triggers would.
func (c *tier) undoByRestoreOfData() (loser string) {
	s := c.shards[0]
	badge := pgtest.Value[int](c.T, s.Primary(), "SELECT badge FROM freshet.badge")
	loser = c.tokenOf(s.Primary(), 1, 1)
	s.exec(fmt.Sprintf(`ALTER TABLE freshet.badge DISABLE TRIGGER ALL; TRUNCATE freshet.badge; INSERT INTO freshet.badge VALUES (0, %d);
		ALTER TABLE freshet.badge ENABLE TRIGGER ALL; ALTER TABLE trips ADD COLUMN loaded int; UPDATE trips SET rev = 0`, badge))
	return loser
}

func TestADumpOfAllTablesDataIsReportedThoughTriggersWereOff(t *testing.T) {
	variants(t, map[string]bool{"by a node that served the shard": true, "after the set-up": false}, func(t *testing.T, running bool) {
		c := prepare(t, solo)
		if running {
			c.start(1)
			c.follows("trips:1", tripRow(1, 0))
		}
		loser := c.undoByRestoreOfData()
		if !running {
			c.setUp(c.shards[0])
			c.start(1)
		}
		c.follows("trips:1", reloadedTrip)
		c.isToldOnce(loser, "trips:1", reloadedTrip)
	})
}

func TestSuchARestoreIsReportedByANodeThatStartsBeforeTheSetUp(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	loser := c.undoByRestoreOfData()
	c.start(1)
	c.follows("trips:1", reloadedTrip)
	c.isToldOnce(loser, "trips:1", reloadedTrip)
}

func TestAWriteBetweenARestoreOfDataAndTheSetUpIsKept(t *testing.T) {
	t.Parallel()
	c := prepare(t, solo)
	s := c.shards[0]
	s.exec("ALTER TABLE freshet.badge DISABLE TRIGGER ALL; ALTER TABLE freshet.badge ENABLE TRIGGER ALL")
	survivor := c.tokenOf(s.Primary(), 1, 1)
	c.setUp(s)
	c.start(1)
	c.reads(c.resume(survivor).Get, "trips:1", tripRow(1, 1))
}
