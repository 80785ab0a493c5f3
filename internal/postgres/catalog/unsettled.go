package catalog

import (
	"slices"
	"strconv"
	"strings"

	"github.com/freshet/freshet/internal/model/origin"
)

// ExecuteUnsettled returns one value, for ParseUnsettled. It must run after the sign and before the fingerprint, so
// that a change is in one of the two.
const ExecuteUnsettled = "EXECUTE freshet_unsettled"

// A change that waits for no writer replaces or deletes one of these rows. A transaction that
// holds a table's exclusive lock has no writer behind it, and is written with a minus.
const unsettledSQL = `PREPARE freshet_unsettled AS
SELECT string_agg(DISTINCT CASE WHEN object IN (SELECT relation FROM pg_locks WHERE granted AND mode = 'AccessExclusiveLock'
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database())) THEN '-' ELSE object::text END, ' ')
FROM pg_current_snapshot() s, (
  SELECT 0::oid, xmax FROM pg_publication WHERE pubname = 'freshet'
  UNION ALL SELECT prrelid, r.xmax FROM pg_publication p JOIN pg_publication_rel r ON prpubid = p.oid WHERE pubname IN ('freshet', 'freshet_partitions')
  UNION ALL SELECT partrelid, p.xmax FROM pg_publication p, pg_partitioned_table WHERE pubname = 'freshet_partitions' AND p.xmax <> '0'
  UNION ALL SELECT partrelid, e.xmax FROM pg_event_trigger e, pg_partitioned_table WHERE evtname = 'freshet' AND e.xmax <> '0'
  UNION ALL SELECT inhrelid, xmax FROM pg_inherits WHERE inhrelid = ANY ('%s')
  UNION ALL SELECT enumtypid, xmax FROM pg_enum WHERE enumtypid = ANY ('%s')
  UNION ALL SELECT reltype, a.xmax FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid WHERE attrelid = ANY ('%s')) rows(object, changer)
WHERE CASE WHEN changer <> '0' AND age(changer) <= age(pg_snapshot_xmin(s)::xid)
  THEN pg_xact_status((pg_snapshot_xmax(s)::text::bigint + age(pg_snapshot_xmax(s)::xid) - age(changer))::text::xid8) <> 'aborted' END`

// Unsettled is what transactions that have not ended are changing. The zero value is nothing.
type Unsettled struct {
	// Any says that there is such a transaction, whether or not objects has anything of it.
	Any bool
	// objects are the oids of relations and types, and zero for the publication.
	objects []uint32
}

// ParseUnsettled reads the value that ExecuteUnsettled returned.
func ParseUnsettled(value string) Unsettled {
	u := Unsettled{Any: value != ""}
	for field := range strings.FieldsSeq(value) {
		if object, err := strconv.ParseUint(field, 10, 32); err == nil {
			u.objects = append(u.objects, uint32(object))
		}
	}
	return u
}

// Tables returns the names for origin.Sample.Unsettled.
func (u Unsettled) Tables(catalog *origin.Catalog) (names []string) {
	for i := 0; u.objects != nil && i < len(catalog.Tables); i++ {
		t := &catalog.Tables[i]
		if slices.ContainsFunc(u.objects, func(object uint32) bool {
			return object == 0 || slices.Contains(t.Types, object) || slices.ContainsFunc(t.Relations, func(r origin.Relation) bool { return r.OID == object })
		}) {
			names = append(names, t.Name)
		}
	}
	return names
}
