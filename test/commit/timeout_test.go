package commit_test

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// hookedConn lets a test decide when the write of a commit's batch happens.
type hookedConn struct {
	net.Conn
	onCommit func(write func())
}

func (c hookedConn) Write(p []byte) (n int, err error) {
	if !bytes.Contains(p, []byte("freshet.token")) {
		return c.Conn.Write(p)
	}
	c.onCommit(func() { n, err = c.Conn.Write(p) })
	return n, err
}

func hooked(t *testing.T, primary *pgshard.Member, onCommit func(write func())) *pgx.ConnConfig {
	settings, err := pgx.ParseConfig(primary.DSN)
	check(t, err)
	settings.TLSConfig, settings.Fallbacks = nil, nil
	settings.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return hookedConn{conn, onCommit}, err
	}
	return settings
}

// committers insert a trip and commit it under ctx, in each way that there is. They return their backend.
var committers = map[string]func(*testing.T, context.Context, *pgx.ConnConfig, ...string) (pid uint32, err error){
	"Commit": func(t *testing.T, ctx context.Context, settings *pgx.ConnConfig, keys ...string) (pid uint32, err error) {
		conn, err := pgx.ConnectConfig(t.Context(), settings)
		check(t, err)
		t.Cleanup(func() { _ = conn.Close(context.Background()) })
		tx, err := conn.Begin(t.Context())
		check(t, err)
		check(t, tx.QueryRow(t.Context(), insertTrip, lastTrip.Add(1)).Scan(&pid))
		return pid, new(freshet.Session).Commit(ctx, tx, keys...)
	},
	"Write": func(t *testing.T, ctx context.Context, settings *pgx.ConnConfig, keys ...string) (pid uint32, err error) {
		conn, err := pgx.ConnectConfig(t.Context(), settings)
		check(t, err)
		t.Cleanup(func() { _ = conn.Close(context.Background()) })
		err = new(freshet.Session).Write(ctx, conn, func(tx *freshet.Tx) error {
			tx.Changed(keys...)
			return tx.QueryRow(t.Context(), insertTrip, lastTrip.Add(1)).Scan(&pid)
		})
		return pid, err
	},
	"CommitSQL": func(t *testing.T, ctx context.Context, settings *pgx.ConnConfig, keys ...string) (pid uint32, err error) {
		db := sql.OpenDB(stdlib.GetConnector(*settings))
		t.Cleanup(func() { _ = db.Close() })
		tx, err := db.BeginTx(t.Context(), nil)
		check(t, err)
		check(t, tx.QueryRowContext(t.Context(), insertTrip, lastTrip.Add(1)).Scan(&pid))
		return pid, new(freshet.Session).CommitSQL(ctx, tx, keys...)
	},
}

const insertTrip = "INSERT INTO trips VALUES ($1) RETURNING pg_backend_pid()"

// manyKeys overflow the buffers of a socket.
func manyKeys() (keys []string) {
	for i := range 2000 {
		keys = append(keys, fmt.Sprint("notes:", i, strings.Repeat("x", 10_000)))
	}
	return keys
}

func TestCommitWhoseContextEnds(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 1, config.AcksQuorum)
	primary := shard.Primary()
	shard.Replicas()[0].Pause()
	defer shard.Replicas()[0].Resume()

	for name, commit := range committers {
		for when, test := range map[string]struct {
			onCommit func(write, cancel func())
			keys     []string
		}{
			"as the batch has left": {onCommit: func(write, cancel func()) { write(); cancel() }},
			// The first cancel request finds the backend idle.
			"before the batch arrives": {onCommit: func(write, cancel func()) { cancel(); time.Sleep(200 * time.Millisecond); write() }},
			"amid a long batch":        {onCommit: func(write, cancel func()) { time.AfterFunc(200*time.Millisecond, cancel); write() }, keys: manyKeys()},
		} {
			t.Run(name+" "+when, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				pid, err := commit(t, ctx, hooked(t, primary, func(write func()) { test.onCommit(write, cancel) }), test.keys...)
				if !errors.Is(err, freshet.ErrCommitUnknown) || !errors.Is(err, context.Canceled) || pgconn.SafeToRetry(err) {
					t.Errorf("got %v, safe to retry: %t", err, pgconn.SafeToRetry(err))
				}
				patience, stop := context.WithTimeout(t.Context(), 12*time.Second)
				defer stop()
				check(t, primary.Await(patience, "the backend to end", "SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1)", pid))
			})
		}
	}

	t.Run("keeps its place in the pool until the backend has replied", func(t *testing.T) {
		w := begin(t, primary)
		pid := w.Conn().PgConn().PID()
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			defer cancel()
			_ = primary.Await(ctx, "the commit", "SELECT wait_event IS NOT DISTINCT FROM 'SyncRep' FROM pg_stat_activity WHERE pid = $1", pid)
		}()
		_ = w.expect(ctx, freshet.ErrCommitUnknown)
		if !w.visible() {
			t.Error("the commit still waits")
		}
	})
}

