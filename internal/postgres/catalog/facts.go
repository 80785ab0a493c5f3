package catalog

import (
	"context"
	_ "embed" // for the query
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
)

//go:embed details.sql
var detailsSQL string

// facts is one snapshot of the catalogs. Its fields follow facts.sql and details.sql.
type facts struct {
	hash uint64
	// These are the parts of hash that are due to a configured table's relations, columns and triggers,
	// to a relation's place in the publication, and to a type. The rest concerns every table.
	ofConfig            map[int]uint64
	ofPublished, ofType map[oid]uint64
	// ofRelation is the part of ofConfig that is due to one relation and its triggers.
	ofRelation map[place]uint64

	relations  []relationFact
	columns    []columnFact
	published  map[oid]publishedFact
	keys       map[oid]keyFact
	used       map[oid]usedFact
	types      map[oid]typeFact
	interlocks map[int]interlockFact
	guards     map[oid]guardFact
	seals      origin.Seals
	links      []linksFact
	epoch      keyspace.Epoch
	database   databaseFact
	// listedBy has, for each Filterable table, the xmin of setup.PartitionsPublication if that has every write.
	listedBy map[oid]string
	// interlocked is as in request.
	interlocked bool
	// proposed says that the tables are ways in which a relation could be read, of which few may be wanted.
	proposed bool
	// shard is zero until the set-up SQL has run.
	shard shardRow
}

// oid is an object id, which PostgreSQL's JSON writes as a string.
type oid uint32

func (o *oid) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 32)
	*o = oid(n)
	return err
}

// array returns the text of an array of oids.
func array(ids []oid) string {
	text := []byte{'{'}
	for i, id := range ids {
		if i > 0 {
			text = append(text, ',')
		}
		text = strconv.AppendUint(text, uint64(id), 10)
	}
	return string(text) + "}"
}

// place is a relation as part of one configured table.
type place struct {
	// Config indexes the configured tables.
	Config int
	OID    oid
}

// relationFact is a configured table, or a partition or inheritance child at any depth below one.
type relationFact struct {
	place
	// Link is the xmin of its row in pg_inherits, and empty for the configured table itself.
	Link string
	// Changed is the xmin of its row in pg_class.
	Changed string
	// Listing is the xmin of its row in setup.PartitionsPublication, if that has no filter, or of the function that stands in for the row.
	Listing string
	// Unlisted says that it has only that function. Vouched says that Freshet made the row in the transaction that attached it.
	Unlisted, Vouched bool
	// Restored says that it has come by a dump, which the shard has yet to note.
	Restored bool
	// Manager is the extension, if any, that has taken over the table's rows.
	Manager       string
	Name          string
	SchemaName    string `json:"schema_name"`
	Kind          string
	Persistence   string
	Identity      string
	File, Method  oid
	Schema, Index oid
	RowSecurity   bool `json:"row_security"`
	Partition     bool
	Reachable     bool
	Key           []int16
	KeyOID        oid `json:"key_oid"`
	IndexFile     oid `json:"index_file"`
	Deferrable    bool
	// KeyIsIdentity says that the replica identity is an index with all of the primary key. IdentityChanged is the xmin of that index's row.
	KeyIsIdentity   bool   `json:"key_is_identity"`
	IdentityChanged string `json:"identity_changed"`
	// Indexes, by oid, and SchemaName are read only for a look-up.
	Indexes []indexFact
}

// keyFact has details of one relation's columns.
type keyFact struct {
	OID oid
	// Columns include those of the primary key and of every look-up's key, by name.
	Columns []keyColumn
	// Missing has, as an array's text, the value of each column that old rows lack, unless that is NULL.
	Missing map[string]string
	// Withheld says that it has a generated column which is not published, on a server that minds.
	Withheld bool
}

type keyColumn struct {
	Name string
	// At counts the columns that the stream sends before this one.
	At int
	// These say whether it is in the primary key, in the replica identity, and in the partition key.
	Primary, Identity, Parts bool
}

func (k keyFact) find(name string) keyColumn {
	for _, column := range k.Columns {
		if column.Name == name {
			return column
		}
	}
	return keyColumn{}
}

func (k keyFact) places(columns []columnFact) (at []int) {
	for _, column := range columns {
		at = append(at, k.find(column.Name).At)
	}
	return at
}

