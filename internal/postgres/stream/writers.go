package stream

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// role is a condition in SQL on what the member is.
type role string

const onPrimary, onReplica role = "NOT pg_is_in_recovery()", "pg_is_in_recovery()"

// awaitWriters waits until the write transactions that are open now have ended, and reports whether they did in time.
// On a member that has another role it does not wait.
func awaitWriters(ctx context.Context, conn *pgconn.PgConn, on role, limit time.Duration) (bool, error) {
	next, err := postgres.Query(ctx, conn, sqltext.NextXID+" WHERE "+string(on))
	if len(next) == 0 {
		return err == nil, err
	}
	open := "SELECT 1 WHERE pg_snapshot_xmin(pg_current_snapshot()) < " + sqltext.Literal(next[0][0])
	for pause, began := time.Millisecond, time.Now(); time.Since(began) < limit; pause = min(2*pause, blockerPoll) {
		if rows, err := postgres.Query(ctx, conn, open); len(rows) == 0 {
			return err == nil, err
		}
		time.Sleep(pause)
	}
	return false, nil
}
