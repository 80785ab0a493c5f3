package commit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// replyGrace is how long a commit or a rollback may outlast its context. To interrupt one loses the connection, and:
//
//  1. After a stall, writers that have queued for a connection reach their commits at their deadlines.
//  2. Each new backend compiles the interlock and freshet.token, which takes as long as a dozen writes.
//  3. So the queue stays long. See journal/write-collapse.md.
const replyGrace = 100 * time.Millisecond

// leastTurn is how much of its time a write keeps for its statements, unless that is over a quarter.
const leastTurn = 500 * time.Millisecond

// pooled is a *pgxpool.Conn.
type pooled interface {
	DB
	Release()
}

// acquire takes a connection if db is a pool, and returns any other as it is. Release may be called twice.
//
// It leaves the pool's queue while there is still time for a write. A pool serves its oldest caller first, so after a stall
// each would get a connection just in time for its deadline to close that, and none would commit for as long as the load lasts.
func acquire(ctx context.Context, db DB) (_ DB, release func(), _ error) {
	deadline, bounded := ctx.Deadline()
	if !bounded || !isPool(db) {
		return db, func() {}, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(-turnBefore(deadline)))
	defer cancel()
	results := reflect.ValueOf(db).MethodByName("Acquire").Call([]reflect.Value{reflect.ValueOf(ctx)})
	err, failed := results[1].Interface().(error)
	if failed {
		return nil, nil, fmt.Errorf("get a connection from the pool: %w", err)
	}
	conn, _ := results[0].Interface().(pooled)
	return conn, conn.Release, nil
}

// beginInTime does for a wrapper around a pool what acquire does for a pool. There the wait and BEGIN have one context,
// so each write gives up at a random time. Few then get a connection just before theirs.
func beginInTime(ctx context.Context, giveUp func(), db DB, options pgx.TxOptions) (pgx.Tx, error) {
	deadline, bounded := ctx.Deadline()
	_, single := db.(*pgx.Conn)
	if _, held := db.(pooled); !bounded || single || held {
		return db.BeginTx(ctx, options)
	}
	turn := turnBefore(deadline)
	timer := time.AfterFunc(time.Until(deadline)-turn-rand.N(turn+1), giveUp)
	tx, err := db.BeginTx(ctx, options)
	if !timer.Stop() && err != nil {
		err = fmt.Errorf("get a connection from the pool: %w", context.DeadlineExceeded)
	}
	return tx, err
}

func turnBefore(deadline time.Time) time.Duration {
	return min(leastTurn, max(0, time.Until(deadline)/4))
}

// isPool goes by name, so that an application without package pgxpool need not build it. A wrapper may have a BeginTx of its own, and is none.
func isPool(db DB) bool {
	t := reflect.TypeOf(db)
	return t.Kind() == reflect.Pointer && t.Elem().Name() == "Pool" && t.Elem().PkgPath() == "github.com/jackc/pgx/v5/pgxpool"
}

// graceOn is replyGrace, or as long as the application has pgx leave a statement alone.
func graceOn(conn *pgx.Conn) time.Duration {
	switch handler := conn.Config().BuildContextWatcherHandler(conn.PgConn()).(type) {
	case *pgconn.DeadlineContextWatcherHandler:
		return max(replyGrace, handler.DeadlineDelay)
	case *pgconn.CancelRequestContextWatcherHandler:
		return max(replyGrace, min(handler.CancelRequestDelay, handler.DeadlineDelay))
	}
	return replyGrace
}

// rollBack keeps a healthy connection even if ctx has ended, which tx.Rollback would close.
func rollBack(ctx context.Context, tx pgx.Tx) {
	if ctx.Err() != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), replyGrace)
		defer cancel()
	}
	_ = tx.Rollback(ctx)
}