func (k keyFact) primary() (names []string) {
	for _, column := range k.Columns {
		if column.Primary {
			names = append(names, column.Name)
		}
	}
	return names
}

// columnFact is a column of a configured table. Only tableoid has a negative number.
type columnFact struct {
	Config    int
	Number    int16
	Name      string
	Type      oid
	Collation oid
	// Needed says that it is cached, is part of the primary key, or is named by the look-up.
	Needed    bool
	NotNull   bool `json:"not_null"`
	Dropped   bool
	Generated bool
	Virtual   bool
	Readable  bool
}

// publishedFact is hashed as it prints, so with another field, two releases' keepers would disagree on every table.
type publishedFact struct {
	OID, Relation oid
	// Changed is the xmin of the publication's own row.
	Changed  string
	Complete bool
	ViaRoot  bool `json:"via_root"`
	Filtered bool
	// Filterable says that PostgreSQL would obey a row filter on a partition. One that comes and goes leaves no trace,
	// so the table's entries last only as long as the event trigger that keeps such filters off, and the listings that overrule them.
	Filterable bool
	// EventTrigger is the xmin of that trigger's row, if the table is Filterable and the trigger always fires.
	EventTrigger string `json:"event_trigger"`
}

// usedFact tells apart the versions of a user-defined type's labels or fields.
type usedFact struct {
	OID            oid
	Labels, Fields []string
}

type typeFact struct {
	OID  oid
	Name string
	Kind string
	// Base, Element and Bound are the types inside a domain, an array and a user-defined range.
	Base, Element, Bound oid
	// Relation has a composite's fields.
	Relation  oid
	Delimiter byte
	Labels    []string
	Fields    []struct {
		Name string
		Type oid
	}
}

type databaseFact struct {
	Encoding string
	// Currency is the session's lc_monetary.
	Currency string
	// MoneyDigits is how many decimals the database's own lc_monetary gives an amount.
	MoneyDigits int `json:"money_digits"`
	// OtherCurrency is a setting of lc_monetary that some roles have and others do not, if there is one.
	OtherCurrency string `json:"other_currency"`
	// LooseCollations are those under which different strings can be equal.
	LooseCollations []oid `json:"loose_collations"`
	// BytewiseCollations are those that sort strings by their bytes on any system.
	BytewiseCollations []oid `json:"bytewise_collations"`
	// Equal and Unequal are the built-in operators = and <>.
	Equal, Unequal []uint32
}

type shardRow struct {
	Format  int
	Buckets int
	// Prefixes holds each table's setup.Signature.
	Prefixes []string
	// Excused says that the file has interlock: off for the shard.
	Excused bool
	// Outgrown says that the file has only this shard, which lacks a bucket.
	Outgrown bool
}

// request says which facts to read.
type request struct {
	spec config.Spec
	// known are partitions to leave out. Their links are read in their place.
	known []oid
	// seals has those read too.
	seals bool
	// interlocked is what HasInterlock said.
	interlocked bool
	// wary leaves out the values that only a user's type can print.
	wary bool
	// bare leaves out the set-up's own tables, so that a server without them logs no error.
	bare bool
}

// read takes the snapshot. Just one part of that runs a table's own code, or can wait for its locks: the printing of the value
// that old rows lack. It must not cost the other tables their facts, so after a failure such values count as unknown.
func (q request) read(ctx context.Context, conn *pgconn.PgConn) (*facts, error) {
	f, err := q.readOnce(ctx, conn)
	if postgres.SQLState(err) == "" || conn.IsClosed() {
		return f, err
	}
	q.wary = true
	return q.readOnce(ctx, conn)
}

func (q request) readOnce(ctx context.Context, conn *pgconn.PgConn) (f *facts, err error) {
	if q.interlocked, err = HasInterlock(ctx, conn); err != nil {
		return nil, err
	}
	f, err = q.query(ctx, conn)
	if err != nil || q.interlocked || f.shard.Format < OldestFormat {
		return f, err
	}
	// The set-up may have been renewed between the two queries.
	if q.interlocked, err = HasInterlock(ctx, conn); !q.interlocked {
		return f, err
	}
	return q.query(ctx, conn)
}

