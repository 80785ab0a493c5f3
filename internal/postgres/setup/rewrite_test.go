package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestANewExpressionForARoutingColumnHasTheRowsRead(t *testing.T) {
	t.Parallel()
	const generated = "CREATE TABLE trips (n bigint, id bigint GENERATED ALWAYS AS (n) STORED PRIMARY KEY); INSERT INTO trips VALUES (0)"
	eitherWay(t, generated, func(t *testing.T, m *pgshard.Member, end string) {
		if pgtest.Value[bool](t, m, "SELECT current_setting('server_version_num')::int < 170000") {
			t.Skip("this command needs PostgreSQL 17")
		}
		const shift, plain = "ALTER TABLE trips ALTER id SET EXPRESSION AS (n + 1)", "; ALTER TABLE trips ALTER id DROP EXPRESSION"
		expectError(t, m, shift+end, "has a row with id = 1")
		expectError(t, m, shift+plain+end, "has a row with id = 1")
		pgtest.Exec(t, m, "ALTER TABLE trips ALTER id SET EXPRESSION AS (n + 2)"+plain+end)
		expect(t, m, isConfined, "true")
	})
}

func TestAMoversMigrationVouchesForNoRowOfAnotherShard(t *testing.T) {
	t.Parallel()
	eitherWay(t, tripsSQL, func(t *testing.T, m *pgshard.Member, end string) {
		for _, migration := range []string{
			retype("trips", "bigint USING id + 1", end == ""),
			"CREATE TABLE next (LIKE trips INCLUDING ALL); INSERT INTO next VALUES (1); DROP TABLE trips; ALTER TABLE next RENAME TO trips",
		} {
			pgtest.Exec(t, m, "INSERT INTO trips VALUES (0)")
			for _, sql := range []string{migration + end, "CALL freshet.confine()", setup.SQL(specOf(2), 0, pgshard.TierRole)} {
				pgtest.Exec(t, m, "SET freshet.mover = on; "+sql)
				expect(t, m, isConfined, "false")
			}
			pgtest.Exec(t, m, asMover+"DELETE FROM trips; CALL freshet.confine()")
			expect(t, m, isConfined, "true")
		}
	})
}

func TestAMoverAttachesOnlyCopiesUnremarked(t *testing.T) {
	t.Parallel()
	eitherWay(t, partitioned, func(t *testing.T, m *pgshard.Member, end string) {
		const load, attach = asMover + "CREATE TABLE late (LIKE trips); INSERT INTO late VALUES (101)", "; ALTER TABLE trips ATTACH PARTITION late DEFAULT"
		pgtest.Exec(t, m, load+attach+end)
		expect(t, m, isConfined, "true")
		pgtest.Exec(t, m, "DROP TABLE late; "+load+", (102)"+attach+end)
		expect(t, m, isConfined, "false")
	})
}

func TestNodesDoubtAMigrationThatCommitsBeforeItsRowsAreRead(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ ddl, migration string }{
		"a new expression": {"CREATE TABLE trips (n bigint, id bigint GENERATED ALWAYS AS (n) STORED PRIMARY KEY)", "ALTER TABLE trips ALTER id DROP EXPRESSION"},
		"attached again":   {partitioned, "ALTER TABLE trips DETACH PARTITION early; ALTER TABLE trips ATTACH PARTITION early DEFAULT"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startWithSchema(t, specOf(2), c.ddl+"; INSERT INTO trips VALUES (0)")
			var last origin.Fingerprint
			for i, sql := range []string{dropEventTriggers + ";" + c.migration, "SELECT freshet.publish()"} {
				pgtest.Exec(t, m, sql)
				got, err := catalog.Load(t.Context(), pgtest.Connect(t, m.TierURL).PgConn(), specOf(2))
				shardtest.Must(t, err)
				if got.Tables[0].Confined != (i == 1) || got.Fingerprint == last {
					t.Errorf("after %s, confined is %t, and the fingerprint went from %d to %d", sql, got.Tables[0].Confined, last, got.Fingerprint)
				}
				last = got.Fingerprint
			}
		})
	}
}

func countsAsChecked(t *testing.T, m *pgshard.Member) bool {
	t.Helper()
	got, err := catalog.Load(t.Context(), pgtest.Connect(t, m.TierURL).PgConn(), specOf(2))
	shardtest.Must(t, err)
	return got.Tables[0].Confined
}
