package config

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

const (
	// MaxListRows is the highest limit or max_rows.
	MaxListRows = 1000
	// maxLookupColumns is how many columns an index can have.
	maxLookupColumns = 32
)

// Entry says what the table's keys lead to.
func (t Table) Entry() keyspace.Entry {
	switch {
	case len(t.By) > 0:
		return keyspace.List
	case len(t.Key) > 0 && len(t.Where) > 0:
		return keyspace.SoleRow
	case len(t.Key) > 0:
		return keyspace.UniqueRow
	}
	return keyspace.PrimaryRow
}

// IsLookup reports whether the table names its key's columns.
func (t Table) IsLookup() bool { return t.Entry() != keyspace.PrimaryRow }

// HasLookups reports whether any table is one.
func (s Spec) HasLookups() bool { return slices.ContainsFunc(s.Tables, Table.IsLookup) }

// KeyColumns returns the columns of a look-up's key, and none for a plain table.
func (t Table) KeyColumns() []string { return slices.Concat(t.Key, t.By) }

// LookupColumns returns all the columns that a look-up names, some perhaps twice.
func (t Table) LookupColumns() []string {
	return slices.Concat(t.KeyColumns(), slices.Sorted(maps.Keys(t.Where)), t.OrderColumns())
}

// MostRows is the most rows that a list can have, and zero for any other table.
func (t Table) MostRows() int { return max(t.Limit, t.MaxRows) }

// SameRelation reports whether two tables are read from one relation.
func (t Table) SameRelation(other Table) bool { return t.relation() == other.relation() }

func (t Table) relation() sqltext.Relation {
	if t.Relation == "" {
		return sqltext.ParseRelation(t.Name)
	}
	return sqltext.ParseRelation(t.Relation)
}

// Selection stands for the way in which a key picks rows of the relation. It is empty for a plain table.
func (t Table) Selection() string {
	if !t.IsLookup() {
		return ""
	}
	text, _ := json.Marshal(Table{Key: t.Key, By: t.By, Where: t.Where, Order: t.Order, Limit: t.Limit}) // it always encodes
	return string(text)
}

// SortKey is a column's name, which " desc" or " asc" may follow.
type SortKey string

// Split returns the column and its direction.
func (k SortKey) Split() (column string, descending bool) {
	text := string(k)
	space := strings.LastIndexByte(text, ' ')
	direction := strings.ToLower(text[space+1:])
	if space < 0 || direction != "asc" && direction != "desc" {
		return text, false
	}
	return strings.TrimRight(text[:space], " "), direction == "desc"
}

// OrderColumns returns the columns of Order.
func (t Table) OrderColumns() (columns []string) {
	for _, key := range t.Order {
		column, _ := key.Split()
		columns = append(columns, column)
	}
	return columns
}

func (d *document) stated(setting string) bool {
	_, stated := d.lines[setting]
	return stated
}

// lookup checks the settings that make a table a look-up.
func (d *document) lookup(setting string, t Table) {
	d.lookupColumns(setting+".key", t.Key)
	d.lookupColumns(setting+".by", t.By)
	d.lookupColumns(setting+".order", t.OrderColumns())
	switch {
	case len(t.Key) > 0 && len(t.By) > 0:
		d.fail(setting, "has both key and by; keep key for one row by unique columns, or by for a list of rows")
	case len(t.By) > 0:
		d.list(setting, t)
	default:
		for _, key := range []string{"order", "limit", "max_rows"} {
			if d.stated(setting + "." + key) {
				d.fail(setting+"."+key, "applies only to a list; name the list's columns under by, or remove it")
			}
		}
	}
	if !t.IsLookup() && len(t.Where) > 0 {
		d.fail(setting+".where", "applies only to a look-up; name its columns under key or by, even if they are the primary key's")
	}
}

func (d *document) lookupColumns(setting string, columns []string) {
	if d.stated(setting) && (len(columns) == 0 || len(columns) > maxLookupColumns) {
		d.fail(setting, fmt.Sprintf("must list 1 to %d columns", maxLookupColumns))
		return
	}
	for i, column := range columns {
		if !isColumnName(column) || slices.Contains(columns[:i], column) {
			d.fail(indexed(setting, i), fmt.Sprintf("%q is no column's name, or is listed twice", column))
		}
	}
}

