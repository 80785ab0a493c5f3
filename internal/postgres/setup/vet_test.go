package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

const (
	unvetted        = "nothing keeps it from adding code"
	withOldSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT; "
	cityAndItsCode  = "; CREATE TYPE city AS ENUM ('oslo'); CREATE FUNCTION number(city) RETURNS bigint LANGUAGE sql RETURN 0"
	castOfCity      = "CREATE CAST (city AS bigint) WITH FUNCTION number AS IMPLICIT"
	nextTable       = "; CREATE TABLE next (LIKE trips INCLUDING ALL) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF next DEFAULT"
	swapInNext      = "ALTER TABLE trips RENAME TO old; ALTER TABLE next RENAME TO trips"
)

func TestARefusedConcurrentIndexIsNeverCommitted(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(1), ownersCode+tripsSQL+`; CREATE TABLE uncached (id int);
		CREATE FUNCTION act(command text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; RETURN 0; END $$;
		CREATE FUNCTION fold(command text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN public.act(command); END $$`)
	for command, want := range map[string]string{
		"SELECT":                               couldRunCode,
		"CREATE INDEX ON public.uncached (id)": couldRunCode,
		"SET CONSTRAINTS ALL IMMEDIATE":        "may not be made immediate",
	} {
		expectError(t, m, "CREATE INDEX CONCURRENTLY noted ON trips ((id + fold('"+command+"')))", want)
		expect(t, m, "to_regclass('noted')", "")
	}
	// A literal's check runs while the command is parsed, with no restriction.
	pgtest.Exec(t, m, "CREATE DOMAIN nesting AS int CHECK (act('CREATE INDEX ON public.uncached (id)') = 0)")
	expectError(t, m, "CREATE INDEX CONCURRENTLY noted ON trips ((id + note())) WHERE '{1}'::nesting[] IS NOT NULL", couldRunCode)
	expect(t, m, "to_regclass('noted')", "")
	for _, migration := range []string{
		"CREATE INDEX CONCURRENTLY plain ON trips (lower(status))",
		"CREATE INDEX CONCURRENTLY IF NOT EXISTS plain ON trips (lower(status))",
		"REINDEX TABLE CONCURRENTLY trips",
		"CREATE INDEX CONCURRENTLY ON uncached ((id + note()))",
		"SET CONSTRAINTS ALL IMMEDIATE; CREATE INDEX /* not concurrently */ ON trips (status); SET CONSTRAINTS ALL IMMEDIATE",
	} {
		pgtest.Exec(t, m, migration)
	}
	expect(t, m, "SELECT count(*) FROM freshet.chores", "0")
}

func TestAnOldSnapshotHidesNoCodeFromAMigration(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(1), ownersCode+partitioned+cityAndItsCode+nextTable+"; CREATE TABLE late (LIKE trips)")
	old := pgtest.Connect(t, m.DSN)
	run(t, old, asOwner)
	for _, c := range []struct{ meanwhile, migration, state string }{
		{"CREATE FUNCTION newer() RETURNS int LANGUAGE sql IMMUTABLE RETURN 0", "CREATE INDEX ON early ((id + newer()))", "40001"},
		{"CREATE INDEX ON late ((id + note()))", "ALTER TABLE trips ATTACH PARTITION late DEFAULT", "25000"},
		{"CREATE STATISTICS ON (id + note()) FROM leaf", swapInNext, "25000"},
		{castOfCity, "ALTER TABLE trips ADD city city", "40001"},
		{"DROP CAST (city AS bigint); ALTER TABLE trips ADD city city", castOfCity, "25000"},
	} {
		run(t, old, withOldSnapshot)
		pgtest.Exec(t, m, asOwner+c.meanwhile)
		expectState(t, old, c.migration, c.state)
	}
	run(t, old, withOldSnapshot+`ALTER TABLE trips ADD home city; CREATE INDEX ON trips (home); SAVEPOINT s;
		CREATE TABLE newest (LIKE trips); ALTER TABLE trips ATTACH PARTITION newest DEFAULT; COMMIT`)
}

