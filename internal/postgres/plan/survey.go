package plan

import (
	"context"
	_ "embed" // for the query
	"encoding/json"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog/predicate"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

//go:embed survey.sql
var surveySQL string

const operatorsSQL = `SELECT json_build_object(
  'equal', array_agg(oid::bigint) FILTER (WHERE oprname = '='), 'unequal', array_agg(oid::bigint) FILTER (WHERE oprname = '<>'))
FROM pg_operator WHERE oid < 16384;`

// relation is a row of survey.sql.
type relation struct {
	sqltext.Relation
	// Columns are by their numbers.
	Columns map[uint32]column
	Indexes []index

	operators predicate.Vocabulary
}

type column struct {
	Name string
	Type uint32
	// Labels are an enum's, by oid.
	Labels map[uint32]string
}

func (c column) isTime() bool {
	return c.Type == pgtype.DateOID || c.Type == pgtype.TimestampOID || c.Type == pgtype.TimestamptzOID
}

type index struct {
	Name                   string
	Primary, Unique, BTree bool
	// Columns has zero for an expression.
	Columns   []uint32
	Predicate string
}

func survey(ctx context.Context, conn *pgconn.PgConn) ([]relation, error) {
	rows, err := postgres.Query(ctx, conn, operatorsSQL+surveySQL)
	if err != nil {
		return nil, err
	}
	var operators predicate.Vocabulary
	err = json.Unmarshal([]byte(rows[0][0]), &operators)
	relations := make([]relation, len(rows)-1)
	for i := 0; i < len(relations) && err == nil; i++ {
		relations[i].operators = operators
		err = json.Unmarshal([]byte(rows[i+1][0]), &relations[i])
	}
	return relations, err
}

func (r relation) names(numbers []uint32) (names []string) {
	for _, number := range numbers {
		name := r.Columns[number].Name
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// column returns the zero value if there is none of that name.
func (r relation) column(name string) column {
	for _, c := range r.Columns {
		if c.Name == name {
			return c
		}
	}
	return column{}
}

// allColumns returns their names in the table's order.
func (r relation) allColumns() []string { return r.names(slices.Sorted(maps.Keys(r.Columns))) }

func (r relation) has(name string) bool { return r.column(name).Name != "" }

func (r relation) primaryKey() []string {
	for _, i := range r.Indexes {
		if i.Primary {
			return r.names(i.Columns)
		}
	}
	return nil
}

// where restates an index's condition, and reports whether it could.
func (r relation) where(i index) (config.Where, bool) {
	if i.Predicate == "" {
		return nil, true
	}
	words, names, domains := r.operators, map[uint32]string{}, map[string][]string{}
	words.Labels = map[uint32]string{}
	for number, c := range r.Columns {
		maps.Copy(words.Labels, c.Labels)
		names[number], domains[c.Name] = c.Name, slices.Sorted(maps.Values(c.Labels))
		if c.Type == pgtype.BoolOID {
			domains[c.Name] = []string{"t", "f"}
		}
	}
	conditions, ok := predicate.Parse(i.Predicate, names, words).Conditions(domains)
	where := config.Where{}
	for _, c := range conditions {
		where[c.Name] = config.Condition{Values: c.Values, Null: c.Null, NotNull: c.NotNull}
	}
	return where, ok && where.Fits()
}
