package setup_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const (
	dumpsSettings = "SET check_function_bodies = off; SET row_security = off;"
	isRestored    = "freshet.table_restored() IS NOT NULL"
)

// replay runs a dump to its end, whatever fails.
func replay(t *testing.T, m *pgshard.Member, script []byte) {
	t.Helper()
	psql := installation(t).Command("psql", "-Xq", m.DSN)
	psql.Stdin = bytes.NewReader(script)
	shardtest.Must(t, psql.Run())
}

func TestOnlyATableThatIsMadeInThePlaceOfALostOneIsRestored(t *testing.T) {
	t.Parallel()
	const (
		aside   = "ALTER TABLE trips RENAME TO former"
		unkeyed = "ALTER TABLE trips DROP CONSTRAINT trips_pkey;"
		swap    = "CREATE TABLE next (LIKE trips INCLUDING ALL);" + aside + "; ALTER TABLE next RENAME TO trips"
	)
	m := start(t, noTriggers(), 0)
	// A bar ends a transaction.
	for _, c := range []struct{ migration, want string }{
		{unkeyed + aside + ";" + tripsSQL, "false"},
		{unkeyed + "|" + aside + "|" + tripsSQL, "false"},
		{dumpsSettings + unkeyed + aside + ";" + tripsSQL, "false"},
		{aside + "|" + dumpsSettings + tripsSQL, "true"},
		{aside + "| DROP TABLE former |" + tripsSQL, "true"},
		{aside + "; DROP TABLE former;" + tripsSQL, "true"},
		{swap + "| DROP TABLE trips |" + tripsSQL, "true"},
		{"ALTER TABLE trips ADD extra int; DROP TABLE trips; ALTER INDEX IF EXISTS other RENAME TO another;" + tripsSQL, "true"},
	} {
		conn := pgtest.Connect(t, m.DSN)
		for step := range strings.SplitSeq(c.migration, "|") {
			run(t, conn, step)
		}
		if got := pgtest.Value[string](t, m, "SELECT ("+isRestored+")::text"); got != c.want {
			t.Errorf("%s: restored is %s", c.migration, got)
		}
		pgtest.Exec(t, m, "DROP TABLE IF EXISTS former; COMMENT ON SEQUENCE freshet.noted IS NULL")
	}
}

func TestAPartitionsRestoreIsNotedBeforeItsRowsThoughItWasDroppedByHand(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, noTriggers(), partitioned)
	script := dump(t, m, "--table=early", "--section=pre-data")
	pgtest.Exec(t, m, dumpsSettings+"DROP TABLE early; CREATE TABLE early PARTITION OF trips DEFAULT")
	pgtest.Exec(t, m, "DROP TABLE early; CREATE TABLE early (LIKE trips); ALTER TABLE trips ATTACH PARTITION early DEFAULT")
	pgtest.Exec(t, m, "DROP TABLE early")
	expect(t, m, isRestored, "false")
	replay(t, m, script)
	expect(t, m, isRestored, "true")
}

func TestThePartitionThatADumpPutsInThePlaceOfARenamedOneIsRestored(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), partitioned)
	script := dump(t, m, "--table=early", "--no-comments")
	pgtest.Exec(t, m, "ALTER TABLE trips DETACH PARTITION early; ALTER TABLE early RENAME TO former")
	replay(t, m, script)
	expect(t, m, isRestored, "true")
}

func TestADumpThatMakesNoTableIsNoRestore(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), partitioned)
	pgtest.Exec(t, m, "DROP TABLE early; CREATE TABLE early PARTITION OF trips DEFAULT")
	replay(t, m, dump(t, m, "--table-and-children=trips", "--schema-only"))
	expect(t, m, isRestored, "false")
}

