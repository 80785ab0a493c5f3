package e2e

import (
	"bytes"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/protocol"
)

// dump saves the whole database, and returns a function that restores it over itself.
func (s *shard) dump(selection ...string) (restore func(options ...string)) {
	installation, err := pgbin.Find()
	check(s.t, err)
	archive, err := installation.Command("pg_dump", append(selection, "--format=custom", s.Primary().DSN)...).Output()
	check(s.t, err)
	return func(options ...string) {
		command := installation.Command("pg_restore", append(options, "--clean", "--if-exists", "--dbname", s.Primary().DSN)...)
		command.Stdin = bytes.NewReader(archive)
		if output, err := command.CombinedOutput(); err != nil {
			s.t.Fatalf("pg_restore: %v\n%s", err, output)
		}
	}
}

// The restore's wait may begin before the probe's, for which a shorter deadlock_timeout stands in.
func TestAProbeGivesWayToARestore(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	restore := pgtest.Connect(t, s.Primary().DSN).PgConn()
	check(t, restore.Exec(t.Context(), "BEGIN; SET deadlock_timeout = '900ms'; SET statement_timeout = '1min'; LOCK freshet.ownership").Close())
	locked := restore.Exec(t.Context(), `DO $$ BEGIN
		WHILE NOT EXISTS (SELECT FROM pg_locks GROUP BY pid HAVING bool_or(NOT granted) AND bool_or(relation = 'freshet.shard'::regclass)) LOOP
			PERFORM pg_sleep(0.001);
		END LOOP; LOCK freshet.shard; END $$; COMMIT`)
	s.exec("ALTER TABLE trips ALTER rev SET STATISTICS 5") // which has the probe read both tables
	check(t, locked.Close())
	s.setRev(1, 1)
	c.follows("trips:1", tripRow(1, 1))
}

// readersToken changes a row, and returns the token of a session that has only read it.
func (c *tier) readersToken(key string, id, rev int) string {
	session := c.resume("")
	eventually(c.T, func() error {
		c.shards[0].setRev(id, rev)
		c.reads(session.GetStrict, key, tripRow(id, rev))
		return complain(session.Token() != "", "the write settled before it was read")
	})
	return session.Token()
}

func TestADumpThatIsRestoredOverTheDatabaseIsReported(t *testing.T) {
	variants(t, map[string][]string{"at once": {"--single-transaction"}, "step by step": nil}, func(t *testing.T, options []string) {
		c := deploy(t, layout{nodes: 2})
		s := c.shards[0]
		restore := s.dump()
		losers := []string{c.tokenOf(s.Primary(), 1, 1)}
		c.follows("trips:1", tripRow(1, 1))
		s.restart(s.Primary())
		losers = append(losers, c.tokenOf(s.Primary(), 1, 2), c.readersToken("trips:1", 1, 3))
		restore(options...)
		c.follows("trips:1", tripRow(1, 0))
		kept := c.tokenOf(s.Primary(), 2, 1)

		for _, anew := range []bool{false, true} {
			if anew {
				c.awaitAccount(func(account protocol.Remains) bool {
					return slices.ContainsFunc(account.Runs, func(r protocol.Run) bool { return r.Restored.At != 0 })
				})
				c.replaceNodes()
			}
			for _, loser := range losers {
				c.isToldOnce(loser, "trips:1", tripRow(1, 0))
			}
			c.reads(c.resume(kept).Get, "trips:2", tripRow(2, 1))
		}
	})
}

func TestARestoreOfOneTableIsReported(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	s.exec("CREATE TABLE dumped (LIKE trips INCLUDING ALL); INSERT INTO dumped TABLE trips")
	loser := c.tokenOf(s.Primary(), 1, 1)
	s.exec("DROP TABLE trips; CREATE TABLE trips (LIKE dumped INCLUDING ALL); INSERT INTO trips TABLE dumped")
	c.follows("trips:1", tripRow(1, 0))
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
}