// noTriggers is a store whose migrations lock nothing for the interlock's sake.
func noTriggers() config.Spec {
	spec := specOf(1)
	spec.Shards[0].Interlock = config.InterlockOff
	return spec
}

func TestTwoTransactionsDoNotTogetherGiveATableCode(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, noTriggers(), ownersCode+partitioned+cityAndItsCode+nextTable)
	first, second := pgtest.Connect(t, m.DSN), pgtest.Connect(t, m.DSN)
	for _, halves := range [][2]string{{"CREATE STATISTICS ON (id + note()) FROM leaf", swapInNext}, {castOfCity, "ALTER TABLE trips ADD city city"}} {
		for i := range halves {
			run(t, first, "BEGIN;"+asOwner+halves[i])
			expectState(t, second, "BEGIN; SET LOCAL lock_timeout = 1;"+asOwner+halves[1-i], "55P03")
			run(t, first, "ROLLBACK")
		}
	}
}

func TestASchemaIsNotRenamedUnderAMovesRead(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, noTriggers(), ownersCode+tripsSQL)
	pgtest.Exec(t, m, "ALTER DATABASE postgres OWNER TO app")
	mover := pgtest.Connect(t, m.DSN)
	run(t, mover, "BEGIN; SELECT freshet.lock_tables_to_move()")
	const rename = asOwner + "ALTER SCHEMA public RENAME TO aside"
	expectError(t, m, "SET lock_timeout = 1;"+rename, "lock timeout")
	run(t, mover, "COMMIT")
	pgtest.Exec(t, m, rename)
}

func TestAnOwnerWhomNothingVetsMustBeTrustedByTheReader(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), "CREATE ROLE mover; CREATE ROLE landlord;"+ownersCode+tripsSQL)
	read := func(role string) string { return "SET ROLE " + role + "; SELECT freshet.require_readable('trips')" }
	pgtest.Exec(t, m, read("mover"))
	pgtest.Exec(t, m, "GRANT freshet TO app")
	expectError(t, m, read("mover"), "GRANT mover TO app")
	pgtest.Exec(t, m, "DROP EVENT TRIGGER freshet_lift;"+read("freshet"))
	expectError(t, m, "ALTER DATABASE postgres OWNER TO landlord;"+read("freshet"), "role landlord owns schema public")
}

func TestNoCachedTableGetsAnAncestorWhoseKeyHasCode(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, noTriggers(), ownersCode+partitioned+`; CREATE TABLE top (LIKE trips) PARTITION BY RANGE ((id + note()));
		CREATE TABLE middle (LIKE trips) PARTITION BY RANGE (id)`)
	expectError(t, m, asOwner+"ALTER TABLE top ATTACH PARTITION trips DEFAULT", couldRunCode)
	old := pgtest.Connect(t, m.DSN)
	run(t, old, withOldSnapshot+asOwner)
	pgtest.Exec(t, m, asOwner+"ALTER TABLE middle ATTACH PARTITION trips DEFAULT")
	expectState(t, old, "ALTER TABLE top ATTACH PARTITION middle DEFAULT", "42501")
}

func TestASchemasOwnerAndGrantsChangeBesideOtherWork(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(1), ownersCode+partitioned)
	other := pgtest.Connect(t, m.DSN)
	run(t, other, "BEGIN; INSERT INTO trips VALUES (1)")
	pgtest.Exec(t, m, "SET lock_timeout = '5s'; ALTER SCHEMA public OWNER TO app")
	run(t, other, "COMMIT;"+withOldSnapshot)
	pgtest.Exec(t, m, "INSERT INTO trips VALUES (2)")
	run(t, other, "GRANT USAGE ON SCHEMA public TO freshet; ALTER TABLE trips ADD fare int; COMMIT")
}

func TestSerializableTransactionsMakeIndexesSideBySide(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(1), 0)
	first, second := pgtest.Connect(t, m.DSN), pgtest.Connect(t, m.DSN)
	const begin = "BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE INDEX /* not concurrently */ "
	run(t, first, begin+"one ON trips (status)")
	run(t, second, begin+"other ON trips (status)")
	run(t, first, "COMMIT")
	run(t, second, "COMMIT")
}
