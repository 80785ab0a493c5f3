package trips

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/workload"
)

// loaders is how many connections copy rows into one shard.
const loaders = 4

// Load fills one shard's empty table with the active and cold rows of a scaled workload. It also
// does the housekeeping that would otherwise fall into the run.
func Load(ctx context.Context, dsn string, w *workload.Workload, shard, shards int) error {
	content := NewContent(w)
	rows := w.Data.Active + w.Data.Cold
	group, copying := errgroup.WithContext(ctx)
	for part := range loaders {
		first, end := rows*part/loaders, rows*(part+1)/loaders
		source := pgx.CopyFromSlice(end-first, func(i int) ([]any, error) {
			id := ID((first+i)*shards + shard)
			return []any{int64(id), Loaded.Rev.Status(), content.Body(id, Loaded.Body), int64(Loaded.Rev)}, nil
		})
		group.Go(func() error {
			return withConn(copying, dsn, func(conn *pgx.Conn) error {
				_, err := conn.CopyFrom(copying, pgx.Identifier{"trips"}, []string{"id", "status", "body", "rev"}, source)
				return err
			})
		})
	}
	err := group.Wait()
	for _, sql := range []string{"VACUUM (ANALYZE) trips", "CHECKPOINT", "COMMENT ON TABLE trips IS 'loaded'"} {
		if err == nil {
			err = withConn(ctx, dsn, func(conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, sql)
				return err
			})
		}
	}
	if err != nil {
		return fmt.Errorf("load shard %d: %w", shard, err)
	}
	return nil
}

// AwaitLoad waits until some members, which need not be running yet, show all that Load did.
func AwaitLoad(ctx context.Context, dsns ...string) error {
	const sql = "SELECT obj_description(to_regclass('trips'), 'pg_class') IS NOT DISTINCT FROM 'loaded'"
	for len(dsns) > 0 {
		var loaded bool
		err := withConn(ctx, dsns[0], func(conn *pgx.Conn) error { return conn.QueryRow(ctx, sql).Scan(&loaded) })
		if loaded {
			dsns = dsns[1:]
			continue
		}
		select {
		case <-time.After(200 * time.Millisecond):
		case <-ctx.Done():
			return fmt.Errorf("wait for the rows to be loaded: %w (last attempt: %v)", ctx.Err(), err) //nolint:errorlint // err is nil if the member answered.
		}
	}
	return nil
}

// Scan shows visit every row that a primary holds.
func Scan(ctx context.Context, dsn string, visit func(id ID, rev Rev, status string, bodyBytes int)) error {
	return withConn(ctx, dsn, func(conn *pgx.Conn) error {
		var id, rev int64
		var status string
		var size int
		rows, _ := conn.Query(ctx, "SELECT id, coalesce(rev, 0), coalesce(status, ''), coalesce(octet_length(body), -1) FROM trips")
		_, err := pgx.ForEachRow(rows, []any{&id, &rev, &status, &size}, func() error {
			visit(ID(id), Rev(rev), status, size)
			return nil
		})
		return err
	})
}

func withConn(ctx context.Context, dsn string, use func(*pgx.Conn) error) error {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return use(conn)
}
