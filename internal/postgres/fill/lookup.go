package fill

import (
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// Selection says which of the rows that have a key are in its entry, and in what order. It is zero for a plain table.
// None of its columns need be among the cached ones.
type Selection struct {
	// PrimaryKey tells apart the rows that have one key.
	PrimaryKey []KeyColumn `json:"primary_key,omitempty"`
	// Index is the oid of the index that keeps a row's key unique, or that serves a list. It is zero for a list
	// of a partitioned table whose partitions have only indexes of their own.
	Index uint32 `json:"index,omitempty"`
	// PartIndexes then has those, from PackOIDs.
	PartIndexes []byte `json:"part_indexes,omitempty"`
	// Where has the conditions that a row must all meet.
	Where []Condition `json:"where,omitempty"`
	// Order is a list's total order: the configured columns, and then the rest of the primary key. It leaves out the key's own
	// columns, so it is empty if they include the primary key. An index has the configured part only if there is a Limit.
	Order []SortColumn `json:"order,omitempty"`
	// A list has one of these two. It is cut off after Limit rows, and is an error with more than MaxRows.
	Limit   int `json:"limit,omitempty"`
	MaxRows int `json:"max_rows,omitempty"`
	// Sole says that the entry is a keyspace.SoleRow, which is read as a list of at most one.
	Sole bool `json:"sole,omitempty"`
	// Bare says that an entry has only what a read returns, since its rows' IDs or Ranks would show a column that is not cached.
	// A write removes such an entry.
	Bare bool `json:"bare,omitempty"`
}

// ReadsAsList is true of a list, and of a sole row.
func (s Selection) ReadsAsList() bool { return s.Limit > 0 || s.MaxRows > 0 }

// indexes returns the oids of those without which a fill would scan.
func (s Selection) indexes() []uint32 {
	if s.Index != 0 {
		return []uint32{s.Index}
	}
	return unpackOIDs(s.PartIndexes)
}

// Condition is a test of one column.
type Condition struct {
	Name   string `json:"name"`
	Number uint16 `json:"n"`
	// Values pass. They are spelled as PostgreSQL prints them.
	Values []string `json:"values,omitempty"`
	// Null says that NULL passes, and NotNull that all else does.
	Null    bool `json:"null,omitempty"`
	NotNull bool `json:"not_null,omitempty"`
	// Labels has, for an enum, the oid of each of Values. A prepared statement keeps the oid that a label had when it was parsed.
	Labels []uint32 `json:"labels,omitempty"`
}

// Passes tests a value, given as PostgreSQL prints it.
func (c Condition) Passes(text []byte, null bool) bool {
	if null {
		return c.Null
	}
	return c.NotNull || slices.ContainsFunc(c.Values, func(value string) bool { return value == string(text) })
}

// SQL is the same test of a row named t. Its values are constants, so that a partial index can serve it.
func (c Condition) SQL() string { return c.Of("t." + sqltext.Identifier(c.Name)) }

// Of is that test of a column, given in SQL.
func (c Condition) Of(column string) string {
	var tests, values []string
	for _, value := range c.Values {
		values = append(values, sqltext.Literal(value))
	}
	if values != nil {
		tests = append(tests, column+" IN ("+strings.Join(values, ", ")+")")
	}
	if c.Null {
		tests = append(tests, column+" IS NULL")
	}
	if c.NotNull {
		tests = append(tests, column+" IS NOT NULL")
	}
	return "(" + strings.Join(tests, " OR ") + ")"
}

// SortColumn is one step of an order. It is never NULL. Integers and times go by value, and the rest, an enum's labels too, by their bytes.
type SortColumn struct {
	KeyColumn
	Descending bool `json:"descending,omitempty"`
}

// SQL is the column's part of an ORDER BY, for a row named t.
func (c SortColumn) SQL() string {
	sql := "t." + sqltext.Identifier(c.Name)
	if c.Type == keyspace.Enum {
		sql = "format('%s', " + sql + ")"
	}
	if c.Type == keyspace.Enum || c.Type == keyspace.Text {
		sql += ` COLLATE "C"`
	}
	if c.Descending {
		sql += " DESC"
	}
	return sql
}

// Orders returns what makes a list.Row's ID from the columns of PrimaryKey, and its Rank from those of Order.
// Fills and the stream both use them, so a list is the same bytes whichever way its rows arrived.
func (s Selection) Orders() (id, rank list.Order) {
	for _, column := range s.PrimaryKey {
		id = append(id, list.Column{Type: column.Type})
	}
	for _, column := range s.Order {
		rank = append(rank, list.Column{Type: column.Type, Descending: column.Descending})
	}
	return id, rank
}