// sql returns the statements. Shard is as in factsQuery.
func (q request) sql(shard string) string {
	// The planner expects recursion to yield many rows, and would spend longer compiling than running.
	const preamble = `SELECT WHERE set_config('freshet.currency', current_setting('lc_monetary'), true) IS NULL;
SET LOCAL jit = off; SET LOCAL lc_monetary = 'C';
`
	patience, unprintable := "SET LOCAL lock_timeout = '20ms';", "false"
	if q.wary {
		patience, unprintable = "", "atttypid >= "+strconv.Itoa(firstUserOID)
	}
	var partitions, more string
	if len(q.known) > 0 {
		partitions, more = "WHERE i.inhrelid <> ALL ('"+array(q.known)+"'::oid[])", linksDetail
	}
	if q.interlocked {
		more += interlockDetail
	}
	if q.interlocked && q.seals {
		more += sealsDetail
	}
	var keyed []string
	for _, table := range q.spec.Tables {
		keyed = append(keyed, table.KeyColumns()...)
	}
	details := strings.NewReplacer("{{more}}", more, "{{unprintable}}", unprintable, "{{keyed}}", names(keyed)).Replace(withCurrencies(detailsSQL))
	return preamble + patience + factsQuery(q.spec, shard, partitions) + details
}

func (q request) query(ctx context.Context, conn *pgconn.PgConn) (*facts, error) {
	shard := shardFact(q.spec)
	if q.bare {
		shard = ""
	}
	rows, err := postgres.Query(ctx, conn, q.sql(shard))
	if NotSetUp(err) {
		q.interlocked = false
		rows, err = postgres.Query(ctx, conn, q.sql(""))
	}
	if err != nil {
		return nil, err
	}
	size := len(q.known)
	f := &facts{interlocked: q.interlocked, ofConfig: map[int]uint64{}, ofPublished: map[oid]uint64{}, ofType: map[oid]uint64{}, ofRelation: make(map[place]uint64, size),
		published: map[oid]publishedFact{}, listedBy: map[oid]string{}, keys: make(map[oid]keyFact, size), used: map[oid]usedFact{}, types: map[oid]typeFact{},
		interlocks: map[int]interlockFact{}, guards: make(map[oid]guardFact, size)}
	for _, values := range rows {
		hash, err := strconv.ParseInt(values[1], 10, 64)
		if err == nil {
			err = f.add(values[0], uint64(hash), []byte(values[2]))
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", values[0], err)
		}
	}
	return f, nil
}

func (f *facts) add(kind string, hash uint64, body []byte) (err error) {
	f.hash ^= hash
	switch kind {
	case "relations":
		relation := decode[relationFact](body, &err)
		f.relations = append(f.relations, relation)
		f.addToRelation(relation.place, hash)
	case "columns":
		column := decode[columnFact](body, &err)
		f.columns = append(f.columns, column)
		f.ofConfig[column.Config] ^= hash
	case "triggers":
		f.addToRelation(decode[place](body, &err), hash)
	case "links":
		f.links = append(f.links, decode[linksFact](body, &err))
	case "guards":
		guard := decode[guardFact](body, &err)
		f.guards[guard.OID] = guard
	case "seals":
		f.seals = decode[origin.Seals](body, &err)
	case "epoch":
		f.epoch = decode[keyspace.Epoch](body, &err)
	case "interlock":
		interlock := decode[interlockFact](body, &err)
		f.interlocks[interlock.Config] = interlock
	case "published":
		published := decode[publishedFact](body, &err)
		f.published[published.Relation], f.ofPublished[published.Relation] = published, hash
		if err == nil {
			f.listedBy[published.Relation] = decode[struct{ Partitions string }](body, &err).Partitions
		}
	case "keys":
		key := decode[keyFact](body, &err)
		f.keys[key.OID] = key
	case "used":
		used := decode[usedFact](body, &err)
		f.used[used.OID], f.ofType[used.OID] = used, hash
	case "types":
		t := decode[typeFact](body, &err)
		f.types[t.OID] = t
	case "database":
		f.database = decode[databaseFact](body, &err)
	case "shard":
		f.shard = decode[shardRow](body, &err)
	}
	return err
}

func (f *facts) addToRelation(at place, hash uint64) {
	f.ofConfig[at.Config] ^= hash
	f.ofRelation[at] ^= hash
}

func decode[Fact any](body []byte, err *error) (fact Fact) {
	*err = json.Unmarshal(body, &fact)
	return fact
}
