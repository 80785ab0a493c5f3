package setup_test

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/postgres/sqltext"
	"github.com/freshet/freshet/internal/sandbox/pgshard"
	"github.com/freshet/freshet/internal/sandbox/pgtest"
	"github.com/freshet/freshet/internal/token"
	"github.com/freshet/freshet/internal/wal"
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
	pgtest.Exec(t, primary, "CREATE ROLE app; GRANT ALL ON trips TO app; SELECT freshet.release('{1}')")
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
	run := token.RunOf(pgtest.Value[origin.ServerTime](t, primary, "SELECT "+sqltext.Booted))
	if part.Run != run || !part.Exact || part.Shard != 1 || part.Epoch != 2 || part.Position.Timeline != 1 || part.Position.LSN <= written {
		t.Errorf("got %+v for a write at %s", part, written)
	}
}

func TestATokenNamesKeysOnlyWhereItSafelyCan(t *testing.T) {
	t.Parallel()
	primary := start(t, specOf(1), 0)
	long := "trips:???>>>é" + strings.Repeat("x", 82)
	for arguments, want := range map[string]string{
		"'trips:0', 'trips:-7'":                        "trips:0 trips:-7",
		"'" + long + "'":                               long,
		"'trips:a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'": "trips:a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
		// The rest cover the whole shard.
		"":                       "",
		"NULL":                   "",
		"'42'":                   "",
		"'trip:42'":              "",
		"'trips:1', 'trips:042'": "",
		"'" + long + "x'":        "",
		"'trips:A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'":                       "",
		"VARIADIC ARRAY(SELECT 'trips:' || n FROM generate_series(1, 99) n)": "",
	} {
		var keys []string
		for _, part := range parse(t, pgtest.Value[string](t, primary, "SELECT freshet.token("+arguments+")")) {
			key, _ := token.DecodeKey(nil, part.Key)
			keys = append(keys, string(key))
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
