// Package survey reads a table's keys, a stretch at a time, to find rows in buckets that their shard does not own.
//
// Each stretch is one short statement on the key's index, within the origin limit, so a scan holds no snapshot or lock for long.
package survey

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// ErrVoid says that the query came too late to read anything. The connection is still good.
var ErrVoid = errors.New("the permits had ended")

// Connect opens a connection for Read.
func Connect(ctx context.Context, target postgres.Target) (*pgconn.PgConn, error) {
	return target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Survey, Settings: map[string]string{
		// A query that waits for a lock makes others wait behind it.
		"lock_timeout": "5ms",
		// Whatever the statistics say, only the index keeps a stretch short.
		"enable_sort": "off", "max_parallel_workers_per_gather": "0",
		// A policy must fail the query, and not hide rows from it.
		"row_security": "off",
	}})
}

// Read reads one stretch.
func Read(ctx context.Context, conn *pgconn.PgConn, scan *origin.Scan) (*origin.Stretch, error) {
	var plan fill.Plan
	if err := json.Unmarshal([]byte(scan.Table.Plan), &plan); err != nil {
		return nil, fmt.Errorf("read the table's plan: %w", err)
	}
	// Without xmin, the index alone can answer.
	released := slices.ContainsFunc(scan.Ownership.Claims, func(c origin.Claim) bool { return !c.Owned })
	parameters := [][]byte{[]byte(time.UnixMicro(int64(scan.Void)).UTC().Format(time.RFC3339Nano)), []byte(strconv.Itoa(scan.Keys))}
	for _, value := range scan.After {
		parameters = append(parameters, []byte(value))
	}
	result := conn.ExecParams(ctx, stretchSQL(plan, released, scan.After != nil), parameters, nil, nil, nil).Read()
	switch {
	case result.Err != nil:
		return nil, result.Err
	case len(result.Rows) == 0:
		return nil, ErrVoid
	case result.Rows[0][0] == nil:
		return &origin.Stretch{}, nil
	}
	stretch, writers := &origin.Stretch{Buckets: map[keyspace.Bucket]bool{}}, map[keyspace.Bucket][]origin.XID{}
	for _, values := range result.Rows {
		row := postgres.Text(values)
		stretch.Last = row[1:]
		_, bucket, err := scan.Table.Format(row[1:])
		// No read can name a row whose key has no spelling.
		if claim, had := scan.Ownership.Claim(bucket); err == nil && !claim.Owned {
			if stretch.Buckets[bucket] = !had; had {
				writers[bucket] = append(writers[bucket], parseXID(row[0]))
			}
		}
	}
	if len(result.Rows) < scan.Keys {
		stretch.Last = nil
	}
	if len(writers) == 0 {
		return stretch, nil
	}
	return stretch, judgeReleased(ctx, conn, writers, stretch)
}

func stretchSQL(plan fill.Plan, withWriter, continued bool) string {
	var columns, parameters []string
	for i, column := range plan.Key {
		columns, parameters = append(columns, "t."+sqltext.Identifier(column.Name)), append(parameters, fmt.Sprint("$", i+3))
	}
	key, writer, where := strings.Join(columns, ", "), "0", ""
	if withWriter {
		writer = "t.xmin"
	}
	if continued {
		where = fmt.Sprintf("WHERE (%s) > (%s)", key, strings.Join(parameters, ", "))
	}
	// As in a fill, void permits read nothing and return no row, and others return at least one.
	return fmt.Sprintf(`SELECT stretch.* FROM (SELECT WHERE clock_timestamp() < $1::timestamptz OFFSET 0) permit
LEFT JOIN (SELECT %s, %s FROM %s t %s ORDER BY %[2]s LIMIT $2) stretch ON true`, writer, key, plan.Source(), where)
}

// judgeReleased finds the released buckets with a row that was written after the release, which last wrote the bucket's claim.
func judgeReleased(ctx context.Context, conn *pgconn.PgConn, writers map[keyspace.Bucket][]origin.XID, stretch *origin.Stretch) error {
	var buckets []string
	for bucket := range writers {
		buckets = append(buckets, fmt.Sprint(bucket))
	}
	claims, err := postgres.Query(ctx, conn, fmt.Sprintf(`SELECT bucket, xmin, pg_snapshot_xmax(pg_current_snapshot())::xid
FROM freshet.ownership WHERE NOT owned AND bucket IN (%s)`, strings.Join(buckets, ", ")))
	for _, claim := range claims {
		number, _ := strconv.ParseUint(claim[0], 10, 16)
		bucket, release, next := keyspace.Bucket(number), parseXID(claim[1]), parseXID(claim[2])
		stretch.Buckets[bucket] = slices.ContainsFunc(writers[bucket], func(x origin.XID) bool { return release.Before(x) && x.Before(next) })
	}
	return err
}

func parseXID(text string) origin.XID {
	id, _ := strconv.ParseUint(text, 10, 32)
	return origin.XID(id)
}
