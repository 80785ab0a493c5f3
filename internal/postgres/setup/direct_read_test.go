package setup_test

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestNoCodeOfTheNodesRoleIsAddedUnderAMovesRead(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), "CREATE ROLE mover;"+ownersCode+partitioned+"; GRANT SELECT ON trips TO mover")
	pgtest.Exec(t, m, moversGrants(t)+"ALTER FUNCTION note OWNER TO freshet")
	mover, owner := pgtest.Connect(t, m.DSN), pgtest.Connect(t, m.DSN)
	const asMoversRole = "SET SESSION AUTHORIZATION mover; "
	run(t, mover, asMoversRole+"BEGIN; SELECT freshet.contents('{0}')")
	run(t, owner, asOwner+"CREATE INDEX ON trips (lower(status)); SET statement_timeout = '1min'")
	for _, migration := range []string{
		"CREATE INDEX ON trips (status) WHERE note() = 0",
		"CREATE INDEX ON early (status) WHERE note() = 0",
		"CREATE STATISTICS ON (id + note()) FROM early",
		"CREATE TABLE late (LIKE trips); CREATE INDEX ON late ((id + note())); ALTER TABLE trips ATTACH PARTITION late DEFAULT",
	} {
		expectState(t, owner, "BEGIN; SET LOCAL lock_timeout = 1;"+migration, "55P03")
	}
	run(t, mover, "COMMIT")
	run(t, owner, "CREATE INDEX CONCURRENTLY ON early (status) WHERE note() = 0")
	expectError(t, m, asMoversRole+"SELECT freshet.contents('{0}')", "role freshet could run code")

	// A mover reads such an owner's table only if it trusts that owner too.
	pgtest.Exec(t, m, "GRANT freshet TO app")
	run(t, mover, "BEGIN; LOCK freshet.direct_reads, trips IN ACCESS SHARE MODE")
	run(t, owner, "CREATE INDEX ON trips (status) WHERE note() = 0")
}

func TestAReadGetsNoRowsOrCodeOfATableThatTakesTheNameMeanwhile(t *testing.T) {
	t.Parallel()
	const admin = "CREATE ROLE admin IN ROLE pg_read_all_stats; GRANT CREATE ON DATABASE postgres TO admin; GRANT app TO admin WITH SET false;"
	for name, c := range map[string]struct{ grants, setUp, reader string }{
		"as its owner":                {"", "postgres", "postgres"},
		"as its owner, with no right": {admin, "admin", "admin"},
		"directly":                    {"CREATE ROLE mover; GRANT mover TO app; GRANT pg_read_all_data TO mover;", "postgres", "mover"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := pgtest.Start(t, pgtest.Options{}).Primary()
			pgtest.Exec(t, m, ownersCode+tripsSQL+"; INSERT INTO trips VALUES (0)")
			pgtest.Exec(t, m, c.grants+`CREATE SCHEMA next; CREATE TABLE next.trips (LIKE trips); GRANT USAGE ON SCHEMA next TO PUBLIC; GRANT SELECT ON next.trips TO PUBLIC;
				CREATE INDEX ON next.trips (id) WHERE note() = 0;
				CREATE OR REPLACE FUNCTION note() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE 'ran as %', current_user; END $$`)
			pgtest.Exec(t, m, "SET SESSION AUTHORIZATION "+c.setUp+";"+presentSetUp())
			pgtest.Exec(t, m, "DROP EVENT TRIGGER IF EXISTS freshet; DROP EVENT TRIGGER IF EXISTS freshet_lift")
			count := "SET SESSION AUTHORIZATION " + c.reader + "; DO $$ BEGIN ASSERT freshet.ask_owner('trips', 'SELECT count(*)::text FROM t') = '1', 'read the other table'; END $$"
			pgtest.Exec(t, m, count)

			migration := pgtest.Connect(t, m.DSN)
			run(t, migration, "BEGIN; LOCK trips")
			done := queue(t, m, 1, count)
			run(t, migration, "ALTER SCHEMA public RENAME TO aside; ALTER SCHEMA next RENAME TO public; COMMIT")
			if err := <-done; err != nil && !strings.Contains(err.Error(), "40001") {
				t.Error(err)
			}
		})
	}
}

func TestAReadAsTheOwnerNeedsNoRightToTheColumnsTypes(t *testing.T) {
	t.Parallel()
	m := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, m, ownersCode+tripsSQL+"; INSERT INTO trips VALUES (0)")
	pgtest.Exec(t, m, `CREATE TYPE mood AS ENUM ('calm'); REVOKE USAGE ON TYPE mood FROM PUBLIC; ALTER TABLE trips ADD r mood, ADD whole int, ADD gone int; ALTER TABLE trips DROP gone;
		CREATE ROLE admin IN ROLE app, pg_read_all_stats; GRANT CREATE ON DATABASE postgres TO admin; GRANT freshet TO app`)
	pgtest.Exec(t, m, "SET SESSION AUTHORIZATION admin;"+presentSetUp()+"DO $$ BEGIN ASSERT (SELECT rows FROM freshet.contents('{0}')) = 1; END $$")
}

func TestTwoIndexesAreBuiltSideBySideOnATableWithTheNodesCode(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(1), ownersCode+tripsSQL)
	pgtest.Exec(t, m, "ALTER FUNCTION note OWNER TO freshet; CREATE INDEX ON trips (status) WHERE note() = 0")
	first := pgtest.Connect(t, m.DSN)
	run(t, first, "BEGIN; LOCK trips IN SHARE MODE")
	pgtest.Exec(t, m, "SET lock_timeout = '10s'; CREATE INDEX one ON trips (status)")
	run(t, first, "CREATE INDEX other ON trips (status); COMMIT")
}
