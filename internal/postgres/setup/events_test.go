package setup_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// expectState expects a query to fail, and ends its transaction.
func expectState(t *testing.T, conn *pgx.Conn, sql, want string) {
	t.Helper()
	if _, err := conn.Exec(t.Context(), sql); postgres.SQLState(err) != want {
		t.Errorf("%s: got %v, want SQLSTATE %s", sql, err, want)
	}
	run(t, conn, "ROLLBACK")
}

func startWithSchema(t *testing.T, spec config.Spec, ddl string) *pgshard.Member {
	t.Helper()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, ddl)
	pgtest.Exec(t, m, setup.SQL(spec, 0, pgshard.TierRole))
	return m
}

func TestAMigrationFailsIfItsTriggersCannotBePutBack(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	run(t, pgtest.Connect(t, m.DSN), "BEGIN; SELECT freshet.seize('{1}')")
	expectError(t, m, "SET lock_timeout = 1; ALTER TABLE trips ALTER id TYPE int", "lock timeout")
	expect(t, m, isConfined, "true")
}

func TestATableWithPendingChecksIsFinishedAtTheCommit(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, shardtest.SpecOf(t, 2, byRider), ownersCode+ridersTrips+` PARTITION BY LIST (id); ALTER TABLE trips REPLICA IDENTITY FULL;
		CREATE TABLE riders (id bigint PRIMARY KEY); INSERT INTO riders VALUES (1), (2)`)
	const (
		load   = asOwner + "CREATE TABLE late (LIKE trips INCLUDING ALL, FOREIGN KEY (rider) REFERENCES riders INITIALLY DEFERRED); INSERT INTO late VALUES "
		attach = "; ALTER TABLE trips ATTACH PARTITION late DEFAULT; INSERT INTO trips VALUES (9, 2)"
		swap   = "; DROP TABLE trips; ALTER TABLE late RENAME TO trips; RESET SESSION AUTHORIZATION"
	)
	expectError(t, m, load+"(1, 1)"+attach, "late has a row with rider = 1")
	for _, end := range []string{"", "; SET CONSTRAINTS ALL IMMEDIATE"} {
		pgtest.Exec(t, m, load+"(1, 2)"+attach+end)
		expect(t, m, isConfined+", freshet.seal() <> 0, freshet.logs_old('late'::regclass, '{rider}')", "(t,t,t)")
		pgtest.Exec(t, m, "DROP TABLE late")
	}
	expectError(t, m, load+"(1, 2)"+swap+"; SET session_replication_role = replica; INSERT INTO trips VALUES (2, 1)", "trips has a row with rider = 1")
	expectError(t, m, load+"(1, 2); DECLARE c CURSOR FOR TABLE late"+swap, "close its cursors")
	pgtest.Exec(t, m, load+"(1, 2)"+swap)
	expect(t, m, isConfined+", (SELECT count(*) FROM freshet.chores)", "(t,0)")
}

func TestAMigrationThatCannotSeeACachedTableAsItIsFails(t *testing.T) {
	t.Parallel()
	m := startPartitioned(t)
	old := pgtest.Connect(t, m.DSN)
	for _, c := range []struct{ before, meanwhile, then string }{
		{"", "CREATE TABLE late PARTITION OF trips DEFAULT", "ALTER TABLE late DISABLE TRIGGER ALL"},
		{"", "CREATE UNIQUE INDEX other ON late (id); ALTER TABLE late REPLICA IDENTITY USING INDEX other", "DROP INDEX other"},
		{"DROP TABLE trips; CREATE TABLE trips (id bigint NOT NULL)", "ALTER TABLE trips ADD PRIMARY KEY (id)", "ALTER TABLE trips DROP CONSTRAINT trips_pkey"},
		{"", "DROP TABLE trips; " + tripsSQL, "ALTER TABLE trips DROP CONSTRAINT trips_pkey"},
		{"", setup.SQL(specOf(2), 0, pgshard.TierRole), "ALTER TABLE trips ADD note text"},
	} {
		pgtest.Exec(t, m, c.before)
		run(t, old, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
		pgtest.Exec(t, m, c.meanwhile)
		run(t, old, "CREATE TABLE notes (id int); ALTER TABLE notes ALTER id TYPE bigint; DROP TABLE notes")
		expectState(t, old, c.then, "40001")
	}
}

func TestATableIsNotPublishedWhileAnotherMigrationMakesItUnfit(t *testing.T) {
	t.Parallel()
	m := startPartitioned(t)
	pgtest.Exec(t, m, "CREATE TABLE late PARTITION OF trips DEFAULT; ALTER TABLE late REPLICA IDENTITY NOTHING")
	shardtest.Must(t, overlap(t, m, "BEGIN; ALTER TABLE early REPLICA IDENTITY NOTHING", "BEGIN; ALTER TABLE late REPLICA IDENTITY DEFAULT"))
	pgtest.Exec(t, m, "UPDATE trips SET status = ''")
}

func TestAPublishThatHasWaitedDoesNotUndoAnothers(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, shardtest.SpecOf(t, 1, "trips", "users"), tripsSQL+"; CREATE TABLE users (id int PRIMARY KEY)")
	pgtest.Exec(t, m, dropEventTriggers)
	const unfit = "BEGIN; ALTER TABLE %s REPLICA IDENTITY NOTHING; SELECT freshet.publish()"
	shardtest.Must(t, overlap(t, m, fmt.Sprintf(unfit, "trips"), fmt.Sprintf(unfit, "users")))
	pgtest.Exec(t, m, "UPDATE trips SET status = ''")
}

