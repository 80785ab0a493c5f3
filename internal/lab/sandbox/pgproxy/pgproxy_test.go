package pgproxy_test

import (
	"bytes"
	"context"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/lab/sandbox/pgproxy"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

type fixture struct {
	server  *pgshard.Member
	addr    string
	audit   *pgproxy.Audit
	streams pgproxy.Streams
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T) *fixture {
	f := &fixture{server: pgtest.Start(t, pgtest.Options{}).Primary(), audit: pgproxy.NewAudit("trips")}
	f.audit.Lists = []pgproxy.List{{Statement: regexp.MustCompile("DESC"), Weight: 5}}
	pgtest.Exec(t, f.server, `CREATE TABLE trips AS SELECT id, repeat('x', 100000) body FROM generate_series(1, 10) id;
		GRANT SELECT ON trips TO freshet; CREATE PUBLICATION changes FOR TABLE trips`)
	proxy, err := pgproxy.Listen(pgproxy.Options{
		Listen: "127.0.0.1:0", Upstream: f.server.Addr, TierRole: pgshard.TierRole, Audit: f.audit, Streams: &f.streams,
	})
	check(t, err)
	t.Cleanup(proxy.Close)
	f.addr = proxy.Addr()
	return f
}

func TestOnlyTheTiersRowsFromTheTableAreCounted(t *testing.T) {
	t.Parallel()
	f := start(t)
	tier := pgtest.Connect(t, strings.Replace(pgshard.TierURLAt(f.addr), "disable", "prefer", 1))
	simple := func(conn *pgx.Conn, sql string) func() {
		return func() { _, _ = conn.PgConn().Exec(t.Context(), sql).ReadAll() }
	}
	pipeline := func(statements ...string) func() {
		return func() {
			var batch pgx.Batch
			for _, sql := range statements {
				batch.Queue(sql)
			}
			_ = tier.SendBatch(t.Context(), &batch).Close()
		}
	}
	const lookUp = `SELECT t.* FROM (SELECT) one LEFT JOIN "public"."trips" t ON id = 99`
	const list = "SELECT id FROM trips ORDER BY id DESC"

	counted, began := 0, time.Now()
	for _, c := range []struct {
		name string
		run  func()
		rows int
	}{
		{"large rows", simple(tier, "SELECT * FROM trips"), 10},
		{"a writer", simple(pgtest.Connect(t, f.server.DSNAt(f.addr)), "SELECT * FROM trips"), 0},
		{"the catalog", simple(tier, "SELECT * FROM pg_attribute WHERE attrelid = 'trips'::regclass -- trips"), 0},
		{"several statements", simple(tier, "SELECT 1; SELECT id FROM trips LIMIT 2; SELECT ';'"), 2},
		{"a pipeline", pipeline("SELECT 1", lookUp, lookUp, "SELECT 2"), 2},
		{"a pipeline that fails", pipeline(lookUp, "SELECT 1 / (random() * 0)::int", lookUp), 1},
		{"after the failure", pipeline("SELECT 1", "SELECT 2"), 0},
		{"lists", pipeline(list, lookUp, list), 3},
		{"PREPARE", simple(tier, "PREPARE three AS SELECT id FROM trips LIMIT 3"), 0},
		{"EXECUTE", simple(tier, "EXECUTE three"), 3},
		{"COPY", simple(tier, "COPY trips (id) TO STDOUT"), 10},
	} {
		c.run()
		total := 0
		for _, rows := range f.audit.Reads() {
			total += rows
		}
		if total-counted != c.rows {
			t.Errorf("%s: counted %d rows, want %d", c.name, total-counted, c.rows)
		}
		counted = total
	}
	var surcharge int64
	for _, step := range f.audit.Surcharge(began, time.Now().Add(pgproxy.Step)) {
		surcharge += step
	}
	if surcharge != 2*4 {
		t.Errorf("two lists of weight 5 have a surcharge of %d", surcharge)
	}
}

func (f *fixture) dialStream(ctx context.Context) (*pgconn.PgConn, error) {
	return pgconn.Connect(ctx, pgshard.TierURLAt(f.addr)+"&replication=database&application_name=freshet:n:stream&wal_sender_timeout=1s")
}

func (f *fixture) stream(t *testing.T) *pgconn.PgConn {
	conn, err := f.dialStream(t.Context())
	check(t, err)
	t.Cleanup(func() { conn.Conn().Close() })
	_, err = pglogrepl.CreateReplicationSlot(t.Context(), conn, "slot", "pgoutput", pglogrepl.CreateReplicationSlotOptions{Temporary: true})
	check(t, err)
	check(t, pglogrepl.StartReplication(t.Context(), conn, "slot", 0, pglogrepl.StartReplicationOptions{
		PluginArgs: []string{"proto_version '1'", "publication_names 'changes'"},
	}))
	return conn
}

// receive reads until a change holds the text. Like a minimal reader, it speaks only when asked.
func receive(ctx context.Context, conn *pgconn.PgConn, text string) (keepalives []pglogrepl.LSN, err error) {
	for {
		message, err := conn.ReceiveMessage(ctx)
		if err != nil {
			return keepalives, err
		}
		data, ok := message.(*pgproto3.CopyData)
		if !ok {
			continue
		} else if data.Data[0] != pglogrepl.PrimaryKeepaliveMessageByteID {
			if bytes.Contains(data.Data, []byte(text)) {
				return keepalives, nil
			}
			continue
		}
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data.Data[1:])
		if err == nil && keepalive.ReplyRequested {
			err = pglogrepl.SendStandbyStatusUpdate(ctx, conn, pglogrepl.StandbyStatusUpdate{})
		}
		if err != nil {
			return keepalives, err
		}
		keepalives = append(keepalives, keepalive.ServerWALEnd)
	}
}

func TestDelayedStreamStaysAliveAndClaimsNoProgress(t *testing.T) {
	t.Parallel()
	f := start(t)
	conn := f.stream(t)
	release := f.streams.Delay(time.Hour)
	pgtest.Exec(t, f.server, "INSERT INTO trips VALUES (11, 'late')")
	committed, err := pglogrepl.ParseLSN(pgtest.Value[string](t, f.server, "SELECT pg_current_wal_flush_lsn()::text"))
	check(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second) // three of the server's timeouts
	defer cancel()
	keepalives, err := receive(ctx, conn, "late")
	if !pgconn.Timeout(err) || len(keepalives) == 0 {
		t.Fatalf("during the delay: %d keepalives, then %v", len(keepalives), err)
	}
	if last := keepalives[len(keepalives)-1]; last >= committed {
		t.Fatalf("a keepalive claims %s, past the commit that is held back", last)
	}

	release()
	pgtest.Exec(t, f.server, "INSERT INTO trips VALUES (12, 'prompt')")
	for _, text := range []string{"late", "prompt"} {
		_, err = receive(t.Context(), conn, text)
		check(t, err)
	}
}

func TestCutClosesStreamsAndSparesQueries(t *testing.T) {
	t.Parallel()
	f := start(t)
	conn := f.stream(t)
	mend := f.streams.Cut()
	if _, err := receive(t.Context(), conn, "nothing"); err == nil {
		t.Error("the stream survived")
	}
	if _, err := f.dialStream(t.Context()); err == nil {
		t.Error("a new stream connected")
	}
	check(t, pgtest.Connect(t, pgshard.TierURLAt(f.addr)+"&application_name=freshet:n:probe").Ping(t.Context()))
	mend()
	conn, err := f.dialStream(t.Context())
	check(t, err)
	check(t, conn.Close(t.Context()))
}
