package setup_test

import (
	"slices"
	"strings"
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

func TestCommentsAnywhereInAQueryCostATokenNoRecord(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	conn := pgtest.Connect(t, primary.DSN).PgConn()
	asides := []string{"/*action='finish',route='/a;b(c)'*/", "-- it's; $$ \"\n", "/* a /* b /* c */ ' */ */", "/***/"}
	for _, query := range []string{
		"BEGIN ; UPDATE trips SET status = 'it''s--/*' ; COMMIT ; SELECT freshet . token ( 'trips:1' ) ;",
		`BEGIN ; UPDATE trips SET status = $a$it's--$a$||E'\'/*' ; END ; SELECT "freshet" . token ( ) AS token`,
		"COMMIT ; SELECT * FROM freshet . token ( 'trips:1' )",
		"SELECT freshet . token ( 'trips:1' ) :: text",
	} {
		words := strings.Fields(query)
		for _, aside := range asides {
			for at := range len(words) + 1 {
				commented := strings.Join(slices.Insert(slices.Clone(words), at, aside), " ")
				results, err := conn.Exec(t.Context(), commented).ReadAll()
				if err != nil || !parse(t, string(results[len(results)-1].Rows[0][0]))[0].Recorded() {
					t.Errorf("%s gives no recorded token: %v", commented, err)
				}
			}
		}
	}
}

func TestWhatLooksLikeACommentHidesNoWriteBehindAToken(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	for _, key := range []string{"left($$--$$, 0)", `left(E'\'--', 0)`, "left($a$/*$a$, 0)"} {
		expectError(t, primary, "SELECT freshet.token('trips:1' || "+key+"); INSERT INTO trips VALUES (1) -- */\n; SELECT length($$))$$)", "writes")
	}
	expect(t, primary, "SELECT count(*) FROM trips", "0")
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
