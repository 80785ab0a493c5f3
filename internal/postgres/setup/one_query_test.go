package setup_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestATokenThatEndsItsWritesQueryIsRecorded(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	conn := pgtest.Connect(t, primary.DSN).PgConn()
	const write, ask = "INSERT INTO other VALUES (1); ", "SELECT freshet.token('trips:1');"
	pgtest.Exec(t, primary, "CREATE TABLE other (n int)")
	for range 2 {
		results, err := conn.Exec(t.Context(), "BEGIN; "+write+"COMMIT; "+ask).ReadAll()
		shardtest.Must(t, err)
		part := parse(t, string(results[3].Rows[0][0]))[0]
		if reach := pgtest.Value[wal.LSN](t, primary, "SELECT (freshet.runs()->-1->>'Reach')::bigint"); !part.Recorded() || reach < part.Asks() {
			t.Errorf("the token is at %s, and the record at %s", part.Position.LSN, reach)
		}
	}
	if _, err := conn.Exec(t.Context(), "BEGIN; "+ask+write+"COMMIT; "+ask).ReadAll(); err == nil {
		t.Error("a write was committed behind an earlier token of the query")
	}
}

// CREATE INDEX CONCURRENTLY would wait for it.
func TestATokenWithinBeginHoldsNoSnapshot(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	conn := pgtest.Connect(t, primary.DSN)
	run(t, conn, "BEGIN")
	run(t, conn, "SELECT freshet.token()")
	if pgtest.Value[bool](t, primary, "SELECT backend_xmin IS NOT NULL FROM pg_stat_activity WHERE pid = $1", int(conn.PgConn().PID())) {
		t.Error("the idle transaction holds one")
	}
}
