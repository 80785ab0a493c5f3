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

	relations  []relationFact
	columns    []columnFact
	published  map[oid]publishedFact
	keys       map[oid]keyFact
	used       map[oid]usedFact
	types      map[oid]typeFact
	interlocks map[int]interlockFact
	database   databaseFact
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

// relationFact is a configured table, or a partition or inheritance child at any depth below one.
type relationFact struct {
	// Config indexes the configured tables.
	Config int
	OID    oid
	// Link is the xmin of its row in pg_inherits, and empty for the configured table itself.
	Link string
	// Changed is the xmin of its row in pg_class.
	Changed string
	// Manager is the extension, if any, that has taken over the table's rows.
	Manager       string
	Name          string
	Kind          string
	Persistence   string
	Identity      string
	File, Method  oid
	RowSecurity   bool `json:"row_security"`
	Partition     bool
	Reachable     bool
	Key           []int16
	KeyOID        oid `json:"key_oid"`
	IndexFile     oid `json:"index_file"`
	Deferrable    bool
	KeyIsIdentity bool `json:"key_is_identity"`
}

// keyFact has details of one relation's columns.
type keyFact struct {
	OID oid
	// Columns are those of the primary key, in no order.
	Columns []struct {
		Name string
		// At counts the columns that the stream sends before this one.
		At int
	}
	// Missing has, as an array's text, the value of each column that old rows lack, unless that is NULL.
	Missing map[string]string
	// Withheld says that it has a generated column which is not published, on a server that minds.
	Withheld bool
}

// columnFact is a column of a configured table. Only tableoid has a negative number.
type columnFact struct {
	Config    int
	Number    int16
	Name      string
	Type      oid
	Collation oid
	// Needed says that it is cached, or part of the key.
	Needed    bool
	Dropped   bool
	Generated bool
	Virtual   bool
	Readable  bool
}

type publishedFact struct {
	OID, Relation oid
	// Changed is the xmin of the publication's own row.
	Changed  string
	Complete bool
	ViaRoot  bool `json:"via_root"`
	Filtered bool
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
	Delimiter            byte
	Labels               []string
	Fields               []struct {
		Name string
		Type oid
	}
}

type databaseFact struct {
	Encoding string
	// MoneyDigits is how many decimals the database's own lc_monetary gives an amount.
	MoneyDigits int `json:"money_digits"`
	// OtherCurrency is a setting of lc_monetary that some roles have and others do not, if there is one.
	OtherCurrency string `json:"other_currency"`
	// LooseCollations are those under which different strings can be equal.
	LooseCollations []oid `json:"loose_collations"`
}

type shardRow struct {
	Format  int
	Buckets int
	// Prefixes holds each table's setup.Signature.
	Prefixes []string
	// Excused says that the file has interlock: off for the shard.
	Excused bool
}

func readFacts(ctx context.Context, conn *pgconn.PgConn, spec config.Spec) (*facts, error) {
	interlocked, err := HasInterlock(ctx, conn)
	if err != nil {
		return nil, err
	}
	if interlocked {
		return queryFacts(ctx, conn, spec, interlockDetail)
	}
	f, err := queryFacts(ctx, conn, spec, "")
	if err != nil || f.shard.Format < InterlockFormat {
		return f, err
	}
	// The set-up may have been renewed between the two queries.
	if interlocked, err = HasInterlock(ctx, conn); !interlocked {
		return f, err
	}
	return queryFacts(ctx, conn, spec, interlockDetail)
}

func queryFacts(ctx context.Context, conn *pgconn.PgConn, spec config.Spec, interlock string) (*facts, error) {
	details := func(interlock string) string {
		return strings.Replace(withCurrencies(detailsSQL), "{{interlock}}", interlock, 1)
	}
	// The planner expects recursion to yield many rows, and would spend longer compiling than running.
	const preamble = `SELECT WHERE set_config('freshet.currency', current_setting('lc_monetary'), true) IS NULL;
SET LOCAL jit = off; SET LOCAL lc_monetary = 'C';
`
	rows, err := postgres.Query(ctx, conn, preamble+factsQuery(spec, shardFact(spec))+details(interlock))
	if NotSetUp(err) {
		rows, err = postgres.Query(ctx, conn, preamble+factsQuery(spec, "")+details(""))
	}
	if err != nil {
		return nil, err
	}
	f := &facts{ofConfig: map[int]uint64{}, ofPublished: map[oid]uint64{}, ofType: map[oid]uint64{},
		published: map[oid]publishedFact{}, keys: map[oid]keyFact{}, used: map[oid]usedFact{}, types: map[oid]typeFact{},
		interlocks: map[int]interlockFact{}}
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
		f.ofConfig[relation.Config] ^= hash
	case "columns":
		column := decode[columnFact](body, &err)
		f.columns = append(f.columns, column)
		f.ofConfig[column.Config] ^= hash
	case "triggers":
		f.ofConfig[decode[struct{ Config int }](body, &err).Config] ^= hash
	case "interlock":
		interlock := decode[interlockFact](body, &err)
		f.interlocks[interlock.Config] = interlock
	case "published":
		published := decode[publishedFact](body, &err)
		f.published[published.Relation], f.ofPublished[published.Relation] = published, hash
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

func decode[Fact any](body []byte, err *error) (fact Fact) {
	*err = json.Unmarshal(body, &fact)
	return fact
}
