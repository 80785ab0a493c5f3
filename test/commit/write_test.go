package commit_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/token"
)

func TestWrite(t *testing.T) { withAndWithoutTickets(t, 0, config.AcksPrimary, testWrite) }

func testWrite(t *testing.T, shard *pgshard.Shard, _ bool) {
	primary, ctx := shard.Primary(), t.Context()
	pool, err := pgxpool.New(ctx, primary.DSN)
	check(t, err)
	defer pool.Close()
	stored := func(id int64) bool {
		return pgtest.Value[bool](t, primary, fmt.Sprintf("SELECT EXISTS (SELECT FROM trips WHERE id = %d)", id))
	}
	run := func(sql string) func(*freshet.Tx) error {
		return func(tx *freshet.Tx) error { _, err := tx.Exec(ctx, sql); return err }
	}
	own := errors.New("the fare is too low")

	for name, test := range map[string]struct {
		options     pgx.TxOptions
		then        func(*freshet.Tx) error
		want, cause error
		stored      bool
	}{
		"a write":               {then: run(""), stored: true},
		"its own error":         {then: func(*freshet.Tx) error { return own }, want: freshet.ErrNotCommitted, cause: own},
		"another write's error": {then: func(*freshet.Tx) error { return freshet.ErrNoToken }, want: freshet.ErrNotCommitted},
		"an ignored failure":    {then: func(tx *freshet.Tx) error { _ = run("SELECT 1/0")(tx); return nil }, want: freshet.ErrNotCommitted},
		"a deferred constraint": {then: run("INSERT INTO trips VALUES (-1, 7), (-2, 7)"), want: freshet.ErrNotCommitted},
		"a weak commit":         {then: run("SET LOCAL synchronous_commit = off"), want: freshet.ErrUnacknowledged, stored: true},
		"a COMMIT statement":    {then: run("COMMIT; SELECT 1/0"), want: freshet.ErrCommitUnknown, stored: true},
		"tx.Commit":             {then: func(tx *freshet.Tx) error { return tx.Commit(ctx) }, want: freshet.ErrNotCommitted},
		"tx.Rollback":           {then: func(tx *freshet.Tx) error { return tx.Rollback(ctx) }, want: freshet.ErrNotCommitted},
		"Session.Commit":        {then: func(tx *freshet.Tx) error { return new(freshet.Session).Commit(ctx, tx) }, want: freshet.ErrNotCommitted},
		"a commit behind its back": {
			then: func(tx *freshet.Tx) error {
				_ = new(freshet.Session).Commit(ctx, tx.Tx)
				_ = tx.Rollback(ctx)
				return own
			},
			want: freshet.ErrCommitUnknown, stored: true,
		},
		"a savepoint":   {then: func(tx *freshet.Tx) error { return pgx.BeginFunc(ctx, tx, func(pgx.Tx) error { return nil }) }, stored: true},
		"a CommitQuery": {options: pgx.TxOptions{CommitQuery: "ROLLBACK"}, then: run(""), want: freshet.ErrNotCommitted},
		"an isolation level": {
			options: pgx.TxOptions{IsoLevel: pgx.Serializable},
			then:    run("SELECT 1 / (current_setting('transaction_isolation') = 'serializable')::int"), stored: true,
		},
	} {
		session, id := new(freshet.Session), lastTrip.Add(1)
		err := session.WriteTx(ctx, pool, test.options, func(tx *freshet.Tx) error {
			_, err := tx.Exec(ctx, insertTrip, id)
			check(t, err)
			return test.then(tx)
		})
		for _, outcome := range []error{nil, freshet.ErrNotCommitted, freshet.ErrCommitUnknown, freshet.ErrUnacknowledged, freshet.ErrNoToken} {
			if errors.Is(err, outcome) != errors.Is(test.want, outcome) {
				t.Errorf("%s: got %v; want %v", name, err, test.want)
			}
		}
		if stored(id) != test.stored || (session.Token() != "") != (err == nil) || pgconn.SafeToRetry(err) {
			t.Errorf("%s: got %v, stored %t, token %q", name, err, stored(id), session.Token())
		}
		if test.cause != nil && !errors.Is(err, test.cause) {
			t.Errorf("%s: %v has lost its cause", name, err)
		}
	}

	t.Run("names the keys that the transaction found", func(t *testing.T) {
		session := new(freshet.Session)
		check(t, session.Write(ctx, pool, func(tx *freshet.Tx) error {
			var key string
			err := tx.QueryRow(ctx, "INSERT INTO notes VALUES ('new') RETURNING 'notes:' || title").Scan(&key)
			tx.Changed(key)
			return err
		}))
		parts, err := token.Parse(nil, []byte(session.Token()))
		check(t, err)
		if named, _ := token.DecodeKey(nil, parts[0].Key); string(named) != "notes:new" {
			t.Errorf("the token names %q", named)
		}
	})

	t.Run("rolls back in a panic", func(t *testing.T) {
		id := lastTrip.Add(1)
		defer func() {
			if recover() == nil || stored(id) {
				t.Error("the panic was lost, or the write kept")
			}
		}()
		_ = new(freshet.Session).Write(ctx, pool, func(tx *freshet.Tx) error {
			_, _ = tx.Exec(ctx, insertTrip, id)
			panic(own)
		})
	})

	t.Run("does not commit the transaction that its connection is in", func(t *testing.T) {
		held, err := pool.Acquire(ctx)
		check(t, err)
		defer held.Release()
		outer, err := held.Begin(ctx)
		check(t, err)
		id := lastTrip.Add(1)
		_, err = outer.Exec(ctx, insertTrip, id)
		check(t, err)
		for _, db := range []freshet.DB{held, held.Conn()} {
			if err := new(freshet.Session).Write(ctx, db, run("")); !errors.Is(err, freshet.ErrNotCommitted) || stored(id) {
				t.Errorf("%T: %v", db, err)
			}
		}
		check(t, outer.Rollback(ctx))
	})

	await(t, "the pool to get its connections back", func() bool { return pool.Stat().AcquiredConns() == 0 })
}

