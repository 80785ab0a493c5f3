package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// addLookup turns a table that is keyed by its primary key into the look-up that was configured.
func (f *facts) addLookup(t *table, configured config.Table, columns []columnFact) error {
	t.primaryKey, t.plan.PrimaryKey = t.key, t.plan.Key
	t.key, t.plan.Key, t.keys.Key = nil, nil, nil
	t.plan.Limit, t.plan.MaxRows = configured.Limit, configured.MaxRows
	if t.keys.Entry == keyspace.SoleRow {
		t.plan.MaxRows, t.plan.Sole = 1, true
	}

	named := map[string]columnFact{}
	for _, column := range columns {
		named[column.Name] = column
	}
	for _, name := range configured.LookupColumns() {
		if named[name].Number == 0 {
			return fmt.Errorf("%s has no column %q; correct the look-up's `key`, `by`, `where` or `order`", t.plan.Relation, name)
		}
	}
	var key []int16
	for _, name := range configured.KeyColumns() {
		key = append(key, named[name].Number)
	}
	if err := f.addKey(t, key, columns); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(configured.Where)) {
		if err := f.addCondition(t, named[name], configured.Where[name]); err != nil {
			return err
		}
	}
	if !t.keys.IsList() {
		return nil
	}
	for _, key := range configured.Order {
		name, descending := key.Split()
		if err := f.addSortColumn(t, named[name], descending); err != nil {
			return err
		}
	}
	t.breakTies()
	return nil
}

func (f *facts) addCondition(t *table, column columnFact, stated config.Condition) error {
	if f.types[f.base(column.Type)].Kind == "c" {
		return fmt.Errorf("`where` tests column %q, whose type is a composite; store the test's result in a boolean column, and use that", column.Name)
	}
	c := fill.Condition{Name: column.Name, Number: uint16(column.Number), Null: stated.Null, NotNull: stated.NotNull}
	for _, value := range stated.Values {
		printed, err := f.printed(column, value)
		if err != nil {
			return fmt.Errorf("`where` compares column %q with %q, but %w", column.Name, value, err)
		}
		c.Values = append(c.Values, printed)
	}
	slices.Sort(c.Values)
	c.Values = slices.Compact(c.Values)
	if labels := f.labels(column.Type); len(labels) > 0 {
		for _, value := range c.Values {
			c.Labels = append(c.Labels, labels[value].oid())
		}
	}
	t.plan.Where, t.tested = append(t.plan.Where, c), append(t.tested, column)
	return nil
}

// printed returns a constant as the stream will have it. Only types whose equal values print alike in every session can be compared.
func (f *facts) printed(column columnFact, value string) (string, error) {
	if f.base(column.Type) == pgtype.BoolOID {
		truth, err := strconv.ParseBool(value)
		if err != nil {
			return "", errors.New("it is a boolean; write true or false")
		}
		return strconv.FormatBool(truth)[:1], nil
	}
	kind, _ := f.keyType(column) // zero if there is none
	switch kind {
	case keyspace.Enum:
		if f.labels(column.Type)[value] == "" {
			return "", fmt.Errorf("its type has no such label; use one of %q", f.types[column.Type].Labels)
		}
		return value, nil
	case keyspace.Int16, keyspace.Int32, keyspace.Int64, keyspace.Text, keyspace.UUID:
		spelled, err := kind.Spell(value)
		if err != nil {
			return "", fmt.Errorf("%w; correct it", err)
		}
		return spelled, nil
	default:
		return "", errors.New("only a boolean, an integer, a uuid, an enum or text with a deterministic collation can be compared; " +
			"store the test's result in a boolean column, and use that")
	}
}

// label is one version of an enum's label: its row's oid, a dot, and that row's xmin.
type label string

func (l label) oid() uint32 {
	text, _, _ := strings.Cut(string(l), ".")
	id, _ := strconv.ParseUint(text, 10, 32)
	return uint32(id)
}

// labels returns those of an enum by their text, and none for any other type.
func (f *facts) labels(id oid) map[string]label {
	labels := map[string]label{}
	for i, version := range f.used[id].Labels {
		labels[f.types[id].Labels[i]] = label(version)
	}
	return labels
}

// bytewise is the oid of collation "C".
const bytewise = 950

// addSortColumn takes only a column that a node sorts just as PostgreSQL does.
func (f *facts) addSortColumn(t *table, column columnFact, descending bool) error {
	kind, sortable := keyTypes[f.base(column.Type)]
	name := sqltext.Identifier(column.Name)
	switch {
	case !sortable:
		return fmt.Errorf("`order` has column %q, of type %s; order by an integer, date, timestamp, timestamptz, uuid, bytea or text", column.Name, f.types[f.base(column.Type)].Name)
	case kind == keyspace.Text && column.Collation != bytewise:
		return fmt.Errorf("`order` has column %q, whose collation only the database can follow; run ALTER TABLE %s ALTER %s TYPE text COLLATE \"C\", which locks the table",
			column.Name, t.plan.Relation, name)
	case !column.NotNull:
		return fmt.Errorf("`order` has column %q, which may be NULL; run ALTER TABLE %s ALTER %s SET NOT NULL, which locks the table", column.Name, t.plan.Relation, name)
	}
	sort := fill.SortColumn{KeyColumn: fill.KeyColumn{Name: column.Name, Type: kind, Number: uint16(column.Number)}, Descending: descending}
	t.plan.Order, t.sorted = append(t.plan.Order, sort), append(t.sorted, column)
	return nil
}

// hideUncached keeps the values of columns that are not cached out of a look-up's entries, which then cannot be edited.
func (f *facts) hideUncached(t *table) {
	uncached := func(c columnFact) bool { return indexOf(t.columns, c.Name) < 0 && indexOf(t.key, c.Name) < 0 }
	t.plan.Bare = t.keys.IsEdited() && slices.ContainsFunc(slices.Concat(t.primaryKey, t.sorted), uncached)
}

// checkIdentity reports a relation whose updates and deletes would not say which entry their row has left.
func (f *facts) checkIdentity(spec config.Spec, t *table, tree []relationFact) error {
	for _, r := range tree {
		for _, column := range t.key {
			if f.keys[r.OID].find(column.Name).Identity {
				continue
			}
			fix := f.identityFix(spec, tree[0], r)
			return fmt.Errorf("the replica identity of %s lacks column %q, so the log does not have its old values; %s", r.qualified(), column.Name, fix)
		}
	}
	return nil
}

func identifiers(columns []columnFact) (names []string) {
	for _, column := range columns {
		names = append(names, sqltext.Identifier(column.Name))
	}
	return names
}
