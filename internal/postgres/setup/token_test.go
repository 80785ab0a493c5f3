package setup_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

func parse(t *testing.T, text string) []token.Part {
	t.Helper()
	parts, err := token.Parse(nil, []byte(text))
	if err != nil || len(parts) == 0 {
		t.Fatalf("token %q: %v", text, err)
	}
	return parts
}

func TestAnApplicationsTokenCoversItsCommit(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(2), 1)
	pgtest.Exec(t, primary, "CREATE ROLE app; GRANT ALL ON trips TO app")
	release(t, primary, "{1}")
	results, err := pgtest.Connect(t, primary.DSN).PgConn().Exec(t.Context(), `SET ROLE app;
		BEGIN; INSERT INTO trips VALUES (3); SELECT pg_current_wal_insert_lsn(); COMMIT;
		SELECT freshet.token('trips:3')`).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	written, err := wal.ParseLSN(string(results[3].Rows[0][0]))
	if err != nil {
		t.Fatal(err)
	}
	part := parse(t, string(results[5].Rows[0][0]))[0]
	run := token.IncarnationOf(pgtest.Value[origin.ServerTime](t, primary, "SELECT "+sqltext.Booted))
	if part.Incarnation != run || !part.Exact || part.Shard != 1 || part.Epoch != 2 || part.Position.Timeline != 1 || part.Position.LSN <= written {
		t.Errorf("got %+v for a write at %s", part, written)
	}
}

func TestATokenNamesKeysOnlyWhereItSafelyCan(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(1)
	pgtest.Exec(t, primary, tripsSQL+`; CREATE TABLE pages (url text PRIMARY KEY); CREATE TABLE users (id uuid PRIMARY KEY);
		CREATE TABLE stops (name text, at timestamptz, PRIMARY KEY (name, at)); CREATE TABLE files (day date, sum bytea, PRIMARY KEY (day, sum))`)
	spec.Tables = append(spec.Tables, config.Table{Name: "pages"}, config.Table{Name: "users"}, config.Table{Name: "stops"}, config.Table{Name: "files"})
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
	long := "pages:???>>>é" + strings.Repeat("x", 82)
	const stop = "stops:a%3Ab%25:2024-02-29T10%3A00%3A00.25Z"
	for arguments, want := range map[string]string{
		"'trips:9', 'pages:42'":                                  "trips:9 pages:42",
		"'trips:0', 'trips:-7'":                                  "trips:0 trips:-7",
		"'" + long + "'":                                         long,
		"'users:a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'":           "users:a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
		"'pages:a:042', 'files:2024-02-29:00ff', '" + stop + "'": "pages:a:042 files:2024-02-29:00ff " + stop,
		// The rest cover the whole shard.
		"'stops:a:2024-02-29T10:00:00Z'":         "",
		"'stops:a:2024-02-29 10%3A00%3A00+00'":   "",
		"'stops:a:2024-02-29T10%3A00%3A00.250Z'": "",
		"'stops:5%:2024-02-29T10%3A00%3A00Z'":    "",
		"'stops:a'":                              "",
		"'files:2024-02-30:00'":                  "",
		"'files:2024-02-29:FF'":                  "",
		"'pages'":                                "",
		"'trips:99999999999999999999'":           "",
		"":                                       "",
		"NULL":                                   "",
		"'42'":                                   "",
		"'trip:42'":                              "",
		"'trips:1', 'trips:042'":                 "",
		"'" + long + "x'":                        "",
		"'users:A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'":                       "",
		"VARIADIC ARRAY(SELECT 'trips:' || n FROM generate_series(1, 99) n)": "",
	} {
		var keys []string
		for _, part := range parse(t, pgtest.Value[string](t, primary, "SELECT freshet.token("+arguments+")")) {
			if key, _ := token.DecodeKey(nil, part.Key); !part.Open() {
				keys = append(keys, string(key))
			}
		}
		if got := strings.Join(keys, " "); got != want {
			t.Errorf("token(%s) names %q, want %q", arguments, got, want)
		}
	}
}

