package commit_test

import (
	"context"
	"database/sql"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// BenchmarkWritesAfterAStall sends 1,000 writes a second through a pool, each with a deadline of 1 s, and locks
// their table for 1.3 s. It reports the share of the writes from 0.7 s after that which commit, and the connections made.
func BenchmarkWritesAfterAStall(b *testing.B) {
	const stallAt, countFrom, writes = 1000, 3000, 7000
	primary := startCostShard(b, 1, config.AcksQuorum)
	rows := pgtest.Value[[]int](b, primary, "SELECT array_agg(n) FROM numbers")
	updateSQL := func(table string) string { return "UPDATE " + table + " SET version = version + 1 WHERE n = $1" }
	update := func(ctx context.Context, tx pgx.Tx, table string, row int) error {
		_, err := tx.Exec(ctx, updateSQL(table), row)
		return err
	}
	type pools struct {
		pgx *pgxpool.Pool
		sql *sql.DB
	}
	run := func(name string, write func(context.Context, pools, int) error) {
		b.Run(name, func(b *testing.B) {
			var committed, connections atomic.Int64
			settings, err := pgxpool.ParseConfig(primary.DSN + "&pool_max_conns=32")
			check(b, err)
			settings.ConnConfig.AfterConnect = func(context.Context, *pgconn.PgConn) error { connections.Add(1); return nil }
			pool := pools{sql: stdlib.OpenDB(*settings.ConnConfig)}
			defer pool.sql.Close()
			pool.sql.SetMaxOpenConns(int(settings.MaxConns))
			pool.sql.SetMaxIdleConns(int(settings.MaxConns))
			pool.pgx, err = pgxpool.NewWithConfig(b.Context(), settings)
			check(b, err)
			defer pool.pgx.Close()
			for b.Loop() {
				var all sync.WaitGroup
				began := time.Now()
				for i := range writes {
					time.Sleep(time.Until(began.Add(time.Duration(i) * time.Millisecond)))
					if i == stallAt {
						all.Go(func() { pgtest.Exec(b, primary, "BEGIN; LOCK numbers, plain_numbers; SELECT pg_sleep(1.3); COMMIT") })
					}
					all.Go(func() {
						ctx, cancel := context.WithTimeout(b.Context(), time.Second)
						defer cancel()
						if write(ctx, pool, rows[rand.IntN(len(rows))]) == nil && i >= countFrom {
							committed.Add(1)
						}
					})
				}
				all.Wait()
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(100*float64(committed.Load())/float64(b.N*(writes-countFrom)), "%-committed")
			b.ReportMetric(float64(connections.Load())/float64(b.N), "connections")
		})
	}
	run("uncached", func(ctx context.Context, pool pools, row int) error {
		return pgx.BeginFunc(ctx, pool.pgx, func(tx pgx.Tx) error { return update(ctx, tx, "plain_numbers", row) })
	})
	run("Write", func(ctx context.Context, pool pools, row int) error {
		return new(freshet.Session).Write(ctx, pool.pgx, func(tx *freshet.Tx) error {
			tx.Changed(numberKey(row))
			return update(ctx, tx, "numbers", row)
		})
	})
	run("Write/wrapped", func(ctx context.Context, pool pools, row int) error {
		return new(freshet.Session).Write(ctx, struct{ freshet.DB }{pool.pgx}, func(tx *freshet.Tx) error { return update(ctx, tx, "numbers", row) })
	})
	// The manual advises the shorter wait for a connection.
	for _, wait := range []time.Duration{time.Second, 750 * time.Millisecond} {
		run("Commit/wait="+wait.String(), func(ctx context.Context, pool pools, row int) error {
			waiting, cancel := context.WithTimeout(ctx, wait)
			defer cancel()
			conn, err := pool.pgx.Acquire(waiting)
			if err != nil {
				return err
			}
			defer conn.Release()
			return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
				if err := update(ctx, tx, "numbers", row); err != nil {
					return err
				}
				return new(freshet.Session).Commit(ctx, tx, numberKey(row))
			})
		})
		run("CommitSQL/wait="+wait.String(), func(ctx context.Context, pool pools, row int) error {
			waiting, cancel := context.WithTimeout(ctx, wait)
			defer cancel()
			conn, err := pool.sql.Conn(waiting)
			if err != nil {
				return err
			}
			defer conn.Close()
			tx, err := conn.BeginTx(ctx, nil)
			if err != nil {
				return err
			}
			if _, err := tx.ExecContext(ctx, updateSQL("numbers"), row); err != nil {
				return errors.Join(err, tx.Rollback())
			}
			return new(freshet.Session).CommitSQL(ctx, tx, numberKey(row))
		})
	}
}