func TestARoutingColumnIsRetypedHoweverTheCommandIsSent(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), tripsSQL+`; INSERT INTO trips VALUES (0); CREATE TABLE notes (id int);
		CREATE FUNCTION noting(id bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN ALTER TABLE public.notes ALTER id TYPE int; RETURN id; END $$;
		CREATE PROCEDURE widen(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('ALTER TABLE %I ALTER "id" TYPE bigint', name); END $$`)
	const widen, other = "ALTER TABLE trips ALTER id TYPE bigint", "ALTER TABLE notes ALTER id TYPE int"
	for _, sql := range []string{
		"CALL widen('notes'); CALL widen('trips'); CALL widen('trips')",
		widen + " USING noting(id)",
		"ALTER TABLE -- ; it's\npostgres.public.trips ALTER /* a /* b; */ " + other + "; */ id TYPE int",
		`SELECT ';` + other + `', E'\';` + other + `', $a$ '$$; ` + other + ` $a$; ` + widen + "; " + other,
		"BEGIN; " + other + "; COMMIT; " + widen + "; ALTER TABLE IF EXISTS legacy ADD note text",
		"BEGIN; " + other + "; ROLLBACK; " + widen + "; ALTER TABLE IF EXISTS legacy ADD note text",
	} {
		t.Log(sql)
		pgtest.Exec(t, m, sql)
		expectError(t, m, "INSERT INTO trips VALUES (1)", "FR003")
		expect(t, m, isConfined, "true")
	}
}

func TestALongMigrationsTextIsReadOnce(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), tripsSQL+"; CREATE TABLE notes (id int)")
	const other = "ALTER TABLE notes ALTER id TYPE int;"
	for _, aside := range []string{"CREATE EXTENSION IF NOT EXISTS plpgsql", "SAVEPOINT s;" + other + "ROLLBACK TO s", other + "RESET ALL; SET track_functions = 'all'"} {
		conn := pgtest.Connect(t, m.DSN)
		run(t, conn, "BEGIN; SET track_functions = 'all';"+aside+"; ALTER TABLE trips ALTER id TYPE int;"+strings.Repeat(other, 30))
		if calls := ask[int](t, conn, "SELECT max(calls) FROM pg_stat_xact_user_functions WHERE funcname IN ('statements', 'meant', 'mend')"); calls > 2 {
			t.Errorf("after %s, one statement on a cached table cost %d calls of a function", aside, calls)
		}
		run(t, conn, "ROLLBACK")
	}
}

func TestAFunctionCannotGiveAnIdentityThatStopsUpdates(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(1), tripsSQL+`; CREATE PUBLICATION audit FOR TABLE trips (id);
		CREATE PROCEDURE widen() LANGUAGE plpgsql AS $$ BEGIN ALTER TABLE trips REPLICA IDENTITY FULL; END $$`)
	expectError(t, m, "CALL widen()", "publication audit")
}

func startWithLabels(t *testing.T) (m *pgshard.Member, script string) {
	t.Helper()
	spec := specOf(2)
	spec.Tables[0].Routing = byCRC
	return startWithSchema(t, spec, "CREATE TYPE city AS ENUM ('oslo'); CREATE TABLE trips (id city PRIMARY KEY)"), setup.SQL(spec, 0, pgshard.TierRole)
}

const renameAway = "ALTER TYPE city RENAME VALUE 'oslo' TO 'rome'"

func TestARenamedLabelWaitsForItsWriters(t *testing.T) {
	t.Parallel()
	m, _ := startWithLabels(t)
	if err := overlap(t, m, "BEGIN; INSERT INTO trips VALUES ('oslo')", renameAway); postgres.SQLState(err) != "FR003" {
		t.Errorf("got %v", err)
	}
	run(t, pgtest.Connect(t, m.DSN), "BEGIN; DELETE FROM trips")
	pgtest.Exec(t, m, "SET lock_timeout = '1s'; ALTER TYPE city ADD VALUE 'paris'")
	expect(t, m, isConfined, "true")
}

