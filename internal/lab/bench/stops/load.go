package stops

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/workload"
)

// These carry out a Change. Their parameters are Gone, and Put as a JSON array.
const (
	DeleteSQL = "DELETE FROM stops WHERE id = ANY($1::bigint[])"
	PutSQL    = `INSERT INTO stops (id, trip, rider, status, due, place, step)
	SELECT * FROM json_to_recordset($1::text::json) AS (id bigint, trip bigint, rider int, status text, due bigint, place text, step bigint)
	ON CONFLICT (id) DO UPDATE SET rider = excluded.rider, status = excluded.status, due = excluded.due, step = excluded.step`
)

// loaders is how many connections copy rows into one shard.
const loaders = 4

// LoadWithTrips is trips.Load, which it precedes with the trips' stops if the workload has look-ups.
func LoadWithTrips(ctx context.Context, dsn string, w *workload.Workload, shard, shards int) error {
	if s := NewScript(w, shards); s != nil {
		if err := s.load(ctx, dsn, shard, shards); err != nil {
			return fmt.Errorf("load the stops of shard %d: %w", shard, err)
		}
	}
	return trips.Load(ctx, dsn, w, shard, shards)
}

func (s *Script) load(ctx context.Context, dsn string, shard, shards int) error {
	pool, err := pgxpool.New(ctx, dsn)
	if err != nil {
		return err
	}
	defer pool.Close()
	count := int(s.loaded) / shards
	group, copying := errgroup.WithContext(ctx)
	for part := range loaders {
		next, end := count*part/loaders, count*(part+1)/loaders
		var waiting []Stop
		source := pgx.CopyFromFunc(func() ([]any, error) {
			for ; len(waiting) == 0; next++ {
				if next == end {
					return nil, nil
				}
				waiting = s.All(trips.ID(next*shards+shard), trips.Loaded)
			}
			stop := waiting[0]
			waiting = waiting[1:]
			return []any{stop.ID, stop.Trip, stop.Rider, string(stop.Status), stop.Due, stop.Place, stop.Step}, nil
		})
		group.Go(func() error {
			_, err := pool.CopyFrom(copying, pgx.Identifier{"stops"}, []string{"id", "trip", "rider", "status", "due", "place", "step"}, source)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = pool.Exec(ctx, "VACUUM (ANALYZE) stops")
	return err
}

// Scan shows visit every trip that a primary holds, or holds a stop of, with all its stops by ID.
func Scan(ctx context.Context, dsn string, visit func(trips.ID, []Stop)) error {
	const sql = `SELECT coalesce(id, trip), coalesce(list, '[]') FROM trips
		FULL JOIN (SELECT trip, json_agg(stops ORDER BY id) AS list FROM stops GROUP BY trip) lists ON trip = id`
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var id trips.ID
	var list []Stop
	rows, _ := conn.Query(ctx, sql) // ForEachRow returns its error.
	_, err = pgx.ForEachRow(rows, []any{&id, &list}, func() error {
		visit(id, list)
		return nil
	})
	return err
}
