package sandbox

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
)

// moveChunk is how many rows a move copies or deletes in one transaction. Small ones keep it
// from delaying the streams of the keys that stay.
const moveChunk = 1000

// version names the transaction that last wrote a row. A crash or failover can discard transactions
// and give their ids to others, so it also names the server's run.
type version struct {
	run  int64
	xmin uint32
}

// runSQL changes with a promotion, a restart, and recovery from a backend's crash.
const runSQL = "SELECT freshet.timeline()"

// versions has the zero version for a row that has been deleted.
type versions map[int64]version

func (m *move) copyAll(ctx context.Context) (versions, error) {
	if err := m.purge(ctx, m.to); err != nil {
		return nil, err
	}
	return m.copyChanges(ctx, nil)
}

// list returns the versions of the moving rows that a shard holds.
func (m *move) list(ctx context.Context, sh *shard) (found versions, err error) {
	query := fmt.Sprintf("SELECT id, xmin FROM %s WHERE ((id %% %[2]d + %[2]d) %% %[2]d)::int = ANY ($1::int[])",
		Table, len(m.run.gate.buckets))
	err = sh.withConn(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		found = versions{}
		var id int64
		var v version
		if err := conn.QueryRow(ctx, runSQL).Scan(&v.run); err != nil {
			return err
		}
		rows, _ := conn.Query(ctx, query, m.buckets) // ForEachRow reports the error
		_, err := pgx.ForEachRow(rows, []any{&id, &v.xmin}, func() error {
			found[id] = v
			return nil
		})
		return err
	})
	return found, err
}

// copyChanges copies what was written or deleted since the versions in before. A row that
// changes meanwhile differs from the returned versions, so the next pass copies it again.
func (m *move) copyChanges(ctx context.Context, before versions) (versions, error) {
	now, err := m.list(ctx, m.from)
	if err != nil {
		return nil, err
	}
	var changed []int64
	for id, v := range now {
		if before[id] != v {
			changed = append(changed, id)
		}
	}
	for id := range before {
		if _, kept := now[id]; !kept {
			// Every later pass copies it too, in case it is back just while this one does.
			changed, now[id] = append(changed, id), version{}
		}
	}
	slices.Sort(changed)
	for ids := range slices.Chunk(changed, moveChunk) {
		if err := m.copyRows(ctx, ids); err != nil {
			return nil, err
		}
	}
	return now, nil
}

// copyRows copies some trips, and whatever is written together with them.
func (m *move) copyRows(ctx context.Context, ids []int64) error {
	tables := m.run.opts.Schema.routedTables()
	rows := make([]string, len(tables))
	for i, table := range tables {
		err := m.from.withConn(ctx, func(ctx context.Context, conn *pgx.Conn) error {
			return conn.QueryRow(ctx, "SELECT coalesce(json_agg(t), '[]')::text"+table.rowsOfTrips(), ids).Scan(&rows[i])
		})
		if err != nil {
			return err
		}
	}
	return m.to.withConn(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		replace := m.deletion(ids)
		for i, table := range tables {
			replace.Queue("INSERT INTO "+table.name+" SELECT * FROM json_populate_recordset(NULL::"+table.name+", $1::text::json)", rows[i])
		}
		return conn.SendBatch(ctx, replace).Close()
	})
}

// deletion begins one transaction by deleting some trips. It may write only to buckets which its shard does not own.
func (m *move) deletion(ids []int64) *pgx.Batch {
	batch := new(pgx.Batch)
	batch.Queue("SELECT set_config('freshet.mover', 'on', true)")
	for _, table := range m.run.opts.Schema.routedTables() {
		batch.Queue("DELETE"+table.rowsOfTrips(), ids)
	}
	return batch
}

// purge deletes the moving rows from a shard that does not own them.
func (m *move) purge(ctx context.Context, sh *shard) error {
	leftovers, err := m.list(ctx, sh)
	if err != nil {
		return err
	}
	return sh.withConn(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		for ids := range slices.Chunk(slices.Sorted(maps.Keys(leftovers)), moveChunk) {
			if err := conn.SendBatch(ctx, m.deletion(ids)).Close(); err != nil {
				return err
			}
		}
		return nil
	})
}
