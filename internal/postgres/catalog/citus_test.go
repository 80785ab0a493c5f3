package catalog_test

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// Citus is not at hand, so this records what its create_distributed_table does, for another extension.
func TestATableThatAnExtensionDistributesIsRefused(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf()
	for _, c := range []struct{ schema, relation string }{{plainSQL, "t"}, {richSQL, "leaf"}} {
		install(t, primary, c.schema, spec)
		conn := connect(t, primary)
		probe := prober(t, conn, spec)
		pgtest.Exec(t, primary, "ALTER EXTENSION plpgsql ADD TABLE "+c.relation)
		if problem := load(t, conn, spec).Tables[0].Problem; problem != "" {
			t.Errorf("a table that merely belongs to an extension is refused: %s", problem)
		}
		pgtest.Exec(t, primary, "ALTER EXTENSION plpgsql DROP TABLE "+c.relation)

		before := probe()
		pgtest.Exec(t, primary, `INSERT INTO pg_depend SELECT 'pg_class'::regclass, '`+c.relation+`'::regclass, 0, tableoid, oid, 0, 'n'
			FROM pg_extension WHERE extname = 'plpgsql'`)
		const want = "is managed by extension plpgsql"
		if problem := load(t, conn, spec).Tables[0].Problem; probe() == before || !strings.Contains(problem, want) {
			t.Errorf("%s: the fingerprint changed: %t, and the problem is %q", c.relation, probe() != before, problem)
		}
		if err := primary.Exec(t.Context(), setup.SQL(spec, 0, pgshard.TierRole)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: the set-up gave %v", c.relation, err)
		}
	}
}
