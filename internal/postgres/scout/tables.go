package scout

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/fill"
)

// file is how the log names the storage of a table or partition: a RelFileLocator, less its tablespace. That changes
// with no trace in the tables' catalog when the whole database is moved. A namesake in another tablespace only adds keys.
type file struct{ Database, Number uint32 }

// relation is how the log names a table or partition in a lock.
type relation struct{ Database, OID uint32 }

// tables says where the rows of the served tables are stored, and how.
type tables struct {
	// layouts has several elements for a file if its table is cached under several names.
	layouts map[file][]layout
	// relations names the tables that an exclusive lock on a relation may affect.
	relations map[relation][]string
	// catalogs are the files of catalogOIDs.
	catalogs []file
}

// catalogOIDs are those of pg_class and pg_index.
var catalogOIDs = []uint32{1259, 2610}

// storageSQL describes some tables and partitions, each of which has columns in an order of its
// own. Dropped columns keep their place.
const storageSQL = `SELECT json_build_object('oid', c.oid::bigint,
  'file', json_build_object('database', d.oid::bigint,
    'number', CASE WHEN c.oid < 16384 THEN pg_relation_filenode(c.oid) ELSE relfilenode END::bigint),
  'columns', (SELECT json_agg(json_build_object('name', attname, 'bytes', attlen, 'backfilled', atthasmissing,
      'labels', (SELECT json_object_agg(oid, enumlabel) FROM pg_enum WHERE enumtypid = atttypid),
      'alignment', CASE attalign WHEN 'd' THEN 8 WHEN 'i' THEN 4 WHEN 's' THEN 2 ELSE 1 END) ORDER BY attnum)
    FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0))
FROM pg_class c, pg_database d WHERE c.oid = ANY ('{%s}') AND datname = current_database()`

// loadTables reads the tables and their fingerprint in one snapshot.
func loadTables(ctx context.Context, conn *pgconn.PgConn, spec config.Spec) (*tables, origin.Fingerprint, error) {
	if _, err := postgres.Query(ctx, conn, "BEGIN ISOLATION LEVEL REPEATABLE READ"); err != nil {
		return nil, 0, err
	}
	described, err := catalog.Load(ctx, conn, spec)
	if err != nil {
		return nil, 0, err
	}
	ts := &tables{layouts: map[file][]layout{}, relations: map[relation][]string{}}
	catalogs, err := describe(ctx, conn, catalogOIDs)
	if err != nil {
		return nil, 0, err
	}
	for _, c := range catalogs {
		ts.catalogs = append(ts.catalogs, c.File)
	}
	for _, table := range described.Tables {
		if !table.Followed() {
			continue // it is not served under this fingerprint
		}
		if err := ts.load(ctx, conn, table, catalogs); err != nil {
			return nil, 0, fmt.Errorf("describe the storage of %s: %w", table.Name, err)
		}
	}
	_, err = postgres.Query(ctx, conn, "COMMIT")
	return ts, described.Fingerprint, err
}

// storage is a row of storageSQL.
type storage struct {
	OID     uint32
	File    file
	Columns []column
}

func describe(ctx context.Context, conn *pgconn.PgConn, oids []uint32) ([]storage, error) {
	rows, err := postgres.Query(ctx, conn, fmt.Sprintf(storageSQL, strings.ReplaceAll(strings.Trim(fmt.Sprint(oids), "[]"), " ", ",")))
	parts := make([]storage, len(rows))
	for i, row := range rows {
		err = cmp.Or(err, json.Unmarshal([]byte(row[0]), &parts[i]))
	}
	return parts, err
}

func (ts *tables) load(ctx context.Context, conn *pgconn.PgConn, table origin.Table, catalogs []storage) error {
	var plan fill.Plan
	if err := json.Unmarshal([]byte(table.Plan), &plan); err != nil {
		return err
	}
	var oids []uint32
	for _, r := range table.Relations {
		oids = append(oids, r.OID)
	}
	parts, err := describe(ctx, conn, oids)
	if err != nil {
		return err
	}
	for _, part := range slices.Concat(parts, catalogs) {
		locked := relation{part.File.Database, part.OID}
		ts.relations[locked] = append(ts.relations[locked], table.Name)
	}
	for _, part := range parts {
		if part.File.Number == 0 {
			continue // its rows are in its partitions
		}
		var key []int
		for _, k := range plan.Key {
			key = append(key, 1+slices.IndexFunc(part.Columns, func(c column) bool { return c.Name == k.Name }))
		}
		ts.layouts[part.File] = append(ts.layouts[part.File], newLayout(table.Table, part.Columns, key))
	}
	return nil
}
