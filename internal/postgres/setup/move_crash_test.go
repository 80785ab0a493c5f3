package setup_test

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestAMoveGoesOnThroughACrashBeforeAndAfterEachCommit(t *testing.T) {
	t.Parallel()
	from, to := start(t, specOf(2), 0), start(t, specOf(2), 1)
	const rows = "INSERT INTO trips VALUES (0, 'a'), (8, 'b')"
	pgtest.Exec(t, from, rows)
	for _, m := range []*pgshard.Member{from, to} {
		for name, value := range noWALWriter {
			pgtest.Exec(t, m, fmt.Sprintf("ALTER SYSTEM SET %s = '%s'", name, value))
		}
	}
	step := func(m *pgshard.Member, sql string) {
		t.Helper()
		for _, end := range []string{"", "; COMMIT"} {
			run(t, pgtest.Connect(t, m.DSN), "BEGIN; "+sql+end)
			m.Kill()
			if err := m.Start(t.Context()); err != nil {
				t.Fatalf("after a crash that followed %s%s: %v", sql, end, err)
			}
			shardtest.AwaitSQL(t, m, "SELECT NOT pg_is_in_recovery()")
		}
	}
	step(from, beginCopy)
	step(to, beginCopy)
	step(to, asMover+rows)
	step(from, "SELECT freshet.close('{0}')")
	step(from, "SELECT freshet.drain()")
	step(from, "SELECT freshet.release('{0}')")
	step(to, release(t, from, "{0}"))
	step(from, asMover+"DELETE FROM trips")

	expect(t, from, owned, "2@1 4@1 6@1")
	expect(t, to, owned, "0@3 1@1 3@1 5@1 7@1")
	expect(t, to, "SELECT string_agg(status, '' ORDER BY id) FROM trips", "ab")
}
