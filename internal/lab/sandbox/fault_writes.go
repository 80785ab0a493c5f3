package sandbox

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

const (
	// AddedColumn is the column that add_column gives the cached tables. It stays null.
	AddedColumn = "note"

	// AddColumn adds it. It may be repeated after a failover, and so does not insist that the column is new.
	AddColumn = "ALTER TABLE " + Table + addIt + "; ALTER TABLE IF EXISTS stops" + addIt
	addIt     = " ADD COLUMN IF NOT EXISTS " + AddedColumn + " text"

	// createEvents makes a table that is not cached, with five indexes.
	createEvents = `CREATE TABLE events (id bigint GENERATED ALWAYS AS IDENTITY (CACHE 1000) PRIMARY KEY, trip bigint, driver bigint, at timestamptz, place text);
		CREATE INDEX ON events (trip); CREATE INDEX ON events (driver); CREATE INDEX ON events (at); CREATE INDEX ON events (place)`
	insertEvents = `INSERT INTO events (trip, driver, at, place)
		SELECT random() * 1e9, random() * 1e6, clock_timestamp(), md5(random()::text) FROM generate_series(1, $1::int)`

	floodBatch   = 5000
	floodWriters = 8
)

// flood inserts batches on a timetable, from as many connections as that takes.
func (r *run) flood(sh *shard) error {
	total := int64(float64(r.Rows) * float64(r.For))
	end := r.began.Add(r.For.Duration())
	var claimed, written atomic.Int64
	var writers errgroup.Group
	for range floodWriters {
		writers.Go(func() error {
			return sh.withConn(r.life, func(ctx context.Context, conn *pgx.Conn) error {
				for {
					first := claimed.Add(floodBatch) - floodBatch
					if first >= total {
						return nil
					}
					if r.wait(time.Duration(first)*time.Second/time.Duration(r.Rows) - time.Since(r.began)); r.waits.Err() != nil || time.Now().After(end) {
						return nil
					}
					tag, err := conn.Exec(ctx, insertEvents, min(floodBatch, total-first))
					if err != nil {
						return err
					}
					written.Add(tag.RowsAffected())
				}
			})
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	if r.last(); r.waits.Err() == nil && written.Load() < total*8/10 {
		return fmt.Errorf("this machine wrote only %d of the %d rows in time", written.Load(), total)
	}
	return nil
}

func (r *run) leaveOpen(sh *shard) error {
	return sh.withConn(r.life, func(ctx context.Context, conn *pgx.Conn) error {
		return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, insertEvents, 1)
			if err == nil {
				r.report("a transaction on shard %d has written, and stays open", sh.number)
				r.last()
			}
			return err
		})
	})
}

func (r *run) addColumn(sh *shard) error {
	return sh.withPrimary(r.life, func(ctx context.Context, primary *member) error {
		return primary.Exec(ctx, AddColumn)
	})
}
