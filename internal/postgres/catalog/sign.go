package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
)

// ExecuteSign returns one value, which differs from the last if the fingerprint or the epoch may, or if something has become Unsettled.
// Its cost does not grow with the number of partitions or columns.
//
// The server parses a prepared statement again once a relation that it names has been invalidated,
// and 'now' is fixed at parsing. A replica sends out a commit's invalidations before its replay position
// moves, and a primary before it releases the commit's locks or acknowledges it. Changes that hold no
// lock against writers are read directly. What is left, such as a grant to a role, needs a fingerprint now and then.
const ExecuteSign = "EXECUTE freshet_sign"

// ExecuteAltering returns whether a transaction may be changing what the sign watches. One that has
// flushed its commit counts until the sign shows the change, since it keeps its locks until then.
const ExecuteAltering = "EXECUTE freshet_altering"

// DeallocateSign undoes PrepareSign.
const DeallocateSign = "DEALLOCATE freshet_sign; DEALLOCATE freshet_altering; DEALLOCATE freshet_unsettled"

const (
	watchedSQL = `SELECT (SELECT bit_xor(hash) FROM facts), 0,
  (SELECT coalesce(string_agg(format('%L::regclass', oid), ', '), 'NULL::regclass') FROM (
    SELECT oid FROM relations UNION ALL SELECT conindid FROM relations JOIN pg_constraint k ON k.oid = key_oid) named),
  ARRAY(SELECT oid FROM pg_type JOIN used USING (oid) WHERE typtype = 'e'),
  ARRAY(SELECT typrelid FROM pg_type JOIN used USING (oid) WHERE typtype = 'c'),
  EXISTS (SELECT FROM relations WHERE kind = 'p'),
  ARRAY(SELECT oid FROM relations UNION ALL SELECT conindid FROM relations JOIN pg_constraint k ON k.oid = key_oid),
  ARRAY(SELECT DISTINCT relnamespace FROM pg_class JOIN relations USING (oid))`

	// A vacuum has such a lock, but no transaction id. A change of a schema or a publication has no
	// lock to go by, but leaves its id on their rows.
	alteringSQL = `PREPARE freshet_altering AS WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
SELECT EXISTS (SELECT FROM locks WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
    AND (relation = ANY ('%s'::oid[] || '%s'::oid[]) AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock')
      OR classid = 'pg_type'::regclass AND objid = ANY ('%s') AND mode = 'ExclusiveLock')
    AND virtualtransaction IN (SELECT virtualtransaction FROM locks WHERE locktype = 'transactionid'))
  OR EXISTS (SELECT FROM (SELECT xmax FROM pg_namespace WHERE oid = ANY ('%s')
      UNION ALL SELECT xmax FROM pg_publication WHERE pubname = 'freshet') rows
    WHERE xmax <> '0' AND age(xmax) <= age(pg_snapshot_xmin(pg_current_snapshot())::xid))`

	// The relations have a query of their own, since the server walks the whole of one that has subqueries at each execution.
	signSQL = `PREPARE freshet_sign AS SELECT concat_ws(' ', 'now'::timestamptz, (SELECT xmin FROM freshet.shard), ` + Currencies + `,
  (SELECT concat_ws(' ', p.xmin, p.xmax, (SELECT sum(oid::bigint + xmax::text::bigint) FROM pg_publication_rel WHERE prpubid = p.oid))
    FROM pg_publication p WHERE pubname = 'freshet')%s)
FROM (SELECT WHERE true OR ARRAY['freshet.ownership'::regclass, %s] IS NULL) named`

	sumOfIDs = ",\n  (SELECT sum(xmin::text::bigint + xmax::text::bigint) FROM "
)

// PrepareSign readies ExecuteSign, ExecuteAltering and ExecuteUnsettled on a connection that does not have them, and returns the fingerprint that it watches.
func (q Query) PrepareSign(ctx context.Context, conn *pgconn.PgConn) (origin.Fingerprint, error) {
	rows, err := postgres.Query(ctx, conn, q.facts+watchedSQL)
	if err != nil {
		return 0, fmt.Errorf("list what to watch: %w", err)
	} else if len(rows) != 1 || len(rows[0]) != 8 {
		return 0, errors.New("list what to watch: the reply has an unexpected shape")
	}
	relations, enums, composites, partitioned := rows[0][2], rows[0][3], rows[0][4], rows[0][5] == "t"
	var direct string
	if enums != "{}" {
		direct += sumOfIDs + "pg_enum WHERE enumtypid = ANY ('" + enums + "'))"
	}
	if composites != "{}" {
		direct += sumOfIDs + "pg_attribute WHERE attrelid = ANY ('" + composites + "') AND attnum > 0)"
	}
	if partitioned {
		direct += sumOfIDs + "pg_inherits WHERE inhdetachpending OR xmax <> '0')"
	}
	altering := fmt.Sprintf(alteringSQL, rows[0][6], composites, enums, rows[0][7])
	unsettled := fmt.Sprintf(unsettledSQL, rows[0][6], enums, composites)
	if _, err := postgres.Query(ctx, conn, fmt.Sprintf(signSQL, direct, relations)+";"+altering+";"+unsettled); err != nil {
		return 0, fmt.Errorf("prepare the sign: %w", err)
	}
	fingerprint, _, err := q.Parse(rows[0][:2])
	return fingerprint, err
}
