package fill

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/scan"
	"github.com/freshet/freshet/internal/postgres/row"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// Plan tells a filler how to read one table on one shard.
type Plan struct {
	sqltext.Relation
	OID         uint32 `json:"oid"`
	Partitioned bool   `json:"partitioned,omitempty"`
	// Reference says that the table is whole on every shard, so its rows are in no bucket that a shard could claim.
	Reference bool `json:"reference,omitempty"`
	// Leaves are the partitions that hold the rows, from PackOIDs.
	Leaves []byte `json:"leaves,omitempty"`
	// Parents are the table and those of its partitions that are partitioned, likewise. Links is from DigestLinks.
	Parents []byte `json:"parents,omitempty"`
	Links   string `json:"links,omitempty"`
	// Listed says that a stream is sure to have the partitions' changes only if it reads their own publication too.
	Listed bool `json:"listed,omitempty"`
	// Unpruned says that the key does not tell which partition its rows are in.
	Unpruned bool `json:"unpruned,omitempty"`
	// Composites are the composite types that the columns are made of.
	Composites []Composite `json:"composites,omitempty"`
	// Whole says that Columns are all that the table has, so that one more is a change.
	Whole bool        `json:"whole,omitempty"`
	Key   []KeyColumn `json:"key"`
	// KeyOID is that of the primary key's constraint.
	KeyOID  uint32   `json:"key_oid"`
	Columns []Column `json:"columns"`
	Selection
}

// Composite is one version of a composite type.
type Composite struct {
	OID uint32 `json:"oid"`
	// Fields has the xmin of each field's row in pg_attribute.
	Fields []string `json:"fields"`
}

// KeyColumn is a column of a key.
type KeyColumn struct {
	Name   string           `json:"name"`
	Type   keyspace.KeyType `json:"type"`
	Number uint16           `json:"n"`
}

// Column is a cached column, with what a result must say of it.
type Column struct {
	row.Column
	Number uint16 `json:"n"`
	// OID is that of the column's type, or for a domain of the type beneath.
	OID uint32 `json:"oid"`
}

// String returns the plan as origin.Table and origin.Lease carry it.
func (p Plan) String() string {
	text, err := json.Marshal(p)
	if err != nil {
		panic(err) // A Plan holds only strings and numbers.
	}
	return string(text)
}

// PackOIDs stores ascending oids as their differences, since every lease carries them.
func PackOIDs(oids []uint32) (packed []byte) {
	var last uint32
	for _, oid := range oids {
		packed, last = binary.AppendUvarint(packed, uint64(oid-last)), oid
	}
	return packed
}

// DigestLinks stands for the xmins of the partitions' rows in pg_inherits, at every depth, in the order of their oids.
func DigestLinks(xmins []string) string {
	digest := sha256.Sum256([]byte(strings.Join(xmins, " ")))
	return hex.EncodeToString(digest[:linkDigestBytes])
}

const linkDigestBytes = 8

func unpackOIDs(packed []byte) (oids []uint32) {
	var last uint32
	for c := (scan.Cursor{Rest: packed}); len(c.Rest) > 0; {
		last += uint32(c.Varint(math.MaxUint32))
		oids = append(oids, last)
	}
	return oids
}

// Source names the table for a FROM clause.
func (p Plan) Source() string {
	if p.Partitioned {
		return p.Relation.String()
	}
	return "ONLY " + p.Relation.String() // The stream does not carry an inheritance child's rows.
}

// Encoder returns the encoder of the table's rows.
func (p Plan) Encoder() *row.Encoder {
	columns := make([]row.Column, len(p.Columns))
	for i, column := range p.Columns {
		columns[i] = column.Column
	}
	return row.NewEncoder(columns)
}

// The columns of a lookup's result. The row's own follow these.
const (
	epochColumn = iota
	ownedColumn
	// foundColumn is NULL if there is no row, and otherwise names the partition, if any.
	foundColumn
	// writerColumn is for origin.Fill.Writer.
	writerColumn
	// fitsColumn is NULL, as are the row's own, if the row is sure to be too large.
	fitsColumn
	firstRowColumn
)

// lookup is a plan made ready to run on one connection.
type lookup struct {
	plan Plan
	sql  string
	key  []keyspace.KeyType
	// head and tail are sql before and after its test of the indexes.
	head, tail string
	// before and after are a batch's first and last statements, with every check.
	before, after string
	// checksCode says that the first has readableSQL.
	checksCode bool
	// between parts two lookups, so that each key pays for its own rows.
	between string
	// overdrawn says that a batch has read more than it paid for.
	overdrawn bool
	// memory is nil unless the session is the connection's own. Once that has caught up, quickBefore will do.
	memory      *memory
	quickBefore string
	leaves      []uint32
	encoder     *row.Encoder
	labelled    []labelledKey
	// formats has the wire format of each parameter. All but the first are text.
	formats []int16
	// at says where in the result each of the row's columns is.
	at []int
	// width counts the result's columns. With checksLabels, the last is from sameLabelsSQL.
	width        int
	checksLabels bool
	errNoResult  error
	// id and rank are set for a list.
	id, rank sortKey
}

