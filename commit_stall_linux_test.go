package freshet_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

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
	update := func(ctx context.Context, tx pgx.Tx, table string, row int) error {
		_, err := tx.Exec(ctx, "UPDATE "+table+" SET version = version + 1 WHERE n = $1", row)
		return err
	}
	run := func(name string, write func(context.Context, *pgxpool.Pool, int) error) {
		b.Run(name, func(b *testing.B) {
			pool, err := pgxpool.New(b.Context(), primary.DSN+"&pool_max_conns=32")
			check(b, err)
			defer pool.Close()
			var committed atomic.Int64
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
			b.ReportMetric(float64(pool.Stat().NewConnsCount())/float64(b.N), "connections")
		})
	}
	run("uncached", func(ctx context.Context, pool *pgxpool.Pool, row int) error {
		return pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error { return update(ctx, tx, "plain_numbers", row) })
	})
	run("Write", func(ctx context.Context, pool *pgxpool.Pool, row int) error {
		return new(freshet.Session).Write(ctx, pool, func(tx *freshet.Tx) error {
			tx.Changed(numberKey(row))
			return update(ctx, tx, "numbers", row)
		})
	})
}
