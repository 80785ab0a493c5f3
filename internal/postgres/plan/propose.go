package plan

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// No catalog says how long a list is, so these are only a start.
const startingLimit, startingMaxRows = 20, 100

// propose lists the reads that a relation's indexes suggest. Base says where its rows lie.
func propose(r relation, base config.Table) []*Way {
	base.Columns = r.allColumns() // Without a list, a private column that a migration adds would be served too.
	primary, first := r.primaryKey(), base
	if base.RouteBy != "" && !slices.Contains(primary, base.RouteBy) {
		first.Key = slices.Concat([]string{base.RouteBy}, primary)
	}
	ways := []*Way{{How: "a row by primary key" + listed(primary), table: first}}
	if first.IsLookup() {
		ways[0].How = describe(first)
	}
	for _, i := range r.Indexes {
		where, restated := r.where(i)
		switch how := "by index " + sqltext.Identifier(i.Name); {
		case !i.BTree:
			ways = append(ways, &Way{How: how, Lacks: "it is not a B-tree"})
		case slices.Contains(i.Columns, 0):
			ways = append(ways, &Way{How: how, Lacks: "it has an expression; store the result in a column, and index that"})
		case !restated:
			ways = append(ways, &Way{How: how, Lacks: "its condition is no short list of values for each column; write the look-up's `where` yourself, or store the result in a boolean column"})
		default:
			base.Where = where
			ways = withNew(ways, lookups(r, i, base))
		}
	}
	return ways
}

func withNew(ways []*Way, lookups []config.Table) []*Way {
	for _, t := range lookups {
		if !slices.ContainsFunc(ways, func(w *Way) bool { return w.table.Selection() == t.Selection() }) {
			ways = append(ways, &Way{How: describe(t), table: t})
		}
	}
	return ways
}

// lookups returns those that an index seems to be for. One that ends with a time is for the newest rows.
func lookups(r relation, i index, base config.Table) (tables []config.Table) {
	columns, primary := r.names(i.Columns), r.primaryKey()
	hasPrimary := !slices.ContainsFunc(primary, func(name string) bool { return !slices.Contains(columns, name) })
	if i.Unique && !hasPrimary {
		row := base
		row.Key = columns
		tables = append(tables, row)
	}
	breaksTies := !i.Unique && len(primary) == 1 && columns[len(columns)-1] == primary[0]
	if breaksTies && len(columns) > 1 {
		columns = columns[:len(columns)-1]
	}
	list, others, last := base, columns[:len(columns)-1], columns[len(columns)-1]
	switch {
	case r.column(last).isTime():
		list.By, list.Order, list.Limit = others, []config.SortKey{config.SortKey(last + " desc")}, startingLimit
	case i.Unique:
		list.By, list.MaxRows = others, startingMaxRows
	default:
		list.By, list.MaxRows = columns, startingMaxRows
	}
	hasOneRow := slices.ContainsFunc(r.Indexes, func(other index) bool {
		return other.Unique && other.Predicate == "" && slices.Equal(r.names(other.Columns), list.By)
	})
	if len(list.By) > 0 && !hasOneRow {
		tables = append(tables, list)
	}
	return tables
}

func describe(t config.Table) string {
	how := "a row by" + listed(t.Key)
	if len(t.By) > 0 {
		how = "a list by" + listed(t.By)
	}
	if len(t.Where) > 0 {
		how += " where " + whereText(t.Where)
	}
	if len(t.Order) > 0 {
		how += ", latest " + t.OrderColumns()[0] + " first"
	}
	return how
}

func listed(columns []string) string {
	if len(columns) == 0 {
		return ""
	}
	return " (" + strings.Join(columns, ", ") + ")"
}

// names gives out the prefixes of keys.
type names map[string]bool

var awkward = regexp.MustCompile(`[^\pL\pN_]+`)

func (taken names) take(words ...string) string {
	stem := fmt.Sprintf("%.100s", awkward.ReplaceAllString(strings.Join(words, "_"), "_"))
	name := stem
	for n := 2; taken[name]; n++ {
		name = fmt.Sprint(stem, "_", n)
	}
	taken[name] = true
	return name
}

// nameWays serves the tables themselves first, so that no look-up takes a table's name.
func nameWays(tables []*Table) {
	taken := names{}
	for _, t := range tables {
		words := []string{t.Schema, t.Name}
		if t.Schema == "public" {
			words = words[1:]
		}
		t.Ways[0].name(taken.take(words...), t.Relation)
	}
	for _, t := range tables {
		for _, w := range t.Ways[1:] {
			if w.table.IsLookup() {
				w.name(taken.take(append([]string{t.Ways[0].table.Name, "by"}, w.table.KeyColumns()...)...), t.Relation)
			}
		}
	}
}

func (w *Way) name(name string, of sqltext.Relation) {
	w.table.Name = name
	switch of {
	case sqltext.ParseRelation(name):
	case sqltext.ParseRelation(of.Name):
		w.table.Relation = of.Name
	default:
		w.table.Relation = of.String()
	}
	w.Entry = tableText(w.table)
}
