package commit_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
)

// exhausted is a wrapper around a pool that has no connection free.
type exhausted struct{}

func (exhausted) BeginTx(ctx context.Context, _ pgx.TxOptions) (pgx.Tx, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestWritesLeaveAWrappedPoolsQueueEarlyAndApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waits := map[time.Duration]bool{}
		for range 20 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			began, err := time.Now(), new(freshet.Session).Write(ctx, exhausted{}, nil)
			cancel()
			wait := time.Since(began)
			if waits[wait] = true; wait < time.Second/2 || wait > 3*time.Second/4 || !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("after %v: %v", wait, err)
			}
		}
		if len(waits) == 1 {
			t.Error("all waited equally long")
		}
	})
}

func TestCommitsRecoverFromAStall(t *testing.T) {
	knownbug.Expect(t, "write-collapse", knownbug.Provoke(t, func(t *testing.T) error {
		const writes, countFrom, connections = 400, 300, 10
		shard, _ := startShard(t, 0, config.AcksPrimary)
		settings, err := pgxpool.ParseConfig(shard.Primary().DSN)
		check(t, err)
		// The pool can take 140 writes a second, and gets 100. After the stall, its oldest callers have 10 to 100 ms left,
		// so most of them are interrupted, and each of those costs a new backend.
		settings.MaxConns, settings.AfterConnect = connections, func(context.Context, *pgx.Conn) error { time.Sleep(240 * time.Millisecond); return nil }
		pool, err := pgxpool.NewWithConfig(t.Context(), settings)
		check(t, err)
		defer pool.Close()
		var (
			all       sync.WaitGroup
			committed atomic.Int64
		)
		for range connections {
			all.Go(func() { _, _ = pool.Exec(t.Context(), "SELECT pg_sleep(1.3)") })
		}
		for i, pace := 0, time.Tick(10*time.Millisecond); i < writes; i++ {
			<-pace
			all.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				err := pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error {
					if _, err := tx.Exec(ctx, "INSERT INTO trips SELECT $1 FROM pg_sleep(0.07)", i); err != nil {
						return err
					}
					return new(freshet.Session).Commit(ctx, tx)
				})
				if err == nil && i >= countFrom {
					committed.Add(1)
				}
			})
		}
		all.Wait()
		var broken error
		if n := committed.Load(); n < (writes-countFrom)/2 {
			broken = fmt.Errorf("%d of the last %d writes committed", n, writes-countFrom)
		}
		return broken
	}))
}
