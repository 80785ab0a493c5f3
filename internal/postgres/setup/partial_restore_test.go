package setup_test

import (
	"bytes"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestARestoreThatLeavesAPartitionDetachedIsNoted(t *testing.T) {
	t.Parallel()
	const noted = "SELECT freshet.table_restored() IS NOT NULL"
	m := startWithSchema(t, specOf(2), partitioned+"; CREATE TABLE legs (trip bigint REFERENCES trips); CREATE TABLE spare PARTITION OF trips DEFAULT")
	archive := dump(t, m, "--format=custom")
	restoreOnly := func(table string) {
		command := installation(t).Command("pg_restore", "--clean", "--table", table, "--dbname", m.DSN)
		command.Stdin = bytes.NewReader(archive)
		shardtest.Must(t, command.Run())
	}
	restoreOnly("legs")
	pgtest.Exec(t, m, "DROP TABLE spare")
	expect(t, m, noted, "false")
	restoreOnly("early")
	expect(t, m, noted, "true")
}

func TestAMoversSetUpEndsTheDoubtOfAnUpgradeInTheMiddleOfAMove(t *testing.T) {
	t.Parallel()
	m, script := startWithSchema(t, specOf(2), tripsSQL+"; INSERT INTO trips VALUES (0)"), setup.SQL(specOf(2), 0, pgshard.TierRole)
	release(t, m, "{0}")
	shardtest.Must(t, m.Upgrade(t.Context()))
	expectError(t, m, script, "has a row with id = 0")
	if pgtest.Exec(t, m, "SET freshet.mover = on;"+script); !countsAsChecked(t, m) {
		t.Error("the table is still doubted")
	}
}

func TestANewPartitionUnderADumpsSettingsIsNoRestore(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), partitioned)
	pgtest.Exec(t, m, "SET check_function_bodies = off; SET row_security = off; CREATE TABLE late (LIKE trips); ALTER TABLE ONLY trips ATTACH PARTITION late DEFAULT")
	pgtest.Exec(t, m, "SET check_function_bodies = off; SET row_security = off; DROP TABLE late;")
	expect(t, m, "SELECT freshet.table_restored() IS NULL", "true")
}

func TestAPartitionsDumpWithNoCommentsIsNoted(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), partitioned)
	script := dump(t, m, "--table=early", "--no-comments")
	pgtest.Exec(t, m, "DROP TABLE early")
	replay(t, m, script)
	expect(t, m, "SELECT freshet.table_restored() IS NULL", "false")
}

func TestATableThatIsMadeFromAnEditedDumpIsNoRestore(t *testing.T) {
	t.Parallel()
	eitherWay(t, tripsSQL, func(t *testing.T, m *pgshard.Member, end string) {
		script := []byte("CREATE SCHEMA next;\n")
		for line := range bytes.Lines(dump(t, m, "--schema-only", "--table=trips")) {
			if !bytes.Contains(line, []byte("TRIGGER freshet_")) {
				script = append(script, bytes.ReplaceAll(line, []byte("public."), []byte("next."))...)
			}
		}
		restore(t, m, script)
		pgtest.Exec(t, m, "DROP TABLE trips; ALTER TABLE next.trips SET SCHEMA public"+end)
		expect(t, m, "SELECT freshet.table_restored() IS NULL", "true")
	})
}

func TestAMigrationThatDropsAPartitionInADumpsWordsIsNoRestore(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), partitioned)
	pgtest.Exec(t, m, "SET check_function_bodies = off; SET row_security = off; DROP TABLE public.early;")
	expect(t, m, "SELECT freshet.table_restored() IS NULL", "true")
}

func TestAPartitionThatIsMadeFromItsSiblingsDumpIsNoRestore(t *testing.T) {
	t.Parallel()
	eitherWay(t, partitioned, func(t *testing.T, m *pgshard.Member, end string) {
		pgtest.Exec(t, m, `CREATE TABLE late PARTITION OF trips DEFAULT; DO $$ BEGIN
			EXECUTE format('COMMENT ON CONSTRAINT late_pkey ON late IS %L', replace(obj_description(oid, 'pg_constraint'), 'early', 'late'))
			FROM pg_constraint WHERE conname = 'early_pkey'; END $$`+end)
		expect(t, m, "SELECT freshet.table_restored() IS NULL", "true")
	})
}
