package setup_test

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const (
	// withNewcomers gives a role that is no superuser the table trips, and tables that could bring it rows.
	withNewcomers = `CREATE ROLE job; GRANT CREATE ON SCHEMA public TO job; CREATE SCHEMA side AUTHORIZATION job; SET ROLE job;` + partitioned + `;
		CREATE TABLE late (LIKE trips INCLUDING ALL); CREATE TABLE keyless (LIKE trips); CREATE TABLE side.trips (LIKE trips, CONSTRAINT side_key PRIMARY KEY (id));
		CREATE TABLE deep (LIKE trips INCLUDING ALL) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF deep DEFAULT`
	attachLate = "ALTER TABLE trips ATTACH PARTITION late DEFAULT"
	setAside   = "ALTER TABLE trips RENAME TO old; "
	clearMoved = asMover + "DELETE FROM trips WHERE id % 8 = 0"
)

// arrivals are the migrations by which those bring their rows.
var arrivals = []string{
	attachLate,
	"ALTER TABLE trips ATTACH PARTITION deep DEFAULT",
	"ALTER TABLE trips DROP CONSTRAINT trips_pkey; " + attachLate,
	setAside + "ALTER TABLE late RENAME TO trips",
	setAside + "ALTER TABLE side.trips SET SCHEMA public",
	setAside + "ALTER TABLE keyless RENAME TO trips",
}

func loadNewcomers(id int) string {
	return fmt.Sprintf("INSERT INTO late VALUES (%d); INSERT INTO keyless VALUES (%[1]d); INSERT INTO side.trips VALUES (%[1]d); INSERT INTO deep VALUES (%[1]d)", id)
}

const emptyNewcomers = "DELETE FROM late; DELETE FROM keyless; DELETE FROM side.trips; DELETE FROM deep"

// migrateBeside runs each of the arrivals and undoes it. Its table gets a row after the migration's snapshot was taken.
func migrateBeside(t *testing.T, m *pgshard.Member, begin, end string, id int, want string) {
	t.Helper()
	conn, loader := pgtest.Connect(t, m.DSN), pgtest.Connect(t, m.DSN)
	for _, arrival := range arrivals {
		run(t, loader, emptyNewcomers)
		run(t, conn, "BEGIN ISOLATION LEVEL "+begin+"; SELECT")
		run(t, loader, loadNewcomers(id))
		if _, err := conn.Exec(t.Context(), arrival+end+"; SET CONSTRAINTS ALL IMMEDIATE"); postgres.SQLState(err) != want {
			t.Errorf("with row %d, at %s, %s gave %v, want %q", id, begin, arrival, err, want)
		}
		run(t, conn, "ROLLBACK")
	}
}

func TestNoMigrationBringsARowOfABucketThatIsLeaving(t *testing.T) {
	t.Parallel()
	// The nodes' role may read a superuser's tables with no more checks, which Freshet cannot make under an old snapshot.
	eitherWay(t, withNewcomers+"; RESET ROLE; REASSIGN OWNED BY job TO CURRENT_USER", func(t *testing.T, m *pgshard.Member, end string) {
		closeBuckets(t, m, "{0}")
		for _, begin := range []string{"READ COMMITTED", "REPEATABLE READ"} {
			migrateBeside(t, m, begin+"; SET LOCAL freshet.mover = on", end, 104, "FR003")
		}
		migrateBeside(t, m, "REPEATABLE READ", end, 104, "FR003")
		release(t, m, "{0}")
		for _, begin := range []string{"READ COMMITTED", "READ COMMITTED; SET LOCAL freshet.check_rows = off", "REPEATABLE READ", "SERIALIZABLE"} {
			migrateBeside(t, m, begin, end, 104, "FR003")
		}
		migrateBeside(t, m, "REPEATABLE READ", end, 106, "")
		migrateBeside(t, m, "REPEATABLE READ; SET LOCAL freshet.mover = on", end, 104, "")
	})
}

func TestAnOwnersPartitionIsReadAsItIsNowAndStaysAsItWas(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), withNewcomers)
	pgtest.Exec(t, m, "GRANT job TO freshet; INSERT INTO late VALUES (106)")
	const begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL ROLE job; SELECT"
	job := pgtest.Connect(t, m.DSN)
	run(t, job, begin)
	// The snapshot does not even show that the shard has had this bucket.
	pgtest.Exec(t, m, "SELECT freshet.seize('{1}'); INSERT INTO late VALUES (105)")
	release(t, m, "{1}")
	expectState(t, job, attachLate, "FR003")
	pgtest.Exec(t, m, "DELETE FROM late WHERE id = 105")
	run(t, job, "ROLLBACK;"+begin+";"+attachLate+"; COMMIT")
	expect(t, m, isConfined+", (SELECT count(*) FROM pg_constraint WHERE conrelid = 'late'::regclass AND contype = 'c')", "(t,0)")
}

