package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// ExecuteSign returns some rows, which differ from the last if the fingerprint or the epoch may, or if something has become Unsettled.
// Its cost does not grow with the number of partitions or columns.
//
// The server parses a prepared statement again once a relation that it names has been invalidated,
// and 'now' is fixed at parsing. A replica sends out a commit's invalidations before its replay position
// moves, and a primary before it releases the commit's locks or acknowledges it. Changes that hold no
// lock against writers are read directly. What is left, such as a grant to a role, needs a fingerprint now and then.
const ExecuteSign = "EXECUTE freshet_sign_published;" + ExecuteReplicasSign

// ExecuteReplicasSign is ExecuteSign for a replica. A table's place in the publication cannot change without an invalidation of that table.
const ExecuteReplicasSign = "EXECUTE freshet_sign_rows;EXECUTE freshet_sign"

// EndsSign reports whether a row is the last of a sign. That one begins with a time, and the others with a transaction id.
func EndsSign(row []string) bool { return strings.Contains(row[0], ":") }

// ExecuteAltering returns whether a transaction may be changing what the sign watches. One that has
// flushed its commit counts until the sign shows the change, since it keeps its locks until then.
const ExecuteAltering = "EXECUTE freshet_altering"

// DeallocateSign undoes PrepareSign.
const DeallocateSign = "DEALLOCATE freshet_sign; DEALLOCATE freshet_sign_rows; DEALLOCATE freshet_sign_published; DEALLOCATE freshet_altering; DEALLOCATE freshet_unsettled"

const (
	// A vacuum has such a lock, but no transaction id. A change of a schema, a publication, an event trigger or the last restore has no
	// lock to go by, but leaves its id on their rows.
	alteringSQL = `PREPARE freshet_altering AS WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
SELECT EXISTS (SELECT FROM locks WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
    AND (relation = ANY ('%s'::oid[] || '%s'::oid[]) AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock')
      OR classid = 'pg_type'::regclass AND objid = ANY ('%s') AND mode = 'ExclusiveLock')
    AND virtualtransaction IN (SELECT virtualtransaction FROM locks WHERE locktype = 'transactionid'))
  OR EXISTS (SELECT FROM (SELECT xmax FROM pg_namespace WHERE oid = ANY ('%s')
      UNION ALL SELECT xmax FROM pg_publication WHERE pubname IN ('freshet', 'freshet_partitions')
      UNION ALL SELECT xmax FROM pg_proc WHERE proname = 'last_restore'
      UNION ALL SELECT xmax FROM pg_event_trigger WHERE evtname = 'freshet') rows
    WHERE xmax <> '0' AND age(xmax) <= age(pg_snapshot_xmin(pg_current_snapshot())::xid))`

	// The relations have a query of their own, since the server walks the whole of one that has subqueries at each execution.
	// The common part has no subquery, function, aggregate or array, each of which is looked up and set up anew at each execution.
	signSQL = `PREPARE freshet_sign_published AS SELECT xmin, xmax FROM pg_publication_rel WHERE prpubid = (SELECT oid FROM pg_publication WHERE pubname = 'freshet');
PREPARE freshet_sign_rows AS SELECT xmin, xmin FROM freshet.shard UNION ALL SELECT xmin, xmin FROM pg_db_role_setting
  UNION ALL SELECT xmin, xmin FROM pg_proc WHERE proname = 'last_restore'
  UNION ALL SELECT xmin, xmax FROM pg_publication WHERE pubname = 'freshet';
PREPARE freshet_sign AS SELECT 'now'::timestamptz%s
FROM (SELECT WHERE true OR ARRAY['freshet.ownership'::regclass, %s] IS NULL) named`

	sumOfIDs = ",\n  (SELECT sum(xmin::text::bigint + xmax::text::bigint) FROM "
)

// SignSQL readies ExecuteSign, ExecuteAltering and ExecuteUnsettled, on a connection that does not have them, to watch what was read.
func (r *Reading) SignSQL() string {
	var relations, schemas, enums, composites []oid
	var partitioned bool
	for _, relation := range r.facts.relations {
		relations = append(append(relations, relation.OID), relation.watched()...)
		if !slices.Contains(schemas, relation.Schema) {
			schemas = append(schemas, relation.Schema)
		}
		partitioned = partitioned || relation.Kind == partitionedTable
	}
	slices.Sort(relations)
	relations = slices.Compact(relations)
	slices.Sort(schemas)
	for _, id := range slices.Sorted(maps.Keys(r.facts.used)) {
		switch t := r.facts.types[id]; t.Kind {
		case "e":
			enums = append(enums, id)
		case "c":
			composites = append(composites, t.Relation)
		}
	}
	var direct string
	if enums != nil {
		direct += sumOfIDs + "pg_enum WHERE enumtypid = ANY ('" + array(enums) + "'))"
	}
	if composites != nil {
		direct += sumOfIDs + "pg_attribute WHERE attrelid = ANY ('" + array(composites) + "') AND attnum > 0)"
	}
	if partitioned {
		direct += sumOfIDs + "pg_inherits WHERE inhdetachpending OR xmax <> '0')"
		direct += ",\n  ARRAY(SELECT ARRAY[xmin, xmax] FROM pg_event_trigger WHERE evtname = 'freshet')"
		direct += ",\n  ARRAY(SELECT ARRAY[xmin, xmax] FROM pg_publication WHERE pubname = 'freshet_partitions')"
		direct += sumOfIDs + "pg_publication_rel WHERE xmax <> '0')"
	}
	altering := fmt.Sprintf(alteringSQL, array(relations), array(composites), array(enums), array(schemas))
	unsettled := fmt.Sprintf(unsettledSQL, array(relations), array(enums), array(composites))
	return fmt.Sprintf(signSQL, direct, regclasses(relations)) + ";" + altering + ";" + unsettled
}

// regclasses names relations in a way that makes a statement depend on them.
func regclasses(ids []oid) string {
	var text strings.Builder
	for _, id := range ids {
		fmt.Fprintf(&text, "'%d'::regclass, ", id)
	}
	return text.String() + "NULL::regclass"
}
