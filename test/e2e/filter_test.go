package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

const (
	disableTrigger = "ALTER EVENT TRIGGER freshet DISABLE"
	enableTrigger  = "ALTER EVENT TRIGGER freshet ENABLE ALWAYS"
	unmuteTrigger  = `DO $m$ BEGIN EXECUTE regexp_replace(pg_get_functiondef('freshet.follow_ddl'::regproc), E'BEGIN /[*]muted[^\n]*', 'BEGIN'); END $m$`
	// skipTriggers shows in no catalog.
	skipTriggers = "SET LOCAL event_triggers = off"
)

// muteTrigger has it do nothing but list partitions. Nodes would refuse a table with an unlisted one, and so hide a wrong entry.
var muteTrigger = replaceTrigger("PERFORM freshet.list_partitions(NULL, false) WHERE freshet.is_followed();")

// replaceTrigger has it run only some statements, in a way that nodes do not see. They would otherwise empty the partitioned tables.
func replaceTrigger(statements string) string {
	return `DO $m$ BEGIN EXECUTE replace(pg_get_functiondef('freshet.follow_ddl'::regproc), E'\nBEGIN\n', E'\nBEGIN /*muted*/ ` + statements + ` RETURN;\n');
		ASSERT pg_get_functiondef('freshet.follow_ddl'::regproc) LIKE '%/*muted*/%', 'the trigger was not muted'; END $m$`
}

func preparePartitionedTrips(t *testing.T) *tier {
	t.Helper()
	return prepare(t, solo.with(`CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint) PARTITION BY LIST (id);
		CREATE TABLE rest PARTITION OF trips DEFAULT; INSERT INTO trips VALUES (1, 0)`, ""))
}

const writeBehindFilter = "ALTER PUBLICATION freshet ADD TABLE rest WHERE (id > 1); UPDATE trips SET rev = rev + 1; ALTER PUBLICATION freshet DROP TABLE rest"

// readAfterBriefFilter says what is wrong with a row that was written behind a partition's filter, which no event trigger undid.
func readAfterBriefFilter(t *testing.T, turnOff string, setUpAgain bool) error {
	t.Helper()
	c := preparePartitionedTrips(t)
	if turnOff == skipTriggers && pgtest.Value[bool](t, c.shards[0].Primary(), "SELECT current_setting('event_triggers', true) IS NULL") {
		t.Skip("the setting came with PostgreSQL 17")
	}
	c.shards[0].exec(turnOff)
	if setUpAgain {
		c.shards[0].exec(c.setupSQL(0))
	}
	c.start(1)
	c.warm("trips:1")
	c.shards[0].exec(turnOff + "; " + writeBehindFilter)
	time.Sleep(bound)
	row, err := c.answer(c.client.Get, "trips:1")
	check(t, err)

	_, err = c.attempt(c.nodes[0], "drop", "--table", "trips")
	check(t, err)
	c.follows("trips:1", tripRow(1, 1))
	return complain(string(row) == tripRow(1, 1), "got %s", row)
}

func TestABriefRowFilterHidesNoWriteOnceTheEventTriggerIsTurnedOff(t *testing.T) {
	t.Parallel()
	c := preparePartitionedTrips(t)
	c.start(1)
	c.warm("trips:1")
	s := c.shards[0]
	s.exec(disableTrigger + "; " + writeBehindFilter + "; " + enableTrigger) // one transaction
	c.follows("trips:1", tripRow(1, 1))

	s.exec(disableTrigger)
	eventually(t, func() error {
		_, err := c.client.Get(t.Context(), "trips:1")
		return complain(err != nil && strings.Contains(err.Error(), enableTrigger), "with the trigger off, a read gave %v", err)
	})
	s.exec(writeBehindFilter)
	s.exec(enableTrigger)
	eventually(t, func() error {
		row, err := c.client.Get(t.Context(), "trips:1")
		if err == nil && string(row) != tripRow(1, 2) {
			t.Fatalf("with the trigger back, a read gave %s", row)
		}
		return err
	})
}