func compile(plan string, pooled, checksCode bool) (*lookup, error) {
	l := &lookup{checksCode: checksCode}
	if err := json.Unmarshal([]byte(plan), &l.plan); err != nil {
		return nil, fmt.Errorf("read the lease's plan: %w", err)
	}
	p := l.plan
	if len(p.Key) == 0 || len(p.Columns) == 0 {
		return nil, errors.New("the lease's plan names no columns")
	}
	l.encoder, l.leaves = p.Encoder(), unpackOIDs(p.Leaves)
	// A replica may be behind its lease, and catch up during a lookup. That hides a row only if it leaves a default partition.
	behind := "false"
	if p.Partitioned && pooled {
		behind = fmt.Sprintf("CASE WHEN EXISTS (SELECT FROM pg_partitioned_table WHERE %s AND partdefid <> 0) THEN %s END",
			among("partrelid", unpackOIDs(p.Parents)), p.otherLinksSQL())
	} else if p.Partitioned {
		behind = p.otherLinksSQL()
	}
	l.before, l.after = l.firstSQL(behind+", "+identitySQL, pooled), l.lastSQL("true")
	if l.countsEachKey() {
		l.between = "SELECT " + l.readSQL()
	}
	if !pooled {
		l.memory, l.quickBefore = new(memory), l.firstSQL("false", pooled)
	}
	l.writeSQL()
	return l, nil
}

// firstSQL is beforeSQL, whether Composites still holds, more columns, and readSQL. It sets the planner up for the rest of the transaction.
func (l *lookup) firstSQL(more string, pooled bool) string {
	planner := map[string]string{}
	if l.wide() {
		maps.Copy(planner, planForEachKey)
	}
	if l.plan.ReadsAsList() {
		maps.Copy(planner, freePages)
	}
	if l.plan.ReadsAsList() && pooled {
		maps.Copy(planner, plainScans)
	}
	sql, joint := beforeSQL+", "+l.plan.sameFieldsSQL()+", "+more+", "+l.readSQL(), "WHERE"
	if l.checksCode {
		sql, joint = sql+" WHERE "+l.readableSQL(pooled), "AND"
	}
	for _, name := range slices.Sorted(maps.Keys(planner)) {
		sql, joint = fmt.Sprintf("%s %s set_config('%s', '%s', true) IS NOT NULL", sql, joint, name, planner[name]), "AND"
	}
	return sql
}

// lastSQL is afterSQL, whether Composites and the key still hold, the two reasons to doubt an absence, and readSQL.
// The catalog's checks are NULL unless a condition holds.
func (l *lookup) lastSQL(needed string) string {
	absent := "current_setting('freshet.absent', true) = 'on'"
	if l.plan.ReadsAsList() {
		absent = "true" // of the rows that it lacks
	}
	p, ofAbsence := l.plan, needed+" AND "+absent
	// A plain table gains a child under no lock that a lookup waits for, and shows that before it sends the invalidation.
	indexes, ofLinks := among("indrelid", []uint32{p.OID}), absent
	if p.Partitioned {
		indexes, ofLinks = among("indrelid", l.leaves), ofAbsence
	}
	if l.wide() {
		indexes = "true" // reading all is quicker than finding each partition's
	}
	return fmt.Sprintf("%s, %s, CASE WHEN %s THEN %s END, CASE WHEN %s THEN %s END, CASE WHEN %s THEN %s END, %s",
		afterSQL, p.sameFieldsSQL(), needed, p.sameKeySQL(), ofAbsence, deadIndexSQL(indexes), ofLinks, p.otherLinksSQL(), l.readSQL())
}

// sameFieldsSQL says whether Composites still holds. A composite's text has no field names, and a result's description does not tell of them.
// No xmin comes back, so fields that are the same on both sides of the lookups were so in between.
func (p Plan) sameFieldsSQL() string {
	sql := "true"
	for _, c := range p.Composites {
		sql += fmt.Sprintf(` AND (SELECT coalesce(string_agg(a.xmin::text, ' ' ORDER BY attnum), '')
  FROM pg_type t JOIN pg_attribute a ON attrelid = typrelid WHERE t.oid = %d AND attnum > 0) = %s`, c.OID, sqltext.Literal(strings.Join(c.Fields, " ")))
	}
	return sql
}