// patientConn ignores a deadline that leaves its reader some time, so that a test needs no quick server.
type patientConn struct {
	net.Conn
	ended *atomic.Pointer[time.Time]
}

func (c patientConn) SetReadDeadline(deadline time.Time) error {
	if ended := c.ended.Load(); ended != nil && deadline.Sub(*ended) >= 100*time.Millisecond {
		return nil
	}
	return c.Conn.SetReadDeadline(deadline)
}

// dueAt has a deadline, but does not end at it.
type dueAt struct {
	context.Context
	deadline time.Time
}

func (c dueAt) Deadline() (time.Time, bool) { return c.deadline, true }

func TestAContextThatEndsCostsNoHealthyConnection(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 0, config.AcksPrimary)
	primary := shard.Primary()
	delayed := func(conn *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.DeadlineContextWatcherHandler{Conn: conn.Conn(), DeadlineDelay: time.Minute}
	}

	for name, commit := range committers {
		t.Run(name+" waits a moment for its reply", func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var ended atomic.Pointer[time.Time]
			settings := hooked(t, primary, func(write func()) {
				ended.Store(new(time.Now()))
				cancel()
				write()
			})
			dial := settings.DialFunc
			settings.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
				conn, err := dial(ctx, network, addr)
				return patientConn{conn, &ended}, err
			}
			_, err := commit(t, ctx, settings)
			check(t, err)
		})
		t.Run(name+" waits as long as pgx would", func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			settings := hooked(t, primary, func(write func()) { cancel(); time.Sleep(200 * time.Millisecond); write() })
			settings.BuildContextWatcherHandler = delayed
			_, err := commit(t, ctx, settings)
			check(t, err)
		})
	}

	t.Run("Write leaves a pool's queue while it has time", func(t *testing.T) {
		pool, err := pgxpool.New(t.Context(), primary.DSN+"&pool_max_conns=1")
		check(t, err)
		defer pool.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		nothing := func(*freshet.Tx) error { return nil }
		err = new(freshet.Session).Write(ctx, pool, func(tx *freshet.Tx) error {
			queued := new(freshet.Session).Write(dueAt{ctx, time.Now().Add(50 * time.Millisecond)}, pool, nothing)
			if !errors.Is(queued, freshet.ErrNotCommitted) || !errors.Is(queued, context.DeadlineExceeded) || ctx.Err() != nil {
				t.Errorf("the queued write got %v, with its context at %v", queued, ctx.Err())
			}
			check(t, tx.Rollback(ctx))
			check(t, new(freshet.Session).Write(ctx, pool, nothing))
			return nil
		})
		if stat := pool.Stat(); !errors.Is(err, freshet.ErrNotCommitted) || stat.NewConnsCount() != 1 || stat.IdleConns() != 1 {
			t.Errorf("got %v; %d connections were made, and %d are idle", err, stat.NewConnsCount(), stat.IdleConns())
		}
	})

	t.Run("Write rolls back", func(t *testing.T) {
		settings := hooked(t, primary, nil)
		settings.BuildContextWatcherHandler = delayed
		conn, err := pgx.ConnectConfig(t.Context(), settings)
		check(t, err)
		defer conn.Close(t.Context())
		for _, outcome := range []error{nil, context.Canceled} {
			ctx, cancel := context.WithCancel(t.Context())
			err := new(freshet.Session).Write(ctx, conn, func(*freshet.Tx) error { cancel(); return outcome })
			if !errors.Is(err, freshet.ErrNotCommitted) || conn.IsClosed() || conn.PgConn().TxStatus() != 'I' {
				t.Errorf("after a change that gave %v: got %v, closed %t, status %c", outcome, err, conn.IsClosed(), conn.PgConn().TxStatus())
			}
		}
	})
}

// brokenAfterCommit loses the reply to a commit.
type brokenAfterCommit struct{ net.Conn }

func (c brokenAfterCommit) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if bytes.Contains(p[:n], []byte("COMMIT")) {
		return 0, safeToRetry{}
	}
	return n, err
}

type safeToRetry struct{}

func (safeToRetry) Error() string     { return "the tunnel closed" }
func (safeToRetry) SafeToRetry() bool { return true }

