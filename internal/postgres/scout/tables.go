package scout

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/fill"
)

// file is how the log names the storage of a table or partition: a RelFileLocator.
type file struct{ Tablespace, Database, Number uint32 }

// relation is how the log names a table or partition in a lock.
type relation struct{ Database, OID uint32 }

// tables says where the rows of the served tables are stored, and how.
type tables struct {
	// layouts has several elements for a file if its table is cached under several names.
	layouts   map[file][]layout
	relations map[relation]bool
}

// storageSQL describes a table and its partitions, each of which has columns in an order of its
// own. Dropped columns keep their place. Unlike pg_partition_tree, it waits for no lock.
const storageSQL = `WITH RECURSIVE tree(oid) AS (
  SELECT %d::oid UNION ALL SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = tree.oid)
SELECT json_build_object('oid', c.oid::bigint,
  'file', json_build_object('tablespace', coalesce(nullif(reltablespace, 0), dattablespace)::bigint,
    'database', d.oid::bigint, 'number', relfilenode::bigint),
  'heap', relam = (SELECT oid FROM pg_am WHERE amname = 'heap'),
  'key', (SELECT conkey FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p'),
  'columns', (SELECT json_agg(json_build_object('bytes', attlen,
      'alignment', CASE attalign WHEN 'd' THEN 8 WHEN 'i' THEN 4 WHEN 's' THEN 2 ELSE 1 END) ORDER BY attnum)
    FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0))
FROM tree JOIN pg_class c USING (oid), pg_database d WHERE datname = current_database()`

// loadTables reads the tables and their fingerprint in one snapshot.
func loadTables(ctx context.Context, conn *pgconn.PgConn, spec config.Spec) (*tables, origin.Fingerprint, error) {
	if _, err := postgres.Query(ctx, conn, "BEGIN ISOLATION LEVEL REPEATABLE READ"); err != nil {
		return nil, 0, err
	}
	schema, err := catalog.Load(ctx, conn, spec)
	if err != nil {
		return nil, 0, err
	}
	ts := &tables{layouts: map[file][]layout{}, relations: map[relation]bool{}}
	for _, table := range schema.Catalog().Tables {
		if table.Problem != "" {
			continue // it is not served under this fingerprint
		}
		if err := ts.load(ctx, conn, table); err != nil {
			return nil, 0, fmt.Errorf("describe the storage of %s: %w", table.Name, err)
		}
	}
	_, err = postgres.Query(ctx, conn, "COMMIT")
	return ts, schema.Catalog().Fingerprint, err
}

func (ts *tables) load(ctx context.Context, conn *pgconn.PgConn, table origin.Table) error {
	var plan fill.Plan
	if err := json.Unmarshal([]byte(table.Plan), &plan); err != nil {
		return err
	}
	rows, err := postgres.Query(ctx, conn, fmt.Sprintf(storageSQL, plan.OID))
	if err != nil {
		return err
	}
	for _, row := range rows {
		var part struct {
			OID     uint32
			File    file
			Heap    bool
			Key     []int
			Columns []column
		}
		if err := json.Unmarshal([]byte(row[0]), &part); err != nil {
			return err
		}
		ts.relations[relation{part.File.Database, part.OID}] = true
		if part.File.Number == 0 {
			continue // its rows are in its partitions
		}
		if !part.Heap || len(part.Key) != len(table.Key) {
			return fmt.Errorf("relation %d is not a heap with the table's primary key", part.OID)
		}
		ts.layouts[part.File] = append(ts.layouts[part.File], newLayout(table.Table, part.Columns, part.Key))
	}
	return nil
}