func TestALargeTableIsReadIfABucketHasLeft(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), tripsSQL+"; CREATE TABLE next (LIKE trips INCLUDING ALL); INSERT INTO next VALUES (104)")
	release(t, m, "{0}")
	// Empty pages count as much as full ones.
	pgtest.Exec(t, m, `DO $$ BEGIN EXECUTE format('COPY (SELECT WHERE false) TO PROGRAM %L', 'truncate -s 257M ' || pg_relation_filepath('next')); END $$`)
	expect(t, m, "pg_relation_size('next') > pg_size_bytes('256 MB')", "true")
	expectError(t, m, setAside+"ALTER TABLE next RENAME TO trips", "FR003")
}

func TestATableThatCannotBeCheckedDoesNotComeInOnceABucketHasLeft(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	release(t, m, "{0}")
	for _, columns := range []string{"104 AS nr", "gen_random_uuid() AS id"} {
		swap := "BEGIN; DROP TABLE trips; CREATE TABLE trips AS SELECT " + columns + "; ROLLBACK"
		expectError(t, m, swap, "cannot be checked")
		pgtest.Exec(t, m, asMover+swap)
	}
}

func TestNoTableInheritsFromOneWhoseBucketsMove(t *testing.T) {
	t.Parallel()
	const refusal = "heir inherits from public.trips"
	eitherWay(t, tripsSQL+"; CREATE TABLE heir () INHERITS (trips); INSERT INTO heir VALUES (8)", func(t *testing.T, m *pgshard.Member, end string) {
		expectError(t, m, "SELECT freshet.close('{0}')", refusal)
		pgtest.Exec(t, m, "ALTER TABLE heir NO INHERIT trips"+end)
		release(t, m, "{0}")
		for _, migration := range []string{
			"ALTER TABLE heir INHERIT trips",
			"DROP TABLE heir; CREATE TABLE heir () INHERITS (trips)",
			"CREATE TABLE next (LIKE trips INCLUDING ALL); ALTER TABLE heir INHERIT next; " + setAside + "ALTER TABLE next RENAME TO trips",
		} {
			expectError(t, m, migration+end, refusal)
		}
	})
}

func TestATableWhoseTriggersAreDroppedTakesNoWriteInAReleasedBucket(t *testing.T) {
	t.Parallel()
	m := startPartitioned(t)
	release(t, m, "{0}")
	pgtest.Exec(t, m, "DROP TRIGGER freshet_insert ON trips")
	expectError(t, m, "INSERT INTO early VALUES (8)", "FR003")
	pgtest.Exec(t, m, "INSERT INTO trips VALUES (2); SELECT freshet.publish()")
	expect(t, m, isConfined+", ("+countBars+")", "(t,0)")
}

func TestAReleaseFailsIfTheTriggersWentDuringItsDrain(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	migration := pgtest.Connect(t, m.DSN)
	run(t, migration, "BEGIN; DROP TRIGGER freshet_insert ON trips")
	closeBuckets(t, m, "{0}")
	released := make(chan error, 1)
	go func() { released <- m.Exec(t.Context(), "SELECT freshet.release('{0}')") }()
	awaitBlocked(t, m, "release")
	run(t, migration, "COMMIT")
	if err := <-released; err == nil || !strings.Contains(err.Error(), "lacks Freshet's triggers") {
		t.Errorf("the release gave %v", err)
	}
}

func TestNoBucketIsClosedWhileATableHasNeitherKeyNorTriggers(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	pgtest.Exec(t, m, "DROP TABLE trips; CREATE TABLE trips (id bigint)")
	expectError(t, m, "SELECT freshet.close('{0}')", "lacks Freshet's triggers")
}

func TestAMoverDeletesNoRowThatCameInUnseen(t *testing.T) {
	t.Parallel()
	for name, migration := range map[string]string{
		"attached":   attachLate,
		"reattached": "ALTER TABLE trips ATTACH PARTITION former FOR VALUES FROM (100) TO (200)",
		"loaded":     "ALTER TABLE early DISABLE TRIGGER ALL; INSERT INTO early VALUES (8); ALTER TABLE early ENABLE TRIGGER ALL",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startWithSchema(t, specOf(2), partitioned+`; CREATE TABLE late (LIKE trips); INSERT INTO late VALUES (104);
				CREATE TABLE former PARTITION OF trips FOR VALUES FROM (100) TO (200); INSERT INTO trips VALUES (0), (112)`)
			pgtest.Exec(t, m, dropEventTriggers+"; ALTER TABLE trips DETACH PARTITION former")
			release(t, m, "{0}")
			pgtest.Exec(t, m, migration)
			expectError(t, m, clearMoved, "first run SELECT freshet.publish()")
			expectError(t, m, "SELECT freshet.publish()", "FR003")
			pgtest.Exec(t, m, asMover+"SELECT freshet.publish()")
			pgtest.Exec(t, m, clearMoved)
		})
	}
}

// lastStep returns the statement with which the manual ends a move.
func lastStep(t *testing.T) string {
	t.Helper()
	manual, err := os.ReadFile("../../../docs/resharding.md")
	shardtest.Must(t, err)
	step := regexp.MustCompile("(?m)^7\\. .*`(DELETE FROM trips [^`]*)`").FindSubmatch(manual)
	if step == nil {
		t.Fatal("step 7 has no statement")
	}
	return asMover + string(step[1])
}

