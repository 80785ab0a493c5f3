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

func TestATokenWithinBeginIsVouchedForOnceThatCommits(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	pgtest.Exec(t, primary, "CREATE ROLE app; CREATE TABLE other (n int); GRANT ALL ON other TO app")
	for _, rest := range []string{"COMMIT", "INSERT INTO other VALUES (2); COMMIT"} {
		primary.Kill()
		shardtest.Must(t, primary.Start(t.Context()))
		conn := pgtest.Connect(t, primary.DSN)
		run(t, conn, "SET ROLE app; INSERT INTO other VALUES (1)")
		run(t, conn, "BEGIN")
		var text string
		shardtest.Must(t, conn.QueryRow(t.Context(), "SELECT freshet.token()").Scan(&text))
		run(t, conn, rest)
		if reach := pgtest.Value[wal.LSN](t, primary, "SELECT coalesce((freshet.runs()->-1->>'Reach')::bigint, 0)"); reach < parse(t, text)[0].Asks() {
			t.Errorf("after %s, the token is %s, and the record at %s", rest, text, reach)
		}
	}
}