func TestADumpOfOneTableIsReported(t *testing.T) {
	variants(t, map[string]bool{"under a node's eyes": true, "before a restart, with no node": false}, func(t *testing.T, seen bool) {
		c := deploy(t, solo)
		s := c.shards[0]
		restore := s.dump("--table=trips")
		losers := []string{c.tokenOf(s.Primary(), 1, 1), c.readersToken("trips:1", 1, 2)}
		if !seen {
			c.killNodes()
		}
		restore()
		kept := c.tokenOf(s.Primary(), 2, 1)
		if !seen {
			s.restart(s.Primary())
			c.launch()
		}
		c.follows("trips:2", tripRow(2, 1))
		for _, loser := range losers {
			c.isToldOnce(loser, "trips:1", tripRow(1, 0))
		}
		c.reads(c.resume(kept).Get, "trips:2", tripRow(2, 1))
	})
}

const partitioning = `ALTER TABLE trips RENAME TO before; CREATE TABLE trips (LIKE before INCLUDING ALL) PARTITION BY RANGE (id);
	CREATE TABLE part PARTITION OF trips DEFAULT; INSERT INTO trips TABLE before; DROP TABLE before`

func TestADumpOfOnePartitionIsReported(t *testing.T) {
	variants(t, map[string]string{"with the interlock": "", "without": "interlock: off"}, func(t *testing.T, settings string) {
		c := deploy(t, layout{settings: settings})
		c.shards[0].exec(partitioning)
		loser := c.restoreAlone("part")
		c.shards[0].exec("SELECT freshet.publish()")
		c.follows("trips:1", tripRow(1, 0))
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
	})
}

// restoreAlone restores one table or partition, and returns the token of a write to trip 1 that it has discarded.
func (c *tier) restoreAlone(table string, options ...string) string {
	t, s := c.T, c.shards[0]
	installation, err := pgbin.Find()
	check(t, err)
	script, err := installation.Command("pg_dump", append(options, "--table="+table, s.Primary().DSN)...).Output()
	check(t, err)
	loser := c.tokenOf(s.Primary(), 1, 1)
	c.follows("trips:1", tripRow(1, 1))
	s.exec("DROP TABLE " + table)
	restore := installation.Command("psql", s.Primary().DSN) // Its index is there once it is attached, so one command fails.
	restore.Stdin = bytes.NewReader(script)
	check(t, restore.Run())
	return loser
}

func TestAWriteBeforeTheNodeNoticesADumpsRestoreIsKept(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	restore := s.dump()
	loser := c.tokenOf(s.Primary(), 1, 1)
	c.nodes[0].Pause()
	s.exec("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'freshet:%'")
	restore()
	kept := c.tokenOf(s.Primary(), 2, 1)
	s.setRev(3, 1)
	c.nodes[0].Resume()
	c.follows("trips:3", tripRow(3, 1))
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
	c.reads(c.resume(kept).Get, "trips:2", tripRow(2, 1))
}

func TestAMigrationThatReplacesATableLosesNothing(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	token := c.tokenOf(s.Primary(), 1, 1)
	for i, migration := range []string{
		"CREATE TABLE next (LIKE trips INCLUDING ALL); INSERT INTO next TABLE trips; DROP TABLE trips; ALTER TABLE next RENAME TO trips",
		partitioning,
		"CREATE TABLE far PARTITION OF trips FOR VALUES FROM (1000000) TO (2000000); CREATE TABLE legs (trip bigint REFERENCES trips)",
		"BEGIN; DROP TABLE trips CASCADE; CREATE TABLE trips (id bigint PRIMARY KEY); ROLLBACK",
	} {
		s.exec(migration)
		s.setRev(2, i+1)
		c.follows("trips:2", tripRow(2, i+1))
		c.reads(c.resume(token).Get, "trips:1", tripRow(1, 1))
	}
}