func TestTheManualsLastStepDeletesNoRowOfATableThatCameInUnseen(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ migration, remedy string }{
		"renamed":   {setAside + "ALTER TABLE next RENAME TO trips", asMover + "SELECT freshet.publish()"},
		"recreated": {"DROP TABLE trips; CREATE TABLE trips (LIKE next INCLUDING ALL); INSERT INTO trips TABLE next", asMover + "SELECT freshet.publish()"},
		"an heir":   {"ALTER TABLE next INHERIT trips", "ALTER TABLE next NO INHERIT trips"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startWithSchema(t, specOf(2), tripsSQL+"; INSERT INTO trips VALUES (0), (2); CREATE TABLE next (LIKE trips INCLUDING ALL); INSERT INTO next VALUES (2), (400)")
			release(t, m, "{0,4}")
			pgtest.Exec(t, m, dropEventTriggers+";"+c.migration)
			expectError(t, m, lastStep(t), "first run SELECT freshet.publish()")
			expect(t, m, "SELECT count(*) FROM trips WHERE id = 400", "1")
			pgtest.Exec(t, m, c.remedy)
			pgtest.Exec(t, m, lastStep(t))
			expect(t, m, "SELECT array_agg(id) FROM trips", "{2}")
		})
	}
}

// A script that was written for release 0.6 does not call freshet.may_delete.
func TestATableThatIsSwappedInUnseenKeepsItsRows(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), tripsSQL+"; CREATE TABLE next (LIKE trips INCLUDING ALL); INSERT INTO next VALUES (104)")
	release(t, m, "{0}")
	pgtest.Exec(t, m, dropEventTriggers+";"+setAside+"ALTER TABLE next RENAME TO trips")
	var lost error
	if m.Exec(t.Context(), clearMoved) == nil {
		lost = errors.New("a row that no receipt has was deleted")
	}
	knownbug.Expect(t, "unseen-swap", lost)
}

func TestATakeCountsNoRowThatAFailoverWouldLose(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, to, partitioned+";"+setup.SQL(specOf(2), 1, pgshard.TierRole))
	const row = "INSERT INTO trips VALUES (0, 'live')"
	pgtest.Exec(t, from, row)
	pgtest.Exec(t, to, asMover+"ALTER TABLE early SET UNLOGGED;"+row)
	take := release(t, from, "{0}")
	for _, checks := range []string{"on", "off"} {
		expectError(t, to, "SET freshet.check_rows = "+checks+";"+take, "run ALTER TABLE public.early SET LOGGED")
	}
	pgtest.Exec(t, to, "ALTER TABLE early SET LOGGED")
	shardtest.Must(t, to.Exec(t.Context(), take))
}

func TestAPartitionWithRowsStaysLoggedAfterATake(t *testing.T) {
	t.Parallel()
	m := startPartitioned(t)
	pgtest.Exec(t, m, asMover+"INSERT INTO trips VALUES (1)")
	pgtest.Exec(t, m, takeUnchecked)
	expectError(t, m, "ALTER TABLE early SET UNLOGGED", "part of a publication")
	pgtest.Exec(t, m, "CREATE TABLE fresh PARTITION OF trips FOR VALUES FROM (1000) TO (2000)")
	pgtest.Exec(t, m, "ALTER TABLE fresh SET UNLOGGED")
}

func TestNoChangeOfTheRoutingColumnPutsARowInAReleasedBucket(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), tripsSQL+"; INSERT INTO trips VALUES (2)")
	release(t, m, "{0}")
	conn := pgtest.Connect(t, m.DSN)
	expectState(t, conn, withOldSnapshot+"ALTER TABLE trips ALTER id TYPE int USING id * 4", "FR003")
	run(t, conn, withOldSnapshot+"ALTER TABLE trips ALTER id TYPE int; COMMIT")
	expect(t, m, isConfined, "true")
}

func TestASetUpWithNoSuperuserReadsWhatAnOldSnapshotLacks(t *testing.T) {
	t.Parallel()
	m, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(2)
	const asAdmin = "SET SESSION AUTHORIZATION admin;"
	pgtest.Exec(t, m, "CREATE ROLE admin; ALTER DATABASE postgres OWNER TO admin;"+withNewcomers+"; RESET ROLE; GRANT job TO admin")
	pgtest.Exec(t, m, asAdmin+setup.SQL(spec, 0, pgshard.TierRole))
	release(t, m, "{0}")
	conn := pgtest.Connect(t, m.DSN)
	run(t, conn, asAdmin)
	run(t, conn, withOldSnapshot)
	pgtest.Exec(t, m, "INSERT INTO late VALUES (104)")
	expectState(t, conn, attachLate+"; SELECT freshet.publish()", "FR003")
	pgtest.Exec(t, m, "UPDATE late SET id = 106")
	run(t, conn, withOldSnapshot+attachLate+"; SELECT freshet.publish(); COMMIT")
	expect(t, m, isConfined, "true")
}