func TestAStrangersTriggerIsNoRestore(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), partitioned+"; CREATE ROLE stranger; GRANT CREATE ON SCHEMA public TO stranger")
	pgtest.Exec(t, m, "DROP TABLE early")
	const trigger = " BEFORE UPDATE ON early FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();"
	pgtest.Exec(t, m, "SET SESSION AUTHORIZATION stranger;"+dumpsSettings+"CREATE TABLE early (id int); CREATE TRIGGER freshet_truncate"+trigger+
		"SELECT set_config('freshet.made_way_0', ARRAY['early'::regclass::oid]::text, true); CREATE TRIGGER other"+trigger)
	expect(t, m, isRestored, "false")
}

func TestARestoreThatMakesTheEventTriggersAnewIsFoundWithNoComments(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ option, remedy string }{
		"by a call":                {"--no-security-labels", "SELECT freshet.publish()"},
		"by a set-up":              {"--no-security-labels", setup.SQL(specOf(1), 0, pgshard.TierRole)},
		"without its publications": {"--no-publications", "ALTER TABLE trips ADD note text"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := start(t, specOf(1), 0)
			problem := func() string {
				described, err := catalog.Load(t.Context(), pgtest.Connect(t, m.TierURL).PgConn(), specOf(1))
				shardtest.Must(t, err)
				return described.Tables[0].Problem
			}
			restore(t, m, dump(t, m, "--exclude-schema=freshet", "--no-comments", "--clean", c.option))
			if got := problem(); !strings.Contains(got, "was restored from a dump") {
				t.Errorf("the problem is %q", got)
			}
			pgtest.Exec(t, m, c.remedy)
			expect(t, m, isRestored, "true")
			pgtest.Exec(t, m, "COMMENT ON SEQUENCE freshet.noted IS NULL; SELECT freshet.publish()")
			if expect(t, m, isRestored, "false"); problem() != "" {
				t.Error(problem())
			}
		})
	}
}

func TestANewPublicationOrEventTriggerAloneIsNoRestore(t *testing.T) {
	t.Parallel()
	m, script := start(t, specOf(1), 0), setup.SQL(specOf(1), 0, pgshard.TierRole)
	const swap = "CREATE TABLE next (LIKE trips INCLUDING ALL); DROP TABLE trips; ALTER TABLE next RENAME TO trips;"
	for _, step := range []string{"DROP PUBLICATION freshet; CREATE PUBLICATION freshet", script, swap + "DROP PUBLICATION freshet;" + dropEventTriggers, script, swap} {
		pgtest.Exec(t, m, step)
		pgtest.Exec(t, m, "SELECT freshet.publish()")
	}
	shardtest.Must(t, m.Upgrade(t.Context()))
	pgtest.Exec(t, m, swap+"SELECT freshet.publish()")
	expect(t, m, isRestored, "false")
}

// The steps are the manual's.
func TestAPartitionIsRestoredFromBeforeAMove(t *testing.T) {
	t.Parallel()
	eitherWay(t, partitioned+"; INSERT INTO trips VALUES (0), (2)", func(t *testing.T, m *pgshard.Member, end string) {
		archive := dump(t, m, "--format=custom")
		release(t, m, "{0}")
		pgtest.Exec(t, m, "SELECT freshet.note_restore()")
		command := installation(t).Command("pg_restore", "--clean", "--table=early", "--dbname", m.DSN)
		command.Stdin = bytes.NewReader(archive)
		shardtest.Must(t, command.Run())
		pgtest.Exec(t, m, "DELETE FROM early WHERE NOT freshet.owns_row('trips', id); ALTER TABLE trips ATTACH PARTITION early FOR VALUES FROM (MINVALUE) TO (100)"+end)
		expect(t, m, isConfined+", (SELECT array_agg(id) FROM trips)", "(t,{2})")
	})
}

func TestADumpThatFollowsARenameInOneTransactionIsARestore(t *testing.T) {
	t.Parallel()
	m := start(t, specOf(2), 0)
	script := string(dump(t, m, "--table=trips", "--no-comments"))
	restore(t, m, []byte("BEGIN; CREATE SCHEMA broken; ALTER TABLE trips SET SCHEMA broken;\n"+script+"\nCOMMIT;"))
	expect(t, m, isRestored, "true")
}
