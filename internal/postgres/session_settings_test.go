package postgres_test

import (
	"bytes"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
)

// startWithLoginTrigger returns a shard whose database runs some statements at each login.
func startWithLoginTrigger(t *testing.T, body string) *shardtest.Shard {
	shard := shardtest.Start(t, pgtest.Options{})
	if pgtest.Value[int](t, shard.Primary(), "SELECT current_setting('server_version_num')::int") < 17_0000 {
		t.Skip("login triggers came with PostgreSQL 17")
	}
	shard.Exec(`CREATE TABLE logins (who name); GRANT INSERT ON logins TO PUBLIC;
		CREATE FUNCTION greet() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN IF session_user = 'freshet' THEN ` + body + `; END IF; END $$;
		CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()`)
	return shard
}

func TestALoginTriggerChangesNoSettingOfASession(t *testing.T) {
	t.Parallel()
	shard := startWithLoginTrigger(t, `SET timezone = 'Asia/Tokyo'; SET datestyle = 'SQL, DMY'; SET extra_float_digits = -3; SET bytea_output = escape;
		SET intervalstyle = sql_standard; SET client_encoding = LATIN1; SET quote_all_identifiers = on; SET search_path = public;
		SET standard_conforming_strings = off; SET application_name = 'company'; SET idle_session_timeout = 0; SET lock_timeout = 1;
		SET default_transaction_isolation = serializable; SET default_transaction_read_only = off`)
	for _, replication := range []bool{false, true} {
		target := shard.Target(shard.Primary())
		conn, err := target.Connect(t.Context(), postgres.ConnOptions{Purpose: postgres.Stream, Replication: replication})
		shardtest.Must(t, err)
		rows, err := postgres.Query(t.Context(), conn, `SELECT timestamptz '2024-02-03 10:00Z', interval '1 day', 1 / 3::float8, 'a'::bytea, chr(233), '\n',
			'public.logins'::regclass, current_setting('application_name'), current_setting('idle_session_timeout'), current_setting('lock_timeout'),
			current_setting('transaction_isolation'), current_setting('transaction_read_only')`)
		postgres.Close(conn)
		shardtest.Must(t, err)
		want := []string{"2024-02-03 10:00:00+00", "P1D", "0.3333333333333333", `\x61`, "é", `\n`,
			"public.logins", target.ApplicationName(postgres.Stream), "5s", "0", "read committed", "on"}
		if !slices.Equal(rows[0], want) {
			t.Errorf("got %q, want %q", rows[0], want)
		}
	}
}

func TestALoginTriggerMayDoWhatItDoesForPsql(t *testing.T) {
	t.Parallel()
	shard := startWithLoginTrigger(t, "INSERT INTO logins VALUES (session_user); CREATE TEMPORARY TABLE pg_database (mine int)")
	for _, replication := range []bool{false, true} {
		conn, err := shard.Target(shard.Primary()).Connect(t.Context(), postgres.ConnOptions{Replication: replication})
		shardtest.Must(t, err)
		_, err = postgres.Query(t.Context(), conn, "SELECT datname FROM pg_database")
		postgres.Close(conn)
		shardtest.Must(t, err)
	}
	if logins := pgtest.Value[int](t, shard.Primary(), "SELECT count(*) FROM logins"); logins != 2 {
		t.Errorf("%d logins were recorded", logins)
	}
}

// forgetful loses a transaction's settings, as a pooler does that resets its sessions.
type forgetful struct{ net.Conn }

func (f forgetful) Write(p []byte) (int, error) {
	return f.Conn.Write(bytes.ReplaceAll(p, []byte("COMMIT;"), []byte("ABORT; ")))
}

func TestASessionThatLosesItsSettingsIsRefused(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	wrap := func(conn net.Conn) (net.Conn, error) { return forgetful{conn}, nil }
	if _, err := shard.Target(shard.Primary()).Connect(t.Context(), postgres.ConnOptions{Wrap: wrap}); err == nil || !strings.Contains(err.Error(), "does not keep its settings") {
		t.Errorf("got %v", err)
	}
}
