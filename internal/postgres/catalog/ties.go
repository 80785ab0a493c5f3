package catalog

import (
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// breakTies ends the order with the primary key. That goes the way of the last column, so that one index can have both.
func (t *table) breakTies() {
	descending := len(t.plan.Order) > 0 && t.plan.Order[len(t.plan.Order)-1].Descending
	for i, column := range t.primaryKey {
		if !slices.Contains(t.key, column) && !slices.Contains(t.sorted, column) {
			t.plan.Order = append(t.plan.Order, fill.SortColumn{KeyColumn: t.plan.PrimaryKey[i], Descending: descending})
		}
	}
}

// tiesProblem says why a node, which sorts texts and labels by their bytes, could break a list's ties otherwise than PostgreSQL.
// Such a table keeps its plan, since nodes of the release before serve it under the same fingerprint.
func (f *facts) tiesProblem(t *table, root relationFact) string {
	if !t.keys.IsList() {
		return ""
	}
	compared := slices.Clone(t.sorted)
	equalInATie := func(name string) bool { return t.fixes(name) || indexOf(compared, name) >= 0 }
	allowsNoTie := func(index indexFact) bool {
		return index.Unique && index.Predicate == "" && len(leading(index.Columns, equalInATie)) == len(index.Columns)
	}
	for i, column := range t.primaryKey {
		kind := t.plan.PrimaryKey[i].Type
		byBytes := kind != keyspace.Enum && kind != keyspace.Text ||
			kind == keyspace.Enum && slices.IsSorted(f.types[column.Type].Labels) || f.sortsBytewise(column)
		if !byBytes && !equalInATie(column.Name) && !slices.ContainsFunc(root.Indexes, allowsNoTie) {
			return fmt.Sprintf("the list's order ends with the primary key, whose column %q only the database can sort; "+
				"give the list an `order` whose columns, with those of `by`, have a unique index, or run ALTER TABLE %s ALTER %s TYPE text COLLATE \"C\", which locks the table",
				column.Name, t.plan.Relation, sqltext.Identifier(column.Name))
		}
		compared = append(compared, column)
	}
	return ""
}

func (f *facts) sortsBytewise(column columnFact) bool {
	return slices.Contains(f.database.BytewiseCollations, column.Collation)
}