// otherLinksSQL says whether the table has other partitions or children than the plan. No xmin comes back, so if
// they are the same after the lookups, they were so during them.
//
// ATTACH PARTITION does not wait for readers of the parent. So a lookup may search only the default partition,
// with a snapshot in which its row has moved to the new one.
func (p Plan) otherLinksSQL() string {
	links := "FROM pg_inherits WHERE " + among("inhparent", unpackOIDs(p.Parents)) + " AND NOT inhdetachpending"
	if p.Links == DigestLinks(nil) {
		return "EXISTS (SELECT " + links + ")"
	}
	return fmt.Sprintf(`(SELECT encode(substr(sha256(coalesce(string_agg(xmin::text, ' ' ORDER BY inhrelid), '')::bytea), 1, %d), 'hex')
  %s) <> %s`, linkDigestBytes, links, sqltext.Literal(p.Links))
}

// sameKeySQL says whether a key still means what the plan takes it to. A result's description tells only of cached
// columns. The lookups' lock keeps the key as it is until their transaction ends, and a new type needs a new constraint.
func (p Plan) sameKeySQL() string {
	sql := fmt.Sprintf("EXISTS (SELECT FROM pg_constraint WHERE oid = %d)", p.KeyOID)
	names := p.uncached()
	for _, number := range slices.Sorted(maps.Keys(names)) {
		sql += fmt.Sprintf(" AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = %d AND attnum = %d AND attname = %s)", p.OID, number, sqltext.Literal(names[number]))
	}
	return sql
}

// among says whether a column has one of some oids.
func among(column string, oids []uint32) string {
	if len(oids) == 1 {
		return fmt.Sprintf("%s = '%d'::oid", column, oids[0])
	}
	texts := make([]string, len(oids))
	for i, oid := range oids {
		texts[i] = strconv.FormatUint(uint64(oid), 10)
	}
	return column + " = ANY ('{" + strings.Join(texts, ",") + "}'::oid[])"
}

// deadIndexSQL says whether this transaction uses one of some indexes that writers no longer maintain.
//
// REINDEX and DROP INDEX CONCURRENTLY wait only for the primary's transactions. One on a replica keeps the plan
// that it has, and the old index then lacks new versions of rows. Its lock keeps that index in the catalog, and
// any snapshot that shows such a version shows the index dead. The CASE spares pg_locks while none is.
func deadIndexSQL(indexes string) string {
	return `EXISTS (SELECT FROM pg_index WHERE ` + indexes + `
  AND CASE WHEN NOT indislive THEN indexrelid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()) END)`
}

// keyValue is an expression for a key column's value, given a parameter in the key's spelling.
func (p Plan) keyValue(column KeyColumn, parameter int) string {
	switch column.Type {
	case keyspace.Bytes:
		return fmt.Sprintf("decode($%d::text, 'hex')", parameter)
	case keyspace.Enum:
		// A cast of a label that the type lacks would fail the whole batch. This finds no row.
		return fmt.Sprintf("(SELECT label FROM unnest(enum_range(%s)) label WHERE format('%%s', label) = $%d::text)", p.nullOf(column.Name), parameter)
	default:
		return fmt.Sprintf("$%d::%s", parameter, column.Type)
	}
}

// nullOf is a NULL of a column's type. It does not name the table's row type, whose name a domain with a check could take during a batch.
func (p Plan) nullOf(column string) string {
	return fmt.Sprintf("CASE WHEN false THEN (SELECT t.%s FROM ONLY %s t) END", sqltext.Identifier(column), p.Relation)
}

// leastBytes is SQL for a size that the column's JSON has at least, or empty for a small type. It
// reads only the value's header, so that a huge row is never unpacked or sent.
func (c Column) leastBytes() string {
	value := "t." + sqltext.Identifier(c.Name)
	switch {
	case c.OID == pgtype.TextOID || c.OID == pgtype.VarcharOID || c.OID == pgtype.ByteaOID:
		return "octet_length(" + value + ")"
	case c.OID == pgtype.JSONOID || c.OID == pgtype.JSONBOID || c.Element != nil:
		return "pg_column_size(" + value + ") / 16" // the stored form of small numbers is longer than their text
	}
	return ""
}

// inPlan reports whether a row lies where the keeper is watching for changes. A partition can come
// and go between two probes, and nothing would then remove a row that was read from it.
func (l *lookup) inPlan(found []byte) bool {
	oid, _ := strconv.ParseUint(string(found), 10, 32)
	_, known := slices.BinarySearch(l.leaves, uint32(oid))
	return known || !l.plan.Partitioned
}

// check compares a result's description with the plan. Names resolve afresh after a schema
// change, so only oids and column numbers show that this is still the same table.
func (l *lookup) check(fields []pgproto3.FieldDescription) error {
	same := len(fields) == l.width
	for i := 0; same && i < len(l.plan.Columns); i++ {
		got, want := &fields[firstRowColumn+i], &l.plan.Columns[i]
		same = got.TableOID == l.plan.OID && got.TableAttributeNumber == want.Number &&
			got.DataTypeOID == want.OID && string(got.Name) == want.Name
	}
	if !same {
		return fmt.Errorf("the schema of %s has changed since the lease was granted", l.plan.Relation)
	}
	return nil
}