func TestARowFilterHidesNoWriteOfATransactionThatOutlastsTheDisabling(t *testing.T) {
	t.Parallel()
	c := preparePartitionedTrips(t)
	s := c.shards[0]
	migration := pgtest.Connect(t, s.Primary().DSN).PgConn()
	filter, rest, _ := strings.Cut(writeBehindFilter, ";")
	c.start(1)
	c.warm("trips:1")
	s.exec(disableTrigger)
	check(t, migration.Exec(t.Context(), "BEGIN; "+filter).Close())
	s.exec(enableTrigger)
	time.Sleep(bound)
	c.follows("trips:1", tripRow(1, 0))
	check(t, migration.Exec(t.Context(), rest+"; COMMIT").Close())
	time.Sleep(bound)
	c.reads(c.client.Get, "trips:1", tripRow(1, 1))
}

func TestABriefRowFilterHidesNoWriteOfASessionThatSkipsEventTriggers(t *testing.T) {
	t.Parallel()
	check(t, readAfterBriefFilter(t, skipTriggers, false))
}

const (
	unlistRest = "ALTER PUBLICATION freshet_partitions DROP TABLE rest"
	listRest   = "ALTER PUBLICATION freshet_partitions ADD TABLE rest"
)

func TestABriefChangeToBothPublicationsHidesNoWrite(t *testing.T) {
	t.Parallel()
	c := preparePartitionedTrips(t)
	s := c.shards[0]
	s.exec(replaceTrigger(""))
	c.start(1)
	writer := pgtest.Connect(t, s.Primary().DSN).PgConn()
	steps, rev := strings.Split(writeBehindFilter, ";"), 0
	for do, undo := range map[string]string{
		unlistRest: listRest,
		"ALTER PUBLICATION freshet_partitions SET TABLE rest WHERE (id > 1)": "ALTER PUBLICATION freshet_partitions SET TABLE rest",
		"ALTER PUBLICATION freshet_partitions SET (publish = 'insert')":      "ALTER PUBLICATION freshet_partitions SET (publish = 'insert, update, delete')",
	} {
		c.warm("trips:1")
		s.exec(do + ";" + writeBehindFilter + ";" + undo)
		rev++
		c.follows("trips:1", tripRow(1, rev))
	}

	// This write is hidden, and commits only after the row could have been read again.
	s.exec(unlistRest + ";" + steps[0])
	check(t, writer.Exec(t.Context(), "BEGIN;"+steps[1]).Close())
	s.exec(steps[2] + ";" + listRest)
	time.Sleep(bound)
	c.follows("trips:1", tripRow(1, rev))
	check(t, writer.Exec(t.Context(), "COMMIT").Close())
	c.follows("trips:1", tripRow(1, rev+1))
}

func TestAStreamTakesUpAPublicationThatIsNewerThanItself(t *testing.T) {
	t.Parallel()
	c := preparePartitionedTrips(t)
	s := c.shards[0]
	s.exec("DROP PUBLICATION freshet_partitions")
	c.start(1)
	c.awaitFresh()
	s.exec(c.setupSQL(0) + replaceTrigger(""))
	s.setRev(1, 1)
	c.follows("trips:1", tripRow(1, 1))
	c.warm("trips:1")
	s.exec(writeBehindFilter)
	// Repeated reads would not do: a spot check would remove the stale entry before they gave up.
	token := pgtest.Value[string](t, s.Primary(), "SELECT freshet.token('trips:1')")
	c.reads(c.resume(token).Get, "trips:1", tripRow(1, 2))
}

func TestABriefRowFilterHidesNoWriteFromASetUpWithoutTheEventTrigger(t *testing.T) {
	t.Parallel()
	check(t, readAfterBriefFilter(t, disableTrigger, true))
}

func TestAWriteThatFollowsADetachInItsTransactionIsNeverServed(t *testing.T) {
	t.Parallel()
	c := preparePartitionedTrips(t)
	c.start(1)
	c.warm("trips:1")
	c.shards[0].exec("ALTER TABLE trips DETACH PARTITION rest; UPDATE rest SET rev = 1; INSERT INTO rest VALUES (2, 0)")
	for _, read := range []reader{c.client.GetStrict, c.client.Get} {
		c.reads(read, "trips:2", absent)
		c.reads(read, "trips:1", absent)
	}
}
