package e2e

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

const publish = "SELECT freshet.publish()"

// withNoEventTriggers starts a node on a shard that its owner has set up. The rows are in the table trips, or in its partition part.
func withNoEventTriggers(t *testing.T, table, settings string) *tier {
	t.Helper()
	c := newTier(t)
	c.settings = settings
	schema, partition := "CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint)", ""
	if table == "part" {
		schema, partition = schema+" PARTITION BY RANGE (id)", "CREATE TABLE part PARTITION OF trips DEFAULT;"
	}
	c.addShard(layout{schema: schema})
	c.shards[0].exec(asOwner + partition + "INSERT INTO trips VALUES (1, 0), (2, 0); COMMIT;" + c.setupSQL(0))
	c.start(1)
	return c
}

func TestADumpOfOneTableOrPartitionIsReportedWithNoEventTrigger(t *testing.T) {
	type restore struct{ table, settings string }
	variants(t, map[string]restore{
		"a partition":                   {"part", ""},
		"a partition with no interlock": {"part", "interlock: off"},
		"a table with no interlock":     {"trips", "interlock: off"},
	}, func(t *testing.T, r restore) {
		c := withNoEventTriggers(t, r.table, r.settings)
		s := c.shards[0]
		loser := c.restoreAlone(r.table)
		eventually(t, func() error {
			row, err := c.client.Get(t.Context(), "trips:1")
			return complain(err != nil && strings.Contains(err.Error(), "was restored from a dump"), "got %s, %v", row, err)
		})
		s.exec(publish)
		kept := c.tokenOf(s.Primary(), 2, 1)
		s.exec(publish + "; ALTER TABLE trips ALTER rev SET DEFAULT 0")
		c.follows("trips:1", tripRow(1, 0))
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
		c.reads(c.resume(kept).Get, "trips:2", tripRow(2, 1))
	})
}

func TestNeitherAMigrationNorAWholeDumpPassesForAPartitionsRestore(t *testing.T) {
	t.Parallel()
	c := withNoEventTriggers(t, "part", "")
	s := c.shards[0]
	restore := s.dump()
	s.exec("DROP TABLE trips")
	restore()
	for _, migration := range []string{
		"SELECT",
		"CREATE TABLE next (LIKE part INCLUDING ALL); INSERT INTO next TABLE part; DROP TABLE part; ALTER TABLE next RENAME TO part; ALTER TABLE trips ATTACH PARTITION part DEFAULT",
		"ALTER TABLE trips DETACH PARTITION part; ALTER TABLE trips ATTACH PARTITION part DEFAULT",
		"ALTER TABLE trips RENAME TO away;" + publish + "; ALTER TABLE away RENAME TO trips",
		"CREATE TABLE next (LIKE trips INCLUDING ALL); INSERT INTO next TABLE trips; DROP TABLE trips; ALTER TABLE next RENAME TO trips",
	} {
		s.exec(migration)
		s.exec(publish + "; DO $$ BEGIN ASSERT freshet.table_restored() IS NULL; END $$")
	}
}

func TestASessionThatReadsDuringAPartitionsRestoreIsToldWithNoEventTrigger(t *testing.T) {
	t.Parallel()
	c := withNoEventTriggers(t, "part", "")
	loser := c.restoreAlone("part", "--section=pre-data", "--section=data")
	c.follows("trips:1", tripRow(1, 0))
	knownbug.Assumed(t, "V406", c.untold(c.resume(loser), "trips:1"))
}

func TestATablesRestoreIsReportedForWritesThatAMoveBrought(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, settings: fourBuckets})
	old, owner := c.shards[0], c.shards[1]
	restore := owner.dump("--table=trips")
	loser, kept := c.tokenOf(old.Primary(), 4, 1), c.tokenOf(old.Primary(), 2, 1)
	owner.asMover("UPDATE trips SET rev = 1 WHERE id = 4")
	owner.exec(old.release("{0}"))
	c.reads(c.resume(loser).Get, "trips:4", tripRow(4, 1))
	owner.exec("ALTER DATABASE postgres SET freshet.check_rows = off") // Each shard has all rows.
	restore()
	c.follows("trips:4", tripRow(4, 0))
	c.isToldOnce(loser, "trips:4", tripRow(4, 0))
	c.reads(c.resume(kept).Get, "trips:2", tripRow(2, 1))
}

func TestARestoreThatDropsTheEventTriggersFirstIsReported(t *testing.T) {
	t.Parallel()
	c := deploy(t, solo)
	s := c.shards[0]
	restore := s.dump("--exclude-schema=freshet")
	loser := c.tokenOf(s.Primary(), 1, 1)
	restore()
	s.exec(publish)
	c.follows("trips:1", tripRow(1, 0))
	c.isToldOnce(loser, "trips:1", tripRow(1, 0))
}

func TestAMigrationThatCopiesTheTriggersIsNoRestore(t *testing.T) {
	t.Parallel()
	prepare(t, solo).shards[0].exec(`DO $$ DECLARE
		triggers text := (SELECT string_agg(pg_get_triggerdef(oid), ';') FROM pg_trigger WHERE tgrelid = 'trips'::regclass);
	BEGIN
		CREATE TABLE next (LIKE trips INCLUDING ALL);
		ALTER TABLE trips RENAME TO former;
		ALTER TABLE next RENAME TO trips;
		EXECUTE triggers;
		ASSERT freshet.table_restored() IS NULL;
	END $$`)
}
