package fill

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/postgres/row"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// Plan tells a filler how to read one table on one shard. It holds names and no SQL, so a lease
// can make its holder do nothing but read one row.
type Plan struct {
	sqltext.Relation
	OID         uint32 `json:"oid"`
	Partitioned bool   `json:"partitioned,omitempty"`
	// Whole says that Columns are all that the table has, so that one more is a change.
	Whole   bool        `json:"whole,omitempty"`
	Key     []KeyColumn `json:"key"`
	Columns []Column    `json:"columns"`
}

// KeyColumn is a column of the primary key.
type KeyColumn struct {
	Name string           `json:"name"`
	Type keyspace.KeyType `json:"type"`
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
	foundColumn
	settledColumn
	firstRowColumn
)

// task is what leases must share to be run by one statement.
type task struct {
	plan    string
	unaided bool
}

func taskOf(lease origin.Lease) task { return task{lease.Plan, lease.Unaided} }

// lookup is a task made ready to run. It is immutable.
type lookup struct {
	plan    Plan
	sql     string
	key     []keyspace.KeyType
	encoder *row.Encoder
	// formats has the wire format of each parameter. All but the first are text.
	formats []int16
	// at says where in the result each of the row's columns is.
	at []int
}

func compile(t task) (*lookup, error) {
	l := &lookup{}
	if err := json.Unmarshal([]byte(t.plan), &l.plan); err != nil {
		return nil, fmt.Errorf("read the lease's plan: %w", err)
	}
	p := l.plan
	if len(p.Key) == 0 || len(p.Columns) == 0 {
		return nil, errors.New("the lease's plan names no columns")
	}
	l.encoder = p.Encoder()

	var columns, matches []string
	for i, column := range p.Columns {
		columns = append(columns, "t."+sqltext.Identifier(column.Name))
		l.at = append(l.at, firstRowColumn+i)
	}
	if p.Whole {
		columns = []string{"t.*"}
	}
	for i, column := range p.Key {
		matches = append(matches, fmt.Sprintf("t.%s = $%d::%s", sqltext.Identifier(column.Name), i+3, column.Type))
		l.key = append(l.key, column.Type)
	}
	l.formats = append([]int16{pgproto3.BinaryFormat}, make([]int16, 1+len(p.Key))...)
	settled := "false"
	if t.unaided {
		settled = sqltext.Settled("t")
	}
	// The permit is the outer side of both joins, and OFFSET keeps the planner from moving its
	// test above them. So a void permit reads nothing and returns no row, and any other returns
	// exactly one, with the claim and the row from one snapshot.
	l.sql = fmt.Sprintf(`SELECT o.epoch, o.owned, t.%s IS NOT NULL, %s, %s
FROM (SELECT WHERE clock_timestamp() < $1::timestamptz OFFSET 0) permit
LEFT JOIN freshet.ownership o ON o.bucket = $2::integer
LEFT JOIN %s t ON %s`,
		sqltext.Identifier(p.Key[0].Name), settled, strings.Join(columns, ", "), p.Source(), strings.Join(matches, " AND "))
	return l, nil
}

// check compares a result's description with the plan. Names resolve afresh after a schema
// change, so only oids and column numbers show that this is still the same table.
func (l *lookup) check(fields []pgconn.FieldDescription) error {
	same := len(fields) == firstRowColumn+len(l.plan.Columns)
	for i := 0; same && i < len(l.plan.Columns); i++ {
		got, want := &fields[firstRowColumn+i], &l.plan.Columns[i]
		same = got.TableOID == l.plan.OID && got.TableAttributeNumber == want.Number &&
			got.DataTypeOID == want.OID && got.Name == want.Name
	}
	if !same {
		return fmt.Errorf("the schema of %s has changed since the lease was granted", l.plan.Relation)
	}
	return nil
}
