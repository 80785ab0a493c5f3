package commit_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	_ "github.com/jackc/pgx/v5/stdlib"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func startShard(t *testing.T, replicas int, acks config.Acks) (*pgshard.Shard, config.Spec) {
	shard := pgtest.Start(t, pgtest.Options{Replicas: replicas})
	spec := config.Spec{
		Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: 1},
		Tables:  []config.Table{{Name: "trips", Relation: "trips", Interlock: config.InterlockOff}, {Name: "notes", Interlock: config.InterlockOff}},
		Shards:  []config.Shard{{Acks: acks}},
	}
	pgtest.Exec(t, shard.Primary(), "CREATE TABLE notes (title text PRIMARY KEY)")
	pgtest.Exec(t, shard.Primary(), "CREATE TABLE trips (id bigint PRIMARY KEY, seat int UNIQUE DEFERRABLE INITIALLY DEFERRED)")
	// The tables go without the test of buckets, so that a write can commit on the wrong shard.
	pgtest.Exec(t, shard.Primary(), setup.SQL(spec, 0, pgshard.TierRole))
	return shard, spec
}

// switchOff makes a shard give tokens after the commit, as an upgraded one does.
func switchOff(t *testing.T, shard *pgshard.Shard) {
	pgtest.Exec(t, shard.Primary(), "SELECT freshet.switch_tickets(false)")
}

// withAndWithoutTickets runs a test on two shards.
func withAndWithoutTickets(t *testing.T, replicas int, acks config.Acks, test func(t *testing.T, shard *pgshard.Shard, tickets bool)) {
	t.Parallel()
	for name, tickets := range map[string]bool{"tickets": true, "tokens": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard, _ := startShard(t, replicas, acks)
			if !tickets {
				switchOff(t, shard)
			}
			test(t, shard, tickets)
		})
	}
}

// write is a transaction that has inserted a trip, on a pool of its own.
type write struct {
	pgx.Tx
	t       *testing.T
	pool    *pgxpool.Pool
	session *freshet.Session
	id      int64
	sends   atomic.Int64
}

type countingConn struct {
	net.Conn
	sends *atomic.Int64
}

func (c countingConn) Write(p []byte) (int, error) {
	c.sends.Add(1)
	return c.Conn.Write(p)
}

var lastTrip atomic.Int64

func begin(t *testing.T, primary *pgshard.Member, statements ...string) *write {
	t.Helper()
	w := &write{t: t, session: new(freshet.Client).NewSession(), id: lastTrip.Add(1)}
	settings, err := pgxpool.ParseConfig(primary.DSN)
	check(t, err)
	settings.ConnConfig.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return countingConn{conn, &w.sends}, err
	}
	w.pool, err = pgxpool.NewWithConfig(t.Context(), settings)
	check(t, err)
	t.Cleanup(w.pool.Close)
	w.Tx, err = w.pool.Begin(t.Context())
	check(t, err)
	t.Cleanup(func() { _ = w.Rollback(context.Background()) })
	for _, sql := range append(statements, fmt.Sprintf("INSERT INTO trips VALUES (%d)", w.id)) {
		_, err := w.Exec(t.Context(), sql)
		check(t, err)
	}
	return w
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expect commits, and checks the outcome against the session and the pool.
func (w *write) expect(ctx context.Context, want error, keys ...string) error {
	w.t.Helper()
	err := w.session.Commit(ctx, w.Tx, keys...)
	for _, outcome := range []error{nil, freshet.ErrNotCommitted, freshet.ErrCommitUnknown, freshet.ErrUnacknowledged, freshet.ErrNoToken} {
		if errors.Is(err, outcome) != errors.Is(want, outcome) {
			w.t.Errorf("got %v; want %v", err, want)
		}
	}
	if (w.session.Token() != "") != (want == nil) || freshet.Retryable(err) {
		w.t.Errorf("after %v the token is %q", err, w.session.Token())
	}
	await(w.t, "the pool to get its connection back", func() bool { return w.pool.Stat().AcquiredConns() == 0 })
	return err
}

func (w *write) visible() (visible bool) {
	check(w.t, w.pool.QueryRow(w.t.Context(), "SELECT EXISTS (SELECT FROM trips WHERE id = $1)", w.id).Scan(&visible))
	return visible
}

// deferred returns SQL that has a statement run in a trigger, when the transaction commits.
func deferred(statement string) string {
	return `CREATE FUNCTION pg_temp.weaken() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ` + statement + `; RETURN NULL; END';
		CREATE TEMP TABLE late (id int);
		CREATE CONSTRAINT TRIGGER weaken AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pg_temp.weaken();
		INSERT INTO late VALUES (1)`
}