func TestThereIsNoTokenForWhatWasNotAcknowledged(t *testing.T) {
	t.Parallel()
	shard, spec := pgtest.Start(t, pgtest.Options{Replicas: 2}), specOf(1)
	primary := shard.Primary()
	pgtest.Exec(t, primary, tripsSQL)
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
	expectError(t, primary, "INSERT INTO trips VALUES (1); SELECT freshet.token()", "after an explicit COMMIT")
	expectError(t, primary, "SET synchronous_commit = off; SELECT freshet.token()", "synchronous_commit = off")
	pgtest.Exec(t, primary, "SET synchronous_commit = local; SELECT freshet.token()")

	spec.Shards[0].Acks = config.AcksQuorum
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
	expectError(t, primary, "SET synchronous_commit = local; SELECT freshet.token()", "synchronous_commit = local")
	expectError(t, primary, "SET synchronous_commit = remote_write; SELECT freshet.token()", "synchronous_commit = remote_write")
	expectError(t, start(t, spec, 0), "SELECT freshet.token()", "synchronous_standby_names is empty")
	if err := shard.CatchUp(t.Context()); err != nil {
		t.Fatal(err)
	}
	expectError(t, shard.Replicas()[0], "SELECT freshet.token()", "on a replica")

	primary.Kill()
	promoted, err := shard.Failover(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if part := parse(t, pgtest.Value[string](t, promoted, "SELECT freshet.token()"))[0]; part.Position.Timeline != 2 {
		t.Errorf("after a promotion the token has position %s", part.Position)
	}
}

func TestThereIsNoTokenForAnotherShardsKey(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(2), 1)
	const refusal = "The transaction was committed and must not be retried (SQLSTATE FR002)"
	many := "VARIADIC ARRAY(SELECT 'trips:' || n FROM generate_series(1, 199, 2) n)"
	for _, keys := range []string{"'trips:2'", "'trips:1', 'trips:2'", "'trips:02'", "'other:1', 'trips:-2'", many + " || '{trips:2}'"} {
		expectError(t, primary, "SELECT freshet.token("+keys+")", refusal)
	}
	pgtest.Exec(t, primary, "SELECT freshet.token("+many+")")

	// The triggers refuse the writes that a release would miss, so one that has committed in a closed bucket is kept.
	closeBuckets(t, primary, "{3}")
	pgtest.Exec(t, primary, "SELECT freshet.token('trips:3')")
	release(t, primary, "{3}")
	expectError(t, primary, "SELECT freshet.token('trips:3')", refusal)

	// Without them, a write that commits after a release has read the rows would be missing from the new shard.
	spec := specOf(2)
	spec.Tables[0].Interlock = config.InterlockOff
	pgtest.Exec(t, primary, setup.SQL(spec, 1, pgshard.TierRole))
	closeBuckets(t, primary, "{5}")
	expectError(t, primary, "SELECT freshet.token('trips:5')", refusal)
	pgtest.Exec(t, primary, "SELECT freshet.token('trips:7')")
	pgtest.Exec(t, primary, "SELECT freshet.reopen('{5}')")
	pgtest.Exec(t, primary, "SELECT freshet.token('trips:5')")
}

func TestASetUpUnderWayHoldsUpNeitherWritesNorTokens(t *testing.T) {
	t.Parallel()
	primary, spec := start(t, specOf(2), 0), specOf(2)
	pgtest.Exec(t, primary, "CREATE TABLE riders (id bigint PRIMARY KEY)")
	spec.Tables = append(spec.Tables, config.Table{Name: "riders"})
	// The first transaction and the last read the tables. Those between are short.
	conn, transactions := pgtest.Connect(t, primary.DSN), strings.SplitAfter(strings.TrimSuffix(setup.SQL(spec, 0, pgshard.TierRole), "\nCOMMIT;\n"), "\nCOMMIT;\n")
	for id, sql := range []string{strings.TrimSuffix(transactions[0], "COMMIT;\n"), "COMMIT;" + strings.Join(transactions[1:], "")} {
		run(t, conn, sql)
		pgtest.Exec(t, primary, fmt.Sprintf(`SET lock_timeout = '1s'; BEGIN; INSERT INTO trips VALUES (%[1]d); INSERT INTO riders VALUES (%[1]d); COMMIT;
			SELECT freshet.token('trips:%[1]d', 'riders:%[1]d')`, 2*id))
	}
}

func TestTokensWorkWhereFunctionsAreNotPublicByDefault(t *testing.T) {
	t.Parallel()
	primary, spec := pgtest.Start(t, pgtest.Options{}).Primary(), specOf(1)
	spec.Routing = keyspace.Routing{By: keyspace.Hash, Function: "xxhash64", Buckets: 8}
	pgtest.Exec(t, primary, tripsSQL+"; CREATE ROLE app; ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC")
	pgtest.Exec(t, primary, setup.SQL(spec, 0, pgshard.TierRole))
	pgtest.Exec(t, primary, "SET ROLE app; SELECT freshet.token('trips:2')")
	for _, call := range []string{"release('{0}')", "seize('{0}')", "publish()"} {
		expectError(t, primary, "SET ROLE app; SELECT freshet."+call, "permission denied for function")
	}
}

