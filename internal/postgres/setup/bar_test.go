package setup_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const countBars = "SELECT count(*) FROM pg_trigger WHERE tgname LIKE 'freshet_moved%'"

// eitherWay runs a test with event triggers and without. The test ends its migrations with what it is given.
func eitherWay(t *testing.T, ddl string, test func(t *testing.T, m *pgshard.Member, end string)) {
	t.Helper()
	for name, end := range map[string]string{"followed": "", "published": "; SELECT freshet.publish()"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startWithSchema(t, specOf(2), ddl)
			if end != "" {
				pgtest.Exec(t, m, dropEventTriggers)
			}
			test(t, m, end)
		})
	}
}

func TestARenamedTableTakesNoWriteInAReleasedBucket(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	old := pgtest.Connect(t, m.DSN)
	run(t, old, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
	release(t, m, "{0}")
	const renameAndWrite = "ALTER TABLE trips RENAME TO rides; INSERT INTO rides VALUES (0)"
	expectState(t, old, renameAndWrite, "FR003")
	expectError(t, m, renameAndWrite, "FR003")
}

func TestNoMigrationOpensABucketThatIsLeaving(t *testing.T) {
	t.Parallel()
	const (
		rename = "ALTER TABLE trips RENAME TO rides"
		detach = "ALTER TABLE trips DETACH PARTITION early"
	)
	eitherWay(t, partitioned+"; INSERT INTO trips VALUES (0, ''), (2, '')", func(t *testing.T, m *pgshard.Member, end string) {
		conn := pgtest.Connect(t, m.DSN)
		for _, step := range []string{"close", "release"} {
			pgtest.Exec(t, m, "SELECT freshet."+step+"('{0}')")
			for _, c := range []struct{ migration, table string }{
				{rename, "rides"},
				{rename, "early"},
				{rename + "; CREATE VIEW trips AS TABLE rides", "trips"},
				{rename + "; " + tripsSQL, "rides"},
				{rename + end + "; ALTER TABLE rides RENAME id TO nr", "rides"},
				{rename + end + "; ALTER TABLE rides DETACH PARTITION early", "early"},
				{"CREATE SCHEMA attic; ALTER TABLE trips SET SCHEMA attic", "attic.trips"},
				{"ALTER SCHEMA public RENAME TO attic", "attic.trips"},
				{detach, "early"},
				{detach + end + "; ALTER TABLE early ALTER id TYPE int", "early"},
				{detach + "; CREATE TABLE archive (LIKE trips) PARTITION BY LIST (id); ALTER TABLE archive ATTACH PARTITION early DEFAULT", "archive"},
				{"ALTER TABLE trips DROP CONSTRAINT trips_pkey, ADD PRIMARY KEY (status, id)", "trips"},
			} {
				run(t, conn, "BEGIN; "+c.migration+end+"; INSERT INTO "+c.table+" VALUES (4, ''); SAVEPOINT migrated")
				for _, write := range []string{"INSERT INTO %s VALUES (8, '')", "UPDATE %s SET status = 'lost'", "SET LOCAL session_replication_role = replica; DELETE FROM %s"} {
					if _, err := conn.Exec(t.Context(), fmt.Sprintf(write, c.table)); postgres.SQLState(err) != "FR003" {
						t.Errorf("after the %s and %s: "+write+" got %v", step, c.migration, c.table, err)
					}
					run(t, conn, "ROLLBACK TO migrated")
				}
				run(t, conn, asMover+"DELETE FROM "+c.table+" t WHERE t::text LIKE '(0,%'; ROLLBACK")
			}
		}
	})
}

func TestATableThatHasNoKeyYetTakesNoWriteInAReleasedBucket(t *testing.T) {
	t.Parallel()
	eitherWay(t, tripsSQL, func(t *testing.T, m *pgshard.Member, end string) {
		release(t, m, "{0}")
		for _, migration := range []string{"DROP TABLE trips; CREATE TABLE trips (id bigint)", "ALTER TABLE trips ADD nr int, DROP id CASCADE; ALTER TABLE trips RENAME nr TO id"} {
			pgtest.Exec(t, m, migration+end)
			expectError(t, m, "INSERT INTO trips (id) VALUES (0)", "FR003")
			pgtest.Exec(t, m, "ALTER TABLE trips ADD PRIMARY KEY (id)"+end)
			expect(t, m, countBars, "0")
		}
	})
}

func TestABarStopsNothingElse(t *testing.T) {
	t.Parallel()
	m, spec := start(t, specOf(2), 0), specOf(2)
	pgtest.Exec(t, m, "ALTER TABLE trips RENAME TO unmoved; "+tripsSQL)
	expect(t, m, countBars, "0")
	closeBuckets(t, m, "{0, 2}")
	pgtest.Exec(t, m, "ALTER TABLE trips RENAME TO retyped; "+tripsSQL+"; ALTER TABLE trips RENAME TO rides")
	pgtest.Exec(t, m, "ALTER TABLE retyped ALTER id TYPE uuid USING NULL; INSERT INTO retyped VALUES (gen_random_uuid()); ALTER TABLE retyped DROP id; DELETE FROM retyped")
	pgtest.Exec(t, m, "SELECT freshet.reopen('{0}'); INSERT INTO rides VALUES (0), (1); DELETE FROM rides")

	side := pgtest.Start(t, pgtest.Options{}).Primary()
	restore(t, side, dump(t, m, "--schema-only", "--no-privileges"))
	pgtest.Exec(t, side, "INSERT INTO rides VALUES (2); CREATE ROLE app; GRANT ALL ON rides TO app; SET ROLE app; DELETE FROM rides")

	spec.Tables[0].Relation = "rides"
	pgtest.Exec(t, m, setup.SQL(spec, 0, pgshard.TierRole))
	expect(t, m, countBars+" AND tgrelid = 'rides'::regclass", "0")
	expectError(t, m, "INSERT INTO rides VALUES (2)", "FR003")
	pgtest.Exec(t, m, "CALL freshet.drop_triggers()")
	expect(t, m, countBars, "0")
}

func TestNoChangeOfTheFileAfterAReleaseLetsAWrongCopyPass(t *testing.T) {
	t.Parallel()
	const tables = tripsSQL + "; CREATE TABLE fares (id bigint PRIMARY KEY)"
	whole, narrow := specOf(2), keysOnly()
	whole.Tables, narrow.Tables = append(whole.Tables, config.Table{Name: "fares"}), append(narrow.Tables, config.Table{Name: "fares"})
	from, to := startWithSchema(t, whole, tables+"; INSERT INTO trips VALUES (0, 'later'); INSERT INTO fares VALUES (0)"), pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, to, tables+";"+setup.SQL(whole, 1, pgshard.TierRole))
	pgtest.Exec(t, to, asMover+"INSERT INTO trips VALUES (0, 'copied'); INSERT INTO fares VALUES (0)")
	take := release(t, from, "{0}")

	pgtest.Exec(t, from, setup.SQL(narrow, 0, pgshard.TierRole))
	pgtest.Exec(t, to, setup.SQL(narrow, 1, pgshard.TierRole))
	expectError(t, to, take, copyDiffers)
	pgtest.Exec(t, to, asMover+"UPDATE trips SET status = 'later'; DELETE FROM fares")
	pgtest.Exec(t, to, setup.SQL(specOf(2), 1, pgshard.TierRole))
	expectError(t, to, take, copyDiffers)
	pgtest.Exec(t, to, setup.SQL(whole, 1, pgshard.TierRole))
	pgtest.Exec(t, to, asMover+"INSERT INTO fares VALUES (0)")
	expect(t, to, take, "3")
}

func TestADumpFromBeforeAMoveIsRestoredAsItsRefusalSays(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), tripsSQL+"; INSERT INTO trips VALUES (0), (2)")
	script := dump(t, m, "--clean", "--table=trips")
	release(t, m, "{0}")
	psql := installation(t).Command("psql", "-Xq", m.DSN)
	psql.Stdin = bytes.NewReader(script)
	if output, _ := psql.CombinedOutput(); !bytes.Contains(output, []byte("-c freshet.mover=on")) {
		t.Errorf("the restore names no remedy: %s", output)
	}
	restore(t, m, append([]byte("SET freshet.mover = on;"), script...))
	pgtest.Exec(t, m, asMover+"DELETE FROM trips WHERE NOT freshet.owns_row('trips', id); CALL freshet.confine()")
	expect(t, m, isConfined+", (SELECT array_agg(id) FROM trips)", "(t,{2})")
}
