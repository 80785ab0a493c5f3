package setup_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestATokenSaysThatItIsRecordedOnlyIfACrashLeavesTheRecord(t *testing.T) {
	t.Parallel()
	const (
		plain    = "SELECT freshet.token('trips:1')"
		observed = "SELECT freshet.token(VARIADIC $1::pg_catalog.text[]) /* commit observed */"
		commit   = "SET freshet.commit = 'on 0/1'"
	)
	primary := start(t, specOf(1), 0)
	pgtest.Exec(t, primary, "CREATE ROLE app")
	for name, c := range map[string]struct {
		before, query string
		arguments     []any
		recorded      bool
	}{
		"a simple query":            {"", plain, []any{pgx.QueryExecModeSimpleProtocol}, true},
		"a prepared statement":      {"", "SELECT freshet.token($1)", []any{"trips:1"}, true},
		"a call for each of a set":  {"", "SELECT freshet.token(unnest('{trips:1, trips:2}'::text[]))", nil, true},
		"the Go client":             {commit, observed + " /* ends its transaction */", []any{[]string{}}, true},
		"the last release's client": {commit, observed, []any{[]string{}}, false},
		"within BEGIN":              {"BEGIN", plain, nil, false},
		"read-only":                 {"SET default_transaction_read_only = on", plain, nil, false},
		"within another query":      {"", "SELECT t FROM freshet.token() t, generate_series(1, 1)", nil, false},
	} {
		conn := pgtest.Connect(t, primary.DSN)
		run(t, conn, "SET ROLE app; "+c.before)
		var text string
		shardtest.Must(t, conn.QueryRow(t.Context(), c.query, c.arguments...).Scan(&text))
		part := parse(t, text)[0]
		if part.Recorded() != c.recorded {
			t.Errorf("%s: got %s", name, text)
		} else if pgtest.Value[bool](t, primary, "SELECT bool_or(backend_xid IS NOT NULL) FROM pg_stat_activity WHERE backend_type = 'client backend'") {
			t.Errorf("%s leaves a transaction id open", name)
		}
		if !c.recorded {
			continue
		}
		primary.Kill()
		shardtest.Must(t, primary.Start(t.Context()))
		if reach := pgtest.Value[wal.LSN](t, primary, "SELECT (freshet.runs()->-2->>'Reach')::bigint"); reach < part.Asks() {
			t.Errorf("%s: the token is at %s, and the record at %s", name, part.Position.LSN, reach)
		}
	}
}

func TestADumpFromALongerLogLeavesNoWriteUnguarded(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	pgtest.Exec(t, primary, "SELECT setval('freshet.guarded_from', 1::bigint << 40)") // as the dump does
	primary.Kill()
	shardtest.Must(t, primary.Start(t.Context()))
	part := parse(t, pgtest.Value[string](t, primary, "SELECT freshet.token()"))[0]
	if from := pgtest.Value[wal.LSN](t, primary, "SELECT (freshet.runs()->-1->>'GuardedFrom')::bigint"); from > part.Asks() {
		t.Errorf("the token is at %s, and the interlock counts from %s", part.Position.LSN, from)
	}
}

func TestADumpIsNoUpgradeThoughItGetsTheSameOids(t *testing.T) {
	t.Parallel()
	installation, err := pgbin.Find()
	shardtest.Must(t, err)
	server := start(t, specOf(1), 0)
	var digests []int64
	for range 2 {
		pgtest.Exec(t, server, "SELECT freshet.note_run(), freshet.note_restore()")
		script, err := installation.Command("pg_dump", "--no-privileges", server.DSN).Output()
		shardtest.Must(t, err)
		server = pgtest.Start(t, pgtest.Options{}).Primary()
		restore := installation.Command("psql", "--set=ON_ERROR_STOP=1", server.DSN)
		restore.Stdin = bytes.NewReader(script)
		shardtest.Must(t, restore.Run())
		digests = append(digests, pgtest.Value[int64](t, server, "SELECT 'freshet.badge'::regclass::oid::bigint"))
	}
	if digests[0] != digests[1] {
		t.Fatal("the restores took different oids")
	}
	if !pgtest.Value[bool](t, server, "SELECT (freshet.runs()->-2->>'Replaced')::boolean") {
		t.Error("the dump's note vouches for its run's writes")
	}
	if pgtest.Value[bool](t, server, "SELECT freshet.table_restored() IS NOT NULL") {
		t.Error("a table's restore counts at its position in another log")
	}
}

func TestATablesRestoreCountsOnlyAtAPositionThatTheLogHas(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	pgtest.Exec(t, primary, "SELECT freshet.note_restore()")
	pgtest.Exec(t, primary, pgtest.Value[string](t, primary, // as a dump from a longer log does
		"SELECT format('COMMENT ON SEQUENCE freshet.noted IS %L', obj_description('freshet.noted'::regclass, 'pg_class') || '0')"))
	if pgtest.Value[bool](t, primary, "SELECT freshet.table_restored() IS NOT NULL") {
		t.Error("every new token would lie before it")
	}
}

// A probe or a second writer counts the notes, and then the run's first write commits.
func TestANoteThatIsReadDuringTheFirstWriteBeginsBeforeThatWrite(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	pgtest.Exec(t, primary, "INSERT INTO trips (id) VALUES (1)")
	shardtest.Must(t, primary.Stop(t.Context())) // After a crash, the note would begin where the recovery ended.
	shardtest.Must(t, primary.Start(t.Context()))
	counted := pgtest.Value[int64](t, primary, "SELECT freshet.notes_made()")
	written := pgtest.Value[wal.LSN](t, primary, "INSERT INTO trips (id) VALUES (2) RETURNING (pg_current_wal_insert_lsn() - '0/0')::bigint")
	began := pgtest.Value[wal.LSN](t, primary, fmt.Sprintf("SELECT began FROM freshet.notes(%d) ORDER BY note DESC LIMIT 1", counted))
	if began > written {
		t.Errorf("the run is said to have written nothing before %s, but it wrote at %s", began, written)
	}
}
