package traffic

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// WriterName is the application_name of the bench's writers.
const WriterName = "bench:writer"

// writersPerShard is the most connections that all generators together open to a primary.
const writersPerShard = 32

// leastTurn is how long a write may keep its connection, however near its deadline it gets one. Without it:
//
//  1. A stall fills the queue, so each write comes first just before its deadline.
//  2. The deadline interrupts a statement, and pgx closes the connection.
//  3. A new one costs as much as dozens of writes, so the queue never gets shorter.
const leastTurn = time.Second

// store is the application's way to the primaries.
type store struct {
	route   Router
	writers int32
	rows    claims
	// prepare is run on each new connection.
	prepare   string
	leastTurn time.Duration

	mu    sync.Mutex
	pools map[string]*primary
}

// primary is the connections to one server.
type primary struct {
	*pgxpool.Pool
	*intake
}

func newStore(route Router, generators int) *store {
	return &store{
		route: route, prepare: prepareWrites, leastTurn: leastTurn, writers: int32(max(4, writersPerShard/generators)),
		rows: claims{held: map[trips.Key]chan struct{}{}}, pools: map[string]*primary{},
	}
}

func (s *store) pool(dsn string) (*primary, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if pool := s.pools[dsn]; pool != nil {
		return pool, nil
	}
	config, err := pgxpool.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	config.MaxConns = s.writers
	config.ConnConfig.ConnectTimeout = writeTimeout
	config.ConnConfig.RuntimeParams["application_name"] = WriterName
	// A transaction whose writer gave up while the primary was cut off must not keep its row locked.
	config.ConnConfig.RuntimeParams["idle_in_transaction_session_timeout"] = "5s"
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
		ctx, cancel := context.WithTimeout(ctx, writeTimeout)
		defer cancel()
		_, err := conn.Exec(ctx, s.prepare)
		return err
	}
	pool, err := pgxpool.NewWithConfig(context.Background(), config)
	if err != nil {
		return nil, err
	}
	s.pools[dsn] = &primary{pool, newIntake(int(s.writers), max(1, runtime.NumCPU()/2))}
	return s.pools[dsn], nil
}

// transact runs use, which commits, in a transaction on the primary that owns a row. The SQL in
// begin starts it. A transaction that outlasts the deadline is an error, even if it commits.
func (s *store) transact(ctx context.Context, id trips.ID, begin string, use func(context.Context, pgx.Tx) error) error {
	return s.onPrimary(ctx, id, func(turn context.Context, conn *pgxpool.Conn) error {
		tx, err := conn.BeginTx(turn, pgx.TxOptions{BeginQuery: begin})
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback(turn) }()
		return use(turn, tx)
	})
}

// onPrimary lends a connection to the primary that owns a row.
func (s *store) onPrimary(ctx context.Context, id trips.ID, use func(context.Context, *pgxpool.Conn) error) error {
	route, err := s.route(ctx, id)
	if err != nil {
		return err
	}
	defer route.Done()
	pool, err := s.pool(route.DSN)
	if err != nil {
		return err
	}
	var conn *pgxpool.Conn
	err = pool.enter(ctx, func() (err error) {
		conn, err = pool.Acquire(ctx)
		return err
	})
	if err != nil {
		return err
	}
	defer pool.leave()
	defer conn.Release()

	turn, cancel := lastingAtLeast(ctx, s.leastTurn)
	defer cancel()
	return cmp.Or(use(turn, conn), ctx.Err())
}

// lastingAtLeast puts off a deadline that is too near.
func lastingAtLeast(ctx context.Context, least time.Duration) (context.Context, context.CancelFunc) {
	deadline, bounded := ctx.Deadline()
	if bounded && time.Until(deadline) < least {
		return context.WithTimeout(context.WithoutCancel(ctx), least)
	}
	return ctx, func() {}
}

// warm checks that every shard can be reached and is as it was loaded.
func (s *store) warm(ctx context.Context, share trips.Share) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for shard := range share.Shards {
		group.Go(func() error {
			first := share.ID(share.Key(shard, 0))
			last, beyond := (share.Loaded-1)*share.Shards+shard, share.Loaded*share.Shards+shard
			err := s.transact(ctx, first, "BEGIN", func(ctx context.Context, tx pgx.Tx) error {
				var highest int
				if err := tx.QueryRow(ctx, "SELECT coalesce(max(id), -1) FROM trips WHERE id < $1", trips.FirstGrouped).Scan(&highest); err != nil {
					return err
				}
				if highest < last || highest >= beyond {
					return fmt.Errorf("its rows are not the ones this workload and scale begin with; start the hosts afresh")
				}
				return nil
			})
			if err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *store) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, pool := range s.pools {
		pool.Close()
	}
}

// claims lets one writer at a time have a row.
type claims struct {
	mu sync.Mutex
	// held has a channel, closed on release, for each row that someone is waiting for.
	held map[trips.Key]chan struct{}
}

func (c *claims) try(key trips.Key) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, taken := c.held[key]
	if !taken {
		c.held[key] = nil
	}
	return !taken
}

func (c *claims) claim(ctx context.Context, key trips.Key) error {
	for !c.try(key) {
		c.mu.Lock()
		released, taken := c.held[key]
		if taken && released == nil {
			released = make(chan struct{})
			c.held[key] = released
		}
		c.mu.Unlock()
		if !taken {
			continue
		}
		select {
		case <-released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (c *claims) release(key trips.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if released := c.held[key]; released != nil {
		close(released)
	}
	delete(c.held, key)
}