func TestCommitNeverInvitesARepeatOfWhatCommitted(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 0, config.AcksPrimary)
	primary := shard.Primary()
	plain := hooked(t, primary, func(write func()) { write() })

	for name, commit := range committers {
		t.Run(name+" whose reply is lost", func(t *testing.T) {
			settings := plain.Copy()
			settings.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
				conn, err := plain.DialFunc(ctx, network, addr)
				return brokenAfterCommit{conn}, err
			}
			if _, err := commit(t, t.Context(), settings); !errors.Is(err, freshet.ErrCommitUnknown) || pgconn.SafeToRetry(err) {
				t.Errorf("got %v, safe to retry: %t", err, pgconn.SafeToRetry(err))
			}
		})
	}

	t.Run("inside a BeginFunc whose context then ends", func(t *testing.T) {
		conn := pgtest.Connect(t, primary.DSN)
		for _, db := range []beginner{conn, wrapping{conn}} {
			ctx, cancel := context.WithCancel(t.Context())
			check(t, pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error {
				defer cancel()
				_, err := tx.Exec(ctx, insertTrip, lastTrip.Add(1))
				check(t, err)
				return new(freshet.Session).Commit(ctx, tx)
			}))
			if _, err := conn.Exec(ctx, "SELECT 1"); !errors.Is(err, context.Canceled) {
				t.Errorf("a later statement outlasts its context too: %v", err)
			}
		}
	})

	t.Run("whose token fails to serialize", func(t *testing.T) {
		switchOff(t, shard)
		pgtest.Exec(t, primary, `SET LOCAL freshet.mending = on; DROP FUNCTION freshet.token; CREATE FUNCTION freshet.token(VARIADIC keys text[] DEFAULT '{}') RETURNS text LANGUAGE plpgsql
			AS 'BEGIN RAISE serialization_failure; END'`)
		err := begin(t, primary).expect(t.Context(), freshet.ErrNoToken)
		if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
			t.Errorf("a retry loop would find %s", failure.Code)
		}
	})
}

type beginner interface {
	Begin(context.Context) (pgx.Tx, error)
}

// wrapping begins transactions in a wrapper that is passed by value.
type wrapping struct{ beginner }

func (w wrapping) Begin(ctx context.Context) (pgx.Tx, error) {
	tx, err := w.beginner.Begin(ctx)
	return struct{ pgx.Tx }{tx}, err
}

func TestCommitOfManyKeysBesideManyNotices(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 0, config.AcksPrimary)
	pgtest.Exec(t, shard.Primary(), `CREATE FUNCTION chatter() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN FOR i IN 1..2000 LOOP RAISE NOTICE ''%'', repeat(''x'', 10000); END LOOP; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER chatter AFTER INSERT ON trips INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION chatter()`)
	for name, commit := range committers {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		if _, err := commit(t, ctx, hooked(t, shard.Primary(), func(write func()) { write() }), manyKeys()...); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		cancel()
	}
}

// A backend that is told to quit says so in a warning, as one does whose wait for a replica is cancelled.
func TestACrashDuringTheCommitLeavesItUnknown(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 0, config.AcksPrimary)
	primary := shard.Primary()
	pgtest.Exec(t, primary, `CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(60); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER dawdle AFTER INSERT ON trips INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION dawdle()`)
	w := begin(t, primary)
	pid := w.Conn().PgConn().PID()
	go func() {
		if primary.Await(t.Context(), "the commit", "SELECT wait_event IS NOT DISTINCT FROM 'PgSleep' FROM pg_stat_activity WHERE pid = $1", pid) == nil {
			_ = syscall.Kill(int(pid), syscall.SIGQUIT)
		}
	}()
	_ = w.expect(t.Context(), freshet.ErrCommitUnknown)
}

// mutedConn loses the commit of the empty transaction, as a network does that has just failed.
type mutedConn struct {
	net.Conn
	muted func()
}

func (c mutedConn) Write(p []byte) (int, error) {
	if !bytes.HasSuffix(p, []byte("\x0bcommit\x00")) {
		return c.Conn.Write(p)
	}
	c.muted()
	return len(p), nil
}

func TestCommitSQLReturnsWhenItsContextEndsInTheSecondRoundTrip(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 0, config.AcksPrimary)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	settings := hooked(t, shard.Primary(), nil)
	settings.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		// This only ends a call that would hang.
		time.AfterFunc(time.Minute, func() { _ = conn.Close() })
		return mutedConn{conn, cancel}, err
	}
	began := time.Now()
	_, err := committers["CommitSQL"](t, ctx, settings)
	if took := time.Since(began); err != nil || ctx.Err() == nil || took >= time.Minute {
		t.Errorf("got %v after %s, with the context at %v", err, took, ctx.Err())
	}
}
