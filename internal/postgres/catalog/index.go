package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/postgres/catalog/predicate"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// indexFact is a valid B-tree that begins with one of a look-up's columns.
type indexFact struct {
	OID, File oid
	// Unique is false of a deferrable constraint's, under which two rows can share a key until the commit.
	Unique  bool
	Columns []indexColumn
	// Predicate is a pg_node_tree, and Names has the look-up's columns by the numbers that it uses.
	Predicate string
	Names     map[uint32]string
}

type indexColumn struct {
	// Name is empty for an expression, or if the index has another idea of equality than the column.
	Name string
	// Sorts says that the index has the column's usual order, or just its reverse.
	Sorts, Descending bool
}

// addIndexes finds the index that serves a look-up in the table and in each partition.
func (f *facts) addIndexes(t *table, tree []relationFact) error {
	words := predicate.Vocabulary{Equal: f.database.Equal, Unequal: f.database.Unequal, Labels: map[uint32]string{}}
	for _, column := range t.tested {
		for text, label := range f.labels(column.Type) {
			words.Labels[label.oid()] = text
		}
	}
	for i, r := range tree {
		found := slices.IndexFunc(r.Indexes, func(index indexFact) bool {
			return t.servedBy(index, predicate.Parse(index.Predicate, index.Names, words))
		})
		switch {
		case found >= 0:
			t.indexes = append(t.indexes, r.Indexes[found])
			if i == 0 {
				t.plan.Index = uint32(r.Indexes[found].OID)
			}
		case !t.keys.IsList():
			return fmt.Errorf("no valid index of %s keeps (%s) unique at all times; run %s, or use `by` for a list", r.qualified(), strings.Join(identifiers(t.key), ", "), t.createIndex(r))
		case r.Kind == ordinaryTable && r.Partition:
			return fmt.Errorf("no valid index of %s serves the list, so a fill would scan or sort; run %s, and the same for each other partition, and last for the table",
				r.qualified(), t.createIndex(r))
		case r.Kind == ordinaryTable:
			return fmt.Errorf("no valid index of %s serves the list, so a fill would scan or sort; run %s", r.qualified(), t.createIndex(r))
		}
	}
	if t.plan.Index == 0 {
		var own []uint32
		for _, index := range t.indexes {
			own = append(own, uint32(index.OID))
		}
		slices.Sort(own)
		t.plan.PartIndexes = fill.PackOIDs(own)
	}
	return nil
}

func (t *table) servedBy(index indexFact, partial predicate.Predicate) bool {
	known := slices.Clone(t.plan.Where)
	for _, column := range t.key {
		known = append(known, fill.Condition{Name: column.Name, NotNull: true})
	}
	switch {
	case !partial.FollowsFrom(known):
		return false
	case index.Unique && len(leading(index.Columns, t.fixes)) == len(index.Columns):
		return true
	case !t.keys.IsList():
		return false
	}
	// Rows that are found under several values do not come in the list's order.
	searchable := t.narrows
	if t.keys.Limited {
		searchable = t.fixes
	}
	searched := leading(index.Columns, searchable)
	missesKey := slices.ContainsFunc(t.key, func(c columnFact) bool { return !slices.Contains(searched, c.Name) })
	filters := slices.ContainsFunc(t.tested, func(c columnFact) bool { return !slices.Contains(searched, c.Name) && !partial.Tests(c.Name) })
	return !missesKey && !filters && hasOrder(index.Columns[len(searched):], t.indexedOrder())
}

// leading returns the names of an index's columns, up to the first that fails a test.
func leading(columns []indexColumn, test func(name string) bool) (names []string) {
	for _, column := range columns {
		if !test(column.Name) {
			break
		}
		names = append(names, column.Name)
	}
	return names
}

// fixes reports whether a column has one value in all of an entry's rows.
func (t *table) fixes(column string) bool {
	return indexOf(t.key, column) >= 0 ||
		slices.ContainsFunc(t.plan.Where, func(c fill.Condition) bool { return c.Name == column && len(c.Values) == 1 && !c.Null })
}

// narrows reports whether a B-tree can search for the values that a column has in an entry's rows. It cannot for a value or else NULL.
func (t *table) narrows(column string) bool {
	return t.fixes(column) ||
		slices.ContainsFunc(t.plan.Where, func(c fill.Condition) bool { return c.Name == column && (len(c.Values) > 0) != c.Null })
}

// indexedOrder is the part of the order that an index must have. A list with max_rows is read whole, and is short enough to sort.
func (t *table) indexedOrder() []fill.SortColumn {
	if !t.keys.Limited {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.plan.Order[:len(t.sorted)]), func(c fill.SortColumn) bool { return t.fixes(c.Name) })
}

// hasOrder reports whether a scan of some columns, forward or backward, gives an order.
func hasOrder(columns []indexColumn, order []fill.SortColumn) bool {
	return len(columns) >= len(order) && slices.EqualFunc(columns[:len(order)], order, func(has indexColumn, want fill.SortColumn) bool {
		forward := columns[0].Descending == order[0].Descending
		return has.Name == want.Name && has.Sorts && (has.Descending == want.Descending) == forward
	})
}

// createIndex returns the statement that makes an index which serves the look-up.
func (t *table) createIndex(r relationFact) string {
	columns := identifiers(t.key)
	for _, column := range t.indexedOrder() {
		name := sqltext.Identifier(column.Name)
		if column.Descending {
			name += " DESC"
		}
		columns = append(columns, name)
	}
	kind := "UNIQUE INDEX"
	if t.keys.IsList() {
		kind = "INDEX"
	}
	sql, joint := fmt.Sprintf("CREATE %s %sON %s (%s)", kind, r.concurrently(), r.qualified(), strings.Join(columns, ", ")), " WHERE "
	for _, c := range t.plan.Where {
		sql, joint = sql+joint+c.Of(sqltext.Identifier(c.Name)), " AND "
	}
	return sql
}

func (r relationFact) qualified() sqltext.Relation {
	return sqltext.Relation{Schema: r.SchemaName, Name: r.Name}
}

// concurrently is the word that builds an index without holding up writers, where PostgreSQL has it.
func (r relationFact) concurrently() string {
	if r.Kind == partitionedTable {
		return ""
	}
	return "CONCURRENTLY "
}

// watched lists the indexes that the fact describes. A move to another tablespace invalidates only the index, and not its table.
func (r relationFact) watched() (ids []oid) {
	if r.Index != 0 {
		ids = append(ids, r.Index)
	}
	for _, index := range r.Indexes {
		ids = append(ids, index.OID)
	}
	return ids
}
