package setup_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// withWideIdentity returns a shard whose identity has a column that no look-up needs, and a function that gives its tables' problems.
func withWideIdentity(t *testing.T) (m *pgshard.Member, problems func() []string) {
	return withTables(t, `CREATE TABLE checks (id int PRIMARY KEY, code int NOT NULL CONSTRAINT one_code UNIQUE, slug text NOT NULL, note text, spare int);
CREATE UNIQUE INDEX wide ON checks (id, code, slug); ALTER TABLE checks REPLICA IDENTITY USING INDEX wide`,
		"{name: checks, columns: [id, note]}", "{name: by_code, relation: checks, key: [code]}")
}

func withTables(t *testing.T, schema string, tables ...string) (m *pgshard.Member, problems func() []string) {
	m = pgtest.Start(t, pgtest.Options{}).Primary()
	spec := shardtest.SpecOf(t, 1, tables...)
	pgtest.Exec(t, m, schema)
	pgtest.Exec(t, m, setup.SQL(spec, 0, pgshard.TierRole))
	return m, func() (problems []string) {
		described, err := catalog.Load(t.Context(), pgtest.Connect(t, m.TierURL).PgConn(), spec)
		shardtest.Must(t, err)
		for _, table := range described.Tables {
			if table.Problem != "" {
				problems = append(problems, table.Problem)
			}
		}
		return problems
	}
}

func TestEachRemedyForALostIdentityServesAllOfATablesReads(t *testing.T) {
	t.Parallel()
	statement := regexp.MustCompile(`CREATE UNIQUE INDEX [^;]*|ALTER TABLE [^;,]*`)
	for i, source := range []string{"the warning", "the table's error", "the look-up's error"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			m, problems := withWideIdentity(t)
			remedy := append([]string{said(t, m, "ALTER TABLE checks DROP COLUMN slug CASCADE")}, problems()...)[i]
			for _, sql := range statement.FindAllString(remedy, -1) {
				pgtest.Exec(t, m, sql)
			}
			if left := problems(); len(left) > 0 {
				t.Errorf("%q leaves %q", remedy, left)
			}
		})
	}
}

func TestAMigrationCanAskToFailIfItWouldStopReads(t *testing.T) {
	t.Parallel()
	m, problems := withWideIdentity(t)
	for _, change := range []string{"DROP slug CASCADE", "DROP note", "RENAME code TO other", "DROP CONSTRAINT one_code", "REPLICA IDENTITY DEFAULT"} {
		if told := said(t, m, "SET freshet.keep_reads = on; ALTER TABLE checks "+change); !strings.Contains(told, "freshet.keep_reads is on") {
			t.Errorf("%s gave %q", change, told)
		}
	}
	if told := said(t, m, "SET freshet.keep_reads = on; ALTER TABLE checks DROP spare, ADD more int"); told != "" || len(problems()) > 0 {
		t.Errorf("a harmless change gave %q, and left %q", told, problems())
	}
	if told := said(t, m, "ALTER TABLE checks DROP note"); !strings.Contains(told, "no column note") || len(problems()) != 1 {
		t.Errorf("without the setting, it gave %q, and left %q", told, problems())
	}
}