func TestALabelThatIsRenamedUnseenLeavesItsTableUnchecked(t *testing.T) {
	t.Parallel()
	m, script := startWithLabels(t)
	pgtest.Exec(t, m, "INSERT INTO trips VALUES ('oslo'); "+dropEventTriggers+"; "+renameAway)
	for _, sql := range []string{"SELECT freshet.publish()", "CALL freshet.confine()", script} {
		expectError(t, m, sql, "has a row with id = rome")
		expect(t, m, isConfined, "false")
	}
	pgtest.Exec(t, m, "ALTER TYPE city RENAME VALUE 'rome' TO 'kyiv'; CALL freshet.confine()")
	expect(t, m, isConfined, "true")
}

func TestPublishReadsAPartitionThatKeptItsTruncateTrigger(t *testing.T) {
	t.Parallel()
	spec := specOf(2)
	spec.Tables = append(spec.Tables, config.Table{Name: "other", Routing: byCRC})
	m := startWithSchema(t, spec, partitioned+"; CREATE TABLE other (LIKE trips INCLUDING ALL) PARTITION BY RANGE (id); CREATE TABLE late PARTITION OF other DEFAULT")
	pgtest.Exec(t, m, dropEventTriggers+"; INSERT INTO other SELECT n FROM generate_series(100, 120) n WHERE freshet.owns_row('other', n)")
	expectError(t, m, "ALTER TABLE other DETACH PARTITION late; ALTER TABLE trips ATTACH PARTITION late DEFAULT; SELECT freshet.publish()", "late has a row")
	pgtest.Exec(t, m, "ALTER TABLE trips DETACH PARTITION early; INSERT INTO early VALUES (1); ALTER TABLE trips ATTACH PARTITION early DEFAULT")
	expectError(t, m, "SELECT freshet.publish()", "early has a row")
	expectError(t, m, setup.SQL(spec, 0, pgshard.TierRole), "has a row with id = 1")
	expect(t, m, isConfined, "false")
}

func TestEachTableHasRangesOfItsOwnType(t *testing.T) {
	t.Parallel()
	spec := specOf(2)
	spec.Routing = keyspace.Routing{By: keyspace.Range, Buckets: 2, Bounds: []string{"1000"}}
	spec.Tables = append(spec.Tables, config.Table{Name: "days", Routing: config.TableRouting{By: keyspace.Range, Bounds: []string{"2026-01-01"}}})
	m := startWithSchema(t, spec, tripsSQL+"; CREATE TABLE days (id date PRIMARY KEY); INSERT INTO trips VALUES (1); INSERT INTO days VALUES ('2025-01-01')")
	expectError(t, m, "INSERT INTO trips VALUES (1000)", "FR003")
	expectError(t, m, "INSERT INTO days VALUES ('2026-01-01')", "FR003")
}

// These are the casts that PostgreSQL had before 8.3, and that old applications put back.
func TestImplicitCastsToTextStopNothing(t *testing.T) {
	t.Parallel()
	ddl, spec := partitioned+"; CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE cars (id int PRIMARY KEY)", specOf(2)
	for kind := range strings.FieldsSeq("smallint integer bigint oid real float8 numeric date time timetz timestamp timestamptz interval") {
		ddl += fmt.Sprintf("; CREATE CAST (%s AS text) WITH INOUT AS IMPLICIT", kind)
	}
	spec.Tables = append(spec.Tables, config.Table{Name: "users", Routing: byCRC}, config.Table{Name: "cars", Routing: config.TableRouting{By: keyspace.Hash, Function: "xxhash64"}})
	m := startWithSchema(t, spec, ddl)
	pgtest.Exec(t, m, write+"; ALTER TABLE users ALTER id TYPE bigint; INSERT INTO cars SELECT n FROM generate_series(1, 9) n WHERE freshet.owns_row('cars', n)")
	expectTokenOfKey(t, pgtest.Connect(t, m.DSN), "trips:0")
	release(t, m, "{0}")
	expect(t, m, isConfined+", freshet.seal() <> 0", "(t,t)")
}

func TestAnUpgradeReadsOnlyPartitionsThatNoEventTriggerWatched(t *testing.T) {
	t.Parallel()
	earlier := released.Format4.SetUp(t, 0)
	for _, watched := range []bool{true, false} {
		m, script := pgtest.Start(t, pgtest.Options{}).Primary(), setup.SQL(specOf(2), 0, pgshard.TierRole)
		pgtest.Exec(t, m, partitioned)
		pgtest.Exec(t, m, earlier)
		pgtest.Exec(t, m, asMover+"INSERT INTO trips VALUES (1)")
		if watched {
			pgtest.Exec(t, m, script)
		} else {
			pgtest.Exec(t, m, dropEventTriggers)
			expectError(t, m, script, "has a row with id = 1")
		}
		expect(t, m, isConfined, fmt.Sprint(watched))
	}
}
