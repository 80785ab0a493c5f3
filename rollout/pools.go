package rollout

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgx/v5"
)

// Pools lead to the servers of one shard, and lend a query a transaction of type Tx. [Pgx] and [SQL] make them.
type Pools[Tx any] struct {
	primary  pool[Tx]
	replicas []pool[Tx]
}

// Shard is the Pools of either driver.
type Shard interface {
	// onPrimary runs statements in one read-only transaction of the primary's pool.
	onPrimary(ctx context.Context, statements func(Primary) error) error
}

// PgxPool is what a *pgxpool.Pool has.
type PgxPool interface {
	BeginTx(context.Context, pgx.TxOptions) (pgx.Tx, error)
}

// Pgx makes Pools of a shard's pgx pools. Any role will do. A pool may lead to several servers, as through a load balancer or PgBouncer.
func Pgx(primary PgxPool, replicas ...PgxPool) *Pools[pgx.Tx] {
	return newPools(beginPgx, primary, replicas)
}

// SQL is Pgx for database/sql.
func SQL(primary *sql.DB, replicas ...*sql.DB) *Pools[*sql.Tx] {
	return newPools(beginSQL, primary, replicas)
}

// pool begins a transaction, which is what keeps its statements on one server, even behind PgBouncer.
// It is read-only, and each of its statements takes a new snapshot.
type pool[Tx any] func(context.Context) (loan[Tx], error)

// loan is such a transaction.
type loan[Tx any] struct {
	tx  Tx
	ask Primary
	// end gives the connection back to its pool. With discard, it closes the connection, which the pool would otherwise offer again at once.
	end func(ctx context.Context, discard bool)
}

func newPools[Pool, Tx any](begin func(context.Context, Pool) (loan[Tx], error), primary Pool, replicas []Pool) *Pools[Tx] {
	of := func(p Pool) pool[Tx] {
		return func(ctx context.Context) (loan[Tx], error) { return begin(ctx, p) }
	}
	pools := &Pools[Tx]{primary: of(primary)}
	for _, replica := range replicas {
		pools.replicas = append(pools.replicas, of(replica))
	}
	return pools
}

// inTurn returns the replicas' pools from a random one on, and then the primary's.
func (p *Pools[Tx]) inTurn() []pool[Tx] {
	first := rand.IntN(max(1, len(p.replicas)))
	return slices.Concat(p.replicas[first:], p.replicas[:first], []pool[Tx]{p.primary})
}

func (p *Pools[Tx]) onPrimary(ctx context.Context, statements func(Primary) error) error {
	lent, err := p.primary(ctx)
	if err != nil {
		return err
	}
	defer lent.end(ctx, false)
	return statements(lent.ask)
}

// An error of a rollback says only that the connection is broken, and both drivers then close it.

func beginPgx(ctx context.Context, pool PgxPool) (loan[pgx.Tx], error) {
	tx, err := pool.BeginTx(ctx, pgx.TxOptions{IsoLevel: pgx.ReadCommitted, AccessMode: pgx.ReadOnly})
	if err != nil {
		return loan[pgx.Tx]{}, err
	}
	return loan[pgx.Tx]{tx, On(tx.QueryRow), func(ctx context.Context, discard bool) {
		if discard {
			_ = tx.Conn().Close(ctx)
		}
		_ = tx.Rollback(ctx)
	}}, nil
}

func beginSQL(ctx context.Context, db *sql.DB) (loan[*sql.Tx], error) {
	conn, err := db.Conn(ctx)
	if err != nil {
		return loan[*sql.Tx]{}, err
	}
	tx, err := conn.BeginTx(ctx, &sql.TxOptions{Isolation: sql.LevelReadCommitted, ReadOnly: true})
	if err != nil {
		_ = conn.Close()
		return loan[*sql.Tx]{}, err
	}
	return loan[*sql.Tx]{tx, On(tx.QueryRowContext), func(_ context.Context, discard bool) {
		_ = tx.Rollback()
		if discard {
			_ = conn.Raw(func(any) error { return driver.ErrBadConn })
		}
		_ = conn.Close()
	}}, nil
}
