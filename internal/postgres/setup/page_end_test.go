package setup_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/wal"
)

func position(t *testing.T, conn *pgx.Conn, function string) (lsn wal.LSN) {
	t.Helper()
	if err := conn.QueryRow(t.Context(), "SELECT ("+function+"() - '0/0')::bigint").Scan(&lsn); err != nil {
		t.Fatal(err)
	}
	return lsn
}

// commitToPageEnd commits messages until one commit ends with its page, and returns that position.
func commitToPageEnd(t *testing.T, conn *pgx.Conn) wal.LSN {
	t.Helper()
	commit := func(size wal.LSN) wal.LSN {
		run(t, conn, fmt.Sprintf("SELECT pg_logical_emit_message(true, 'test', repeat('x', %d))", size))
		return position(t, conn, "pg_current_wal_flush_lsn")
	}
	// The first two commits show how much the records' headers take, unless something else is logged or a page ends between them.
	for {
		first, second := commit(400), commit(400)
		if headers, left := second-first-400, wal.Page-second%wal.Page; left >= headers+400 {
			if end := commit(left - headers); end%wal.Page == 0 {
				return end
			}
		}
	}
}

func TestATokenDoesNotPassForATornRecordWhenItsCommitEndsWithThePage(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	conn := pgtest.Connect(t, primary.DSN)
	const observed = "SELECT freshet.token(VARIADIC $1::pg_catalog.text[]) /* commit observed */"
	run(t, conn, "SELECT freshet.token()") // The first call may prune the catalog, which is logged.
	for _, call := range []struct{ noted, query string }{{"", "SELECT freshet.token(VARIADIC $1::text[])"}, {"on 0/1", observed}, {"", observed}} {
		run(t, conn, "SET freshet.commit = '"+call.noted+"'")
		end := commitToPageEnd(t, conn)
		var text string
		if err := conn.QueryRow(t.Context(), call.query, []string{}).Scan(&text); err != nil {
			t.Fatal(err)
		}
		part := parse(t, text)[0]
		at, flushed := part.Place().LSN, position(t, conn, "pg_current_wal_flush_lsn")
		if part.Asks() < end || part.Asks() > flushed {
			t.Errorf("%+v: the token is at %s, for a commit that ends at %s in a log that is flushed to %s", call, at, end, flushed)
		}
		if seenLate := (wal.Seam{Replayed: end - 1000, Resumed: flushed + wal.Page}); !seenLate.Lacks(at) {
			t.Errorf("%+v: a restore that is seen late spares the token at %s", call, at)
		}
	}
}

func TestATokenThatIsTakenWhileHalfARecordIsFlushedOutlivesACrash(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	conn, bulk := pgtest.Connect(t, primary.DSN), pgtest.Connect(t, primary.DSN)
	run(t, conn, "SELECT freshet.token()")
	run(t, bulk, "BEGIN")
	// The WAL writer flushes only full pages.
	for position(t, conn, "pg_current_wal_flush_lsn")%wal.Page != 0 {
		run(t, bulk, "SELECT pg_logical_emit_message(true, 'test', repeat('x', 20000)), pg_sleep(0.01)")
	}
	var text string
	if err := conn.QueryRow(t.Context(), "SELECT freshet.token(VARIADIC $1::pg_catalog.text[]) /* commit observed */", []string{}).Scan(&text); err != nil {
		t.Fatal(err)
	}
	primary.Kill()
	if err := primary.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	part, replayed := parse(t, text)[0], position(t, pgtest.Connect(t, primary.DSN), "pg_last_wal_replay_lsn")
	if part.Asks() > replayed || part.Position.LSN%wal.Page == 0 {
		t.Errorf("the token is at %s, and the whole records end at %s", part.Position.LSN, replayed)
	}
}

func TestARoleThatMayLogNoMessageGetsItsTokenAtThePagesEnd(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	pgtest.Exec(t, primary, "CREATE ROLE app; DO $$ DECLARE f regprocedure; BEGIN "+
		"FOR f IN SELECT oid FROM pg_proc WHERE proname = 'pg_logical_emit_message' LOOP EXECUTE format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC', f); END LOOP; END $$")
	conn := pgtest.Connect(t, primary.DSN)
	end := commitToPageEnd(t, conn)
	run(t, conn, "SET ROLE app")
	var text string
	err := conn.QueryRow(t.Context(), "SELECT freshet.token(VARIADIC $1::pg_catalog.text[]) /* commit observed */", []string{}).Scan(&text)
	if err != nil || parse(t, text)[0].Asks() < end {
		t.Errorf("got %q, %v for a commit that ends at %s", text, err, end)
	}
}