func TestCommit(t *testing.T) { withAndWithoutTickets(t, 1, config.AcksQuorum, testCommit) }

func testCommit(t *testing.T, shard *pgshard.Shard, tickets bool) {
	primary := shard.Primary()

	t.Run("takes one round trip and covers the write", func(t *testing.T) {
		w := begin(t, primary)
		inserted, err := wal.ParseLSN(pgtest.Value[string](t, primary, "SELECT pg_current_wal_insert_lsn()::text"))
		check(t, err)
		const key = `notes:a'b"c\d,{e}`
		before := w.sends.Load()
		check(t, w.expect(t.Context(), nil, key))
		if sends := w.sends.Load() - before; sends != 1 {
			t.Errorf("%d sends", sends)
		}
		parts, err := token.Parse(nil, []byte(w.session.Token()))
		check(t, err)
		if named, _ := token.DecodeKey(nil, parts[0].Key); string(named) != key || parts[0].Position.LSN <= inserted || parts[0].IsTicket() != tickets {
			t.Errorf("the token names %q at %v, and the write is past %v", named, parts[0].Position, inserted)
		}
		if !w.visible() || w.pool.Stat().NewConnsCount() != 1 {
			t.Error("the write is missing, or the connection was not reused")
		}
	})

	t.Run("of a transaction that wrote nothing gets a token", func(t *testing.T) {
		w := begin(t, primary)
		check(t, w.Rollback(t.Context()))
		var err error
		w.Tx, err = w.pool.BeginTx(t.Context(), pgx.TxOptions{AccessMode: pgx.ReadOnly})
		check(t, err)
		check(t, w.expect(t.Context(), nil))
	})

	t.Run("of a failed transaction is a failure", func(t *testing.T) {
		w := begin(t, primary)
		_, _ = w.Exec(t.Context(), "SELECT 1/0")
		if err := w.expect(t.Context(), freshet.ErrNotCommitted); !errors.Is(err, pgx.ErrTxCommitRollback) || w.visible() {
			t.Error(err)
		}
	})

	t.Run("passes on a deferred constraint's error", func(t *testing.T) {
		w := begin(t, primary, "INSERT INTO trips VALUES (-1, 7), (-2, 7)")
		failure, ok := errors.AsType[*pgconn.PgError](w.expect(t.Context(), freshet.ErrNotCommitted))
		if !ok || failure.Code != "23505" || w.visible() {
			t.Error(failure)
		}
	})

	t.Run("passes on a serialization failure", func(t *testing.T) {
		skew := []string{"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "SELECT count(*) FROM trips"}
		first, second := begin(t, primary, skew...), begin(t, primary, skew...)
		check(t, first.expect(t.Context(), nil))
		failure, ok := errors.AsType[*pgconn.PgError](second.expect(t.Context(), freshet.ErrNotCommitted))
		if !ok || failure.Code != "40001" || second.visible() {
			t.Error(failure)
		}
	})

	t.Run("sends nothing for a done context or an impossible key", func(t *testing.T) {
		done, cancel := context.WithCancel(t.Context())
		cancel()
		for key, ctx := range map[string]context.Context{"trips:1": done, "trips:\x00": t.Context()} {
			w := begin(t, primary)
			if err := w.expect(ctx, freshet.ErrNotCommitted, key); w.visible() {
				t.Errorf("committed despite %v", err)
			}
		}
	})

	t.Run("leaves alone a transaction that is not its own", func(t *testing.T) {
		w := begin(t, primary)
		savepoint, err := w.Begin(t.Context())
		check(t, err)
		if err := w.session.Commit(t.Context(), savepoint); !errors.Is(err, freshet.ErrNotCommitted) || w.visible() {
			t.Errorf("a savepoint: %v", err)
		}
		conn := pgtest.Connect(t, primary.DSN)
		closed, err := conn.Begin(t.Context())
		check(t, err)
		check(t, closed.Rollback(t.Context()))
		_, err = conn.Begin(t.Context())
		check(t, err)
		if err := w.session.Commit(t.Context(), closed); !errors.Is(err, pgx.ErrTxClosed) || errors.Is(err, freshet.ErrNotCommitted) || conn.PgConn().TxStatus() != 'T' {
			t.Errorf("a closed transaction: %v", err)
		}
	})

	t.Run("with synchronous_commit turned down is not acknowledged", func(t *testing.T) {
		for _, sql := range []string{
			"SET LOCAL synchronous_commit = off", "SET LOCAL synchronous_commit = local",
			"SET LOCAL synchronous_commit = remote_write", "SET synchronous_commit = false",
			deferred("SET LOCAL synchronous_commit = off"),
		} {
			w := begin(t, primary, sql)
			if err := w.expect(t.Context(), freshet.ErrUnacknowledged); !w.visible() {
				t.Errorf("%s: not committed: %v", sql, err)
			}
		}
	})

	// These commits wait for a replica that never answers.
	shard.Replicas()[0].Pause()
	defer shard.Replicas()[0].Resume()
	whileWaiting := func(w *write, interrupt func(pid uint32)) {
		pid := w.Conn().PgConn().PID()
		go func() {
			if primary.Await(t.Context(), "the commit", "SELECT wait_event IS NOT DISTINCT FROM 'SyncRep' FROM pg_stat_activity WHERE pid = $1", pid) == nil {
				interrupt(pid)
			}
		}()
	}

	for _, function := range []string{"pg_cancel_backend", "pg_terminate_backend"} {
		t.Run("after "+function+" is not acknowledged, even with warnings hidden", func(t *testing.T) {
			w := begin(t, primary, "SET client_min_messages = error", "SET statement_timeout = '2s'") // A token would wait for 10 s.
			whileWaiting(w, func(pid uint32) { _ = primary.Exec(t.Context(), "SELECT "+function+"($1)", pid) })
			_ = w.expect(t.Context(), freshet.ErrUnacknowledged)
		})

		t.Run("of a retry that finds its write done is not acknowledged before that write, after "+function, func(t *testing.T) {
			first := begin(t, primary, "SET LOCAL synchronous_commit = local")
			_ = first.expect(t.Context(), freshet.ErrUnacknowledged)
			var err error
			first.Tx, err = first.pool.Begin(t.Context())
			check(t, err)
			_, err = first.Exec(t.Context(), "INSERT INTO trips VALUES ($1) ON CONFLICT (id) DO NOTHING", first.id)
			check(t, err)
			_, err = first.Exec(t.Context(), "SELECT pg_current_xact_id()") // as a column's default may; it logs nothing
			check(t, err)
			pid := first.Conn().PgConn().PID()
			go func() {
				if primary.Await(t.Context(), "the ticket's commit or the token", "SELECT wait_event IN ('SyncRep', 'PgSleep') IS TRUE FROM pg_stat_activity WHERE pid = $1", pid) == nil {
					_ = primary.Exec(t.Context(), "SELECT "+function+"($1)", pid)
				}
			}()
			_ = first.expect(t.Context(), freshet.ErrUnacknowledged)
		})
	}

	t.Run("that is abandoned may have committed", func(t *testing.T) {
		w := begin(t, primary)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		whileWaiting(w, func(uint32) { cancel() })
		if err := w.expect(ctx, freshet.ErrCommitUnknown); pgconn.SafeToRetry(err) || !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
}

// releaseBucket gives up the only bucket. The first call closes it.
func releaseBucket(t *testing.T, primary *pgshard.Member) {
	t.Helper()
	for range 2 {
		pgtest.Exec(t, primary, "SELECT freshet.release('{0}')")
	}
}

func TestACancelledWaitDoesNotHideThatTheShardIsWrong(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 1, config.AcksPrimary)
	primary := shard.Primary()
	releaseBucket(t, primary)
	w := begin(t, primary)
	shard.Replicas()[0].Pause()
	defer shard.Replicas()[0].Resume()
	pid := w.Conn().PgConn().PID()
	go func() {
		if primary.Await(t.Context(), "the commit", "SELECT wait_event IS NOT DISTINCT FROM 'SyncRep' FROM pg_stat_activity WHERE pid = $1", pid) == nil {
			_ = primary.Exec(t.Context(), "SELECT pg_cancel_backend($1)", pid)
		}
	}()
	if err := w.expect(t.Context(), freshet.ErrUnacknowledged, "trips:1"); !errors.Is(err, freshet.ErrWrongShard) {
		t.Error(err)
	}
}

func TestCommitOnAShardWithoutReplicas(t *testing.T) {
	withAndWithoutTickets(t, 0, config.AcksPrimary, testCommitOnAShardWithoutReplicas)
}

func testCommitOnAShardWithoutReplicas(t *testing.T, shard *pgshard.Shard, _ bool) {
	check(t, begin(t, shard.Primary(), "SET LOCAL synchronous_commit = local").expect(t.Context(), nil))
	_ = begin(t, shard.Primary(), "SET LOCAL synchronous_commit = off").expect(t.Context(), freshet.ErrUnacknowledged)
	check(t, begin(t, shard.Primary(), deferred("SET LOCAL synchronous_commit = local")).expect(t.Context(), nil))

	releaseBucket(t, shard.Primary())
	if err := begin(t, shard.Primary(), "SET LOCAL synchronous_commit = off").expect(t.Context(), freshet.ErrUnacknowledged, "trips:1"); !errors.Is(err, freshet.ErrWrongShard) {
		t.Errorf("a weak commit of another shard's key: %v", err)
	}
	_ = begin(t, shard.Primary()).expect(t.Context(), freshet.ErrNoToken, "trips:1")

	pgtest.Exec(t, shard.Primary(), "DROP SCHEMA freshet CASCADE")
	w := begin(t, shard.Primary())
	if err := w.expect(t.Context(), freshet.ErrNoToken); !w.visible() {
		t.Errorf("without the set-up, not committed: %v", err)
	}
	// Nothing has then waited for the commits before a transaction that wrote nothing.
	var err error
	w.Tx, err = w.pool.Begin(t.Context())
	check(t, err)
	_ = w.expect(t.Context(), freshet.ErrUnacknowledged)
}

func TestCommitDoesWhatTxCommitDoes(t *testing.T) {
	withAndWithoutTickets(t, 0, config.AcksPrimary, testCommitDoesWhatTxCommitDoes)
}

func testCommitDoesWhatTxCommitDoes(t *testing.T, shard *pgshard.Shard, _ bool) {
	primary := shard.Primary()
	pgtest.Exec(t, primary, "CREATE TABLE ledger (amount int)")

	// A deferred trigger writes two legs of a ledger, which a deferred constraint wants balanced at the end.
	t.Run("with deferred triggers that write and warn", func(t *testing.T) {
		w := begin(t, primary, `CREATE TEMP TABLE bills (id int);
			CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS
				'BEGIN IF sum(amount) <> 0 FROM ledger THEN RAISE ''unbalanced''; END IF; RETURN NULL; END';
			CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON ledger INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balanced();
			CREATE FUNCTION bill() RETURNS trigger LANGUAGE plpgsql AS
				'BEGIN INSERT INTO ledger VALUES (5); INSERT INTO ledger VALUES (-5); RAISE WARNING ''billed''; RETURN NULL; END';
			CREATE CONSTRAINT TRIGGER bill AFTER INSERT ON bills INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION bill();
			INSERT INTO bills VALUES (1)`)
		check(t, w.expect(t.Context(), nil))
		var cursors int
		check(t, w.pool.QueryRow(t.Context(), "SELECT count(*) FROM pg_cursors WHERE is_holdable").Scan(&cursors))
		if legs := pgtest.Value[int](t, primary, "SELECT count(*) FROM ledger"); legs != 2 || cursors != 0 {
			t.Errorf("%d legs, and %d cursors left open", legs, cursors)
		}
	})

	t.Run("inside BeginFunc", func(t *testing.T) {
		w := begin(t, primary)
		for _, db := range []interface {
			Begin(context.Context) (pgx.Tx, error)
		}{w.pool, pgtest.Connect(t, primary.DSN)} {
			session, id := new(freshet.Client).NewSession(), lastTrip.Add(1)
			check(t, pgx.BeginFunc(t.Context(), db, func(tx pgx.Tx) error {
				_, err := tx.Exec(t.Context(), "INSERT INTO trips VALUES ($1)", id)
				check(t, err)
				// Another transaction is closed as usual.
				check(t, begin(t, primary).expect(t.Context(), nil))
				return session.Commit(t.Context(), tx)
			}))
			if w.id = id; !w.visible() || session.Token() == "" {
				t.Errorf("the write is missing, or the token %q", session.Token())
			}
		}
		if held := w.pool.Stat().AcquiredConns(); held != 1 {
			t.Errorf("%d connections are out of the pool", held)
		}
	})

	t.Run("after tx.Commit, does not call the write lost", func(t *testing.T) {
		w := begin(t, primary)
		check(t, w.Commit(t.Context()))
		_ = w.expect(t.Context(), freshet.ErrCommitUnknown)
	})

	t.Run("after a statement has ended it, cannot tell which", func(t *testing.T) {
		for _, sql := range []string{"COMMIT", "ROLLBACK"} {
			_ = begin(t, primary, sql).expect(t.Context(), freshet.ErrCommitUnknown)
		}
	})

	t.Run("goes by the transaction's synchronous_commit, not the connection's", func(t *testing.T) {
		check(t, begin(t, primary, "SET synchronous_commit = off", "SET LOCAL synchronous_commit = on").expect(t.Context(), nil))
	})

	t.Run("with a CommitQuery", func(t *testing.T) {
		w := begin(t, primary)
		check(t, w.Rollback(t.Context()))
		var err error
		w.Tx, err = w.pool.BeginTx(t.Context(), pgx.TxOptions{CommitQuery: "ROLLBACK"})
		check(t, err)
		_, err = w.Exec(t.Context(), "INSERT INTO trips VALUES ($1)", w.id)
		check(t, err)
		if err := w.expect(t.Context(), freshet.ErrNotCommitted); w.visible() {
			t.Errorf("committed despite %v", err)
		}
	})

	t.Run("with a savepoint in a wrapper, leaves the transaction open", func(t *testing.T) {
		w := begin(t, primary)
		savepoint, err := w.Begin(t.Context())
		check(t, err)
		for _, wrapper := range []pgx.Tx{
			struct{ pgx.Tx }{savepoint}, &unit{parent: &unit{Tx: w.Tx}, Tx: savepoint}, &unit{Tx: savepoint}, opaque{savepoint},
		} {
			if err := w.session.Commit(t.Context(), wrapper); !errors.Is(err, freshet.ErrNotCommitted) || w.visible() {
				t.Fatalf("%T: %v", wrapper, err)
			}
		}
		check(t, w.session.Commit(t.Context(), &unit{Tx: w.Tx}))
		if !w.visible() {
			t.Error("the outermost transaction was not committed")
		}
	})

	t.Run("inside BeginFunc, in a wrapper with a parent", func(t *testing.T) {
		w := begin(t, primary)
		check(t, pgx.BeginFunc(t.Context(), w.pool, func(tx pgx.Tx) error {
			return w.session.Commit(t.Context(), &unit{parent: &unit{Tx: w.Tx}, Tx: tx})
		}))
	})
}

// unit is a wrapper whose first transaction is not the one that it stands for.
type unit struct {
	parent *unit
	pgx.Tx
}

// opaque is a wrapper that does not tell which transaction it stands for.
type opaque struct{ pgx.Tx }

func (opaque) LargeObjects() pgx.LargeObjects { return pgx.LargeObjects{} }

func TestCommitSQL(t *testing.T) { withAndWithoutTickets(t, 0, config.AcksPrimary, testCommitSQL) }

func testCommitSQL(t *testing.T, shard *pgshard.Shard, _ bool) {
	db, err := sql.Open("pgx", shard.Primary().DSN)
	check(t, err)
	defer db.Close()
	db.SetMaxOpenConns(1)
	for name, test := range map[string]struct {
		statement string
		before    func(*sql.Tx) error
		want      error
		stored    bool
	}{
		"a write":               {stored: true},
		"a deferred constraint": {statement: "INSERT INTO trips VALUES (-1, 7), (-2, 7)", want: freshet.ErrNotCommitted},
		"a failed transaction":  {statement: "SELECT 1/0", want: freshet.ErrNotCommitted},
		"a weak commit":         {statement: "SET LOCAL synchronous_commit = off", want: freshet.ErrUnacknowledged, stored: true},
		"after a ROLLBACK":      {statement: "ROLLBACK", want: freshet.ErrCommitUnknown},
		"after tx.Commit":       {before: (*sql.Tx).Commit, want: freshet.ErrCommitUnknown, stored: true},
	} {
		session, id := new(freshet.Session), lastTrip.Add(1)
		tx, err := db.BeginTx(t.Context(), nil)
		check(t, err)
		_, err = tx.ExecContext(t.Context(), "INSERT INTO trips VALUES ($1)", id)
		check(t, err)
		_, _ = tx.ExecContext(t.Context(), test.statement)
		if test.before != nil {
			check(t, test.before(tx))
		}
		err = session.CommitSQL(t.Context(), tx, fmt.Sprint("trips:", id))
		var stored bool
		check(t, db.QueryRowContext(t.Context(), "SELECT EXISTS (SELECT FROM trips WHERE id = $1)", id).Scan(&stored))
		if !errors.Is(err, test.want) || stored != test.stored || (session.Token() != "") != (err == nil) {
			t.Errorf("%s: got %v, stored %t, token %q", name, err, stored, session.Token())
		}
	}
}

func await(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting for %s", what)
		}
	}
}