func deeply(frames int, call func() error) error {
	if frames == 0 {
		return call()
	}
	return deeply(frames-1, call)
}

func TestBeginFuncNeverCallsACommittedWriteFailed(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 0, config.AcksPrimary)
	primary, ctx := shard.Primary(), t.Context()
	pool, err := pgxpool.New(ctx, primary.DSN)
	check(t, err)
	defer pool.Close()

	for name, around := range map[string]func(conn *pgx.Conn, commit func() error) error{
		"in a deep stack": func(_ *pgx.Conn, commit func() error) error { return deeply(60, commit) },
		"from another goroutine": func(_ *pgx.Conn, commit func() error) error {
			outcome := make(chan error)
			go func() { outcome <- commit() }()
			return <-outcome
		},
		"if the connection then fails": func(conn *pgx.Conn, commit func() error) error {
			defer conn.PgConn().Conn().Close()
			return commit()
		},
	} {
		for _, db := range []beginner{pool, wrapping{pool}, pgtest.Connect(t, primary.DSN)} {
			session := new(freshet.Session)
			err := deeply(60, func() error {
				return pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error {
					_, err := tx.Exec(ctx, insertTrip, lastTrip.Add(1))
					check(t, err)
					return around(tx.Conn(), func() error { return session.Commit(ctx, tx) })
				})
			})
			if err != nil || session.Token() == "" {
				t.Errorf("%s, with %T: %v", name, db, err)
			}
			pool.Reset()
		}
	}
}

func TestACommittedTransactionReachesNoServer(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 0, config.AcksPrimary)
	conn, ctx, session := pgtest.Connect(t, shard.Primary().DSN), t.Context(), new(freshet.Session)
	for want, end := range map[error]func(pgx.Tx, context.Context) error{nil: pgx.Tx.Commit, pgx.ErrTxClosed: pgx.Tx.Rollback} {
		tx, err := conn.Begin(ctx)
		check(t, err)
		check(t, session.Commit(ctx, tx))
		next, err := conn.Begin(ctx)
		check(t, err)

		batch := new(pgx.Batch)
		batch.Queue(insertTrip, 1)
		_, plain := tx.Exec(ctx, "DELETE FROM trips")
		_, savepoint := tx.Begin(ctx)
		_, copied := tx.CopyFrom(ctx, pgx.Identifier{"trips"}, []string{"id"}, pgx.CopyFromRows([][]any{{1}}))
		for i, err := range []error{plain, savepoint, copied, tx.QueryRow(ctx, insertTrip, 1).Scan(new(int)), tx.SendBatch(ctx, batch).Close()} {
			if err == nil {
				t.Errorf("statement %d succeeded", i)
			}
		}
		if err := session.Commit(ctx, tx); !errors.Is(err, freshet.ErrCommitUnknown) {
			t.Errorf("a second Session.Commit: %v", err)
		}
		if err := end(tx, ctx); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
		if status := conn.PgConn().TxStatus(); status != 'T' {
			t.Errorf("the connection's next transaction is in state %c", status)
		}
		check(t, next.Rollback(ctx))
	}
}

// Programs take nil from Rollback to mean that the write is undone, and any other value than pgx's own for a failure.
func TestRollbackNeverCallsACommittedWriteUndone(t *testing.T) {
	t.Parallel()
	shard, _ := startShard(t, 0, config.AcksPrimary)
	primary, ctx := shard.Primary(), t.Context()
	pool, err := pgxpool.New(ctx, primary.DSN)
	check(t, err)
	defer pool.Close()
	ended, cancel := context.WithCancel(ctx)
	cancel()

	for _, db := range []beginner{pool, wrapping{pool}, pgtest.Connect(t, primary.DSN)} {
		for durability, want := range map[string]error{"on": nil, "off": freshet.ErrUnacknowledged} {
			for _, last := range []context.Context{ctx, ended} {
				tx, err := db.Begin(ctx)
				check(t, err)
				_, err = tx.Exec(ctx, "SET LOCAL synchronous_commit = "+durability)
				check(t, err)
				_, err = tx.Exec(ctx, insertTrip, lastTrip.Add(1))
				check(t, err)
				if err := new(freshet.Session).Commit(ctx, tx); !errors.Is(err, want) {
					t.Errorf("%T: got %v, want %v", db, err, want)
				}
				for range 2 {
					if err := tx.Rollback(last); err != pgx.ErrTxClosed { //nolint:errorlint // as those programs compare it
						t.Errorf("%T, with synchronous_commit = %s: Rollback returned %v", db, durability, err)
					}
				}
			}
		}
	}
}
