package stream

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// awaitShown waits until the member shows every commit that it has logged so far, and reports whether it did in time.
//
// A new slot can start after a commit that a primary does not show yet, as when that waits for a replica. No stream
// would carry it, and a fill would not see it. Nothing says which transactions have logged their commit, so all must end.
func awaitShown(ctx context.Context, conn *pgconn.PgConn, limit time.Duration) (bool, error) {
	next, err := postgres.Query(ctx, conn, sqltext.NextXID+" WHERE NOT pg_is_in_recovery()")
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