func isColumnName(name string) bool { return name != "" && !strings.ContainsRune(name, 0) }

func (d *document) list(setting string, t Table) {
	limited, capped := d.stated(setting+".limit"), d.stated(setting+".max_rows")
	bound := setting + ".max_rows"
	if limited {
		bound = setting + ".limit"
	}
	switch {
	case limited == capped:
		d.fail(setting, "a list needs just one bound: max_rows, if more rows are an error, or order and limit, for the first rows of many")
	case t.MostRows() < 1 || t.MostRows() > MaxListRows:
		d.fail(bound, fmt.Sprintf("must be from 1 to %d rows", MaxListRows))
	case limited && len(t.Order) == 0:
		d.fail(bound, "needs an order that says which rows come first, such as order: [created_at desc]")
	}
	for i, column := range t.OrderColumns() {
		if slices.Contains(t.By, column) {
			d.fail(indexed(setting+".order", i), fmt.Sprintf("%q is under by, so it is the same in all of a list's rows; remove it here", column))
		}
	}
}

// affordable refuses a list whose one fill would take more of a shard's origin limit than a read can wait for.
func (d *document) affordable(spec Spec) {
	const leastFills = 4 // in a second
	for i, t := range spec.Tables {
		permits := keyspace.Permits(t.MostRows())
		poor := slices.IndexFunc(spec.Shards, func(s Shard) bool { return permits > max(1, s.OriginLimit/leastFills) })
		if poor >= 0 && t.MostRows() <= MaxListRows {
			d.fail(indexed("tables", i), fmt.Sprintf("a list of %d rows counts as %d keys, which is too much for shard %d; lower the list's bound, or raise origin_limit to %d",
				t.MostRows(), permits, poor, permits*leastFills))
		}
	}
}

// shareRouting gives each look-up the placement that the other tables of its relation state, since a row lies on one shard.
// A plain table takes nothing, so that adding a look-up never changes a table that is being served.
func (d *document) shareRouting(tables []Table, shards int) {
	share(d, tables, "route_by", func(t *Table) *string { return &t.RouteBy })
	share(d, tables, "routing", func(t *Table) *TableRouting { return &t.Routing })
	share(d, tables, "interlock", func(t *Table) *Interlock { return &t.Interlock })
	share(d, tables, "reference", func(t *Table) **Reference { return &t.Reference })
	for i, t := range tables {
		if shards > 1 && t.spansShards() {
			d.fail(indexed("tables", i), fmt.Sprintf("its key lacks %q, by which %s is routed, so its rows could be on any shard; "+
				"add that column to the key, or keep a link table that is routed by %q", t.RouteBy, t.Relation, t.KeyColumns()[0]))
		}
	}
}

func (t Table) spansShards() bool {
	return t.IsLookup() && t.RouteBy != "" && !slices.Contains(t.KeyColumns(), t.RouteBy)
}

func share[Value any](d *document, tables []Table, key string, field func(*Table) *Value) {
	setting := func(i int) string { return indexed("tables", i) + "." + key }
	first := map[sqltext.Relation]int{}
	for i, t := range tables {
		earlier, found := first[t.relation()]
		outranks := found && tables[earlier].IsLookup() && !t.IsLookup()
		if d.stated(setting(i)) && (!found || outranks) {
			first[t.relation()] = i
		}
	}
	for i, t := range tables {
		source, found := first[t.relation()]
		own, shared := field(&tables[i]), field(&tables[source])
		switch {
		case !found || reflect.DeepEqual(own, shared):
		case !t.IsLookup() && !tables[source].IsLookup():
		case t.IsLookup() && !d.stated(setting(i)):
			*own = *shared
		case key == "route_by" && t.RouteBy == "":
			// Only the database knows the primary key's first column.
		default:
			d.fail(setting(i), fmt.Sprintf("differs from that of %s, which has the same rows; give both the same", tables[source].Name))
		}
	}
}