func TestNoWriteCommitsBehindItsToken(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	const write = "UPDATE trips SET status = 'cancelled'"
	pgtest.Exec(t, primary, `INSERT INTO trips VALUES (1, 'live');
		CREATE FUNCTION cancel() RETURNS integer LANGUAGE plpgsql AS $$ BEGIN `+write+`; RETURN 1; END $$;
		CREATE VIEW cancelling AS SELECT cancel();
		CREATE PROCEDURE hasty() LANGUAGE plpgsql AS $$ BEGIN PERFORM freshet.token(); `+write+`; COMMIT; END $$;
		CREATE FUNCTION careful() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN freshet.token(); EXCEPTION WHEN OTHERS THEN RETURN ''; END $$;
		CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM freshet.token(); RETURN NEW; END $$;
		CREATE TRIGGER stamp BEFORE INSERT ON trips FOR EACH STATEMENT EXECUTE FUNCTION stamp()`)
	conn := pgtest.Connect(t, primary.DSN)
	for _, queries := range [][]string{
		{"SELECT freshet.token('trips:1'), cancel()"},
		{"SELECT freshet.token('trips:1') FROM cancelling"},
		{"SELECT freshet.token('trips:1') /* */, cancel() /* */"},
		{`SELECT freshet.token('trips:1') AS "--", cancel()`},
		{"WITH t AS MATERIALIZED (SELECT freshet.token('trips:1')) SELECT t, cancel() FROM t"},
		{"SELECT freshet.token('trips:1'); " + write},
		{"BEGIN; SELECT freshet.token('trips:1'); " + write + "; COMMIT"},
		{"BEGIN", "SELECT freshet.token('trips:1'), cancel()", "COMMIT"},
		{"BEGIN; SAVEPOINT s; SELECT freshet.token(); RELEASE s", write, "COMMIT"},
		{"SELECT careful(), cancel()"},
		{"CALL hasty()"},
		{"INSERT INTO trips VALUES (2, 'live')"},
	} {
		var err error
		for _, sql := range queries {
			_, err = conn.Exec(t.Context(), sql)
		}
		if err == nil || !strings.Contains(err.Error(), "after an explicit COMMIT") {
			t.Errorf("%q: got error %v, want a refusal", queries, err)
		}
		expect(t, primary, "SELECT string_agg(status, ' ') FROM trips", "live")
		run(t, conn, "UPDATE trips SET status = 'live'")
	}
	run(t, conn, "DO $$ BEGIN FOR i IN 1..3 LOOP "+write+"; COMMIT; PERFORM freshet.token(), careful(); COMMIT; END LOOP; END $$")
}

// Such a driver opens a transaction for the call, and leaves it open.
func TestADriverWithoutAutocommitWritesOnAfterAToken(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, start(t, specOf(1), 0).DSN)
	for id, call := range []string{
		"SELECT freshet.token('trips:1')",
		"select freshet.token('pages:it''s (a; b');",
		`/* app=rides */ SELECT "freshet"."token"(VARIADIC CAST(ARRAY[concat('trips:', 1)] AS text[])) AS "token_1"`,
		"-- name: Token :one\nSELECT freshet.token()::text\n",
		"SELECT * FROM freshet.token('trips:1')",
	} {
		for _, sql := range []string{"BEGIN", call, fmt.Sprintf("INSERT INTO trips VALUES (%d)", id), "COMMIT"} {
			run(t, conn, sql)
		}
	}
}

func TestATokenIsOpenOnlyIfItsTransactionCanStillWrite(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, start(t, specOf(1), 0).DSN)
	const call = "SELECT freshet.token('trips:1')"
	last := func(sql string) token.Part {
		results, err := conn.PgConn().Exec(t.Context(), sql).ReadAll()
		shardtest.Must(t, err)
		parts := parse(t, string(results[len(results)-1].Rows[0][0]))
		return parts[len(parts)-1]
	}
	exact := last(call)
	run(t, conn, "BEGIN")
	open, again := last(call), last(call)
	if !open.Open() || open.Incarnation != exact.Incarnation || open.Badge != exact.Badge || open.Epoch != exact.Epoch || open.Position == again.Position {
		t.Errorf("got %+v and %+v within a transaction, and %+v before it", open, again, exact)
	}
	for _, sql := range []string{"COMMIT; " + call, call, "BEGIN; " + call, call + ", 1"} {
		if part := last(sql); part.Open() {
			t.Errorf("%s: got %+v, although no write can follow", sql, part)
		}
	}
}

func TestKeysAreRoutedWhenAllIdentifiersAreQuoted(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{Settings: map[string]string{"quote_all_identifiers": "on"}}).Primary()
	pgtest.Exec(t, primary, tripsSQL)
	pgtest.Exec(t, primary, setup.SQL(specOf(2), 1, pgshard.TierRole))
	pgtest.Exec(t, primary, "SELECT freshet.token('trips:1')")
	expectError(t, primary, "SELECT freshet.token('trips:2')", "FR002")
}
