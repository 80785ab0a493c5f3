package stream

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/postgres/row"
)

// schema is a catalog made ready for decoding. It is immutable.
type schema struct {
	catalog *origin.Catalog
	// tables are those that are Followed.
	tables []*table
	// places has an element for every relation in the catalog, which is empty if none is served from it.
	places map[uint32][]place
	// listed says that some table's plan is Listed.
	listed bool
}

type table struct {
	*origin.Table
	plan    fill.Plan
	encoder *row.Encoder
	// id and rank make those parts of a list's rows.
	id, rank list.Order
}

// place is a relation's part in one table.
type place struct {
	table               *table
	keyAt, primaryKeyAt []int
}

func newSchema(catalog *origin.Catalog) (*schema, error) {
	s := &schema{catalog: catalog, places: map[uint32][]place{}}
	for i := 0; catalog != nil && i < len(catalog.Tables); i++ {
		t := &table{Table: &catalog.Tables[i]}
		if t.Followed() {
			if err := json.Unmarshal([]byte(t.Plan), &t.plan); err != nil {
				return nil, fmt.Errorf("read the plan of table %s: %w", t.Name, err)
			}
			t.encoder, s.tables = t.plan.Encoder(), append(s.tables, t)
			t.id, t.rank = t.plan.Orders()
			s.listed = s.listed || t.plan.Listed
		}
		for _, r := range t.Relations {
			places := s.places[r.OID]
			if t.Followed() {
				places = append(places, place{t, r.KeyAt, r.PrimaryKeyAt})
			}
			s.places[r.OID] = places
		}
	}
	return s, nil
}

// relation is the member's last description of a table or partition, and how one schema reads it.
type relation struct {
	description
	boundTo  *schema
	bindings []binding
}

// binding reads a relation's tuples as rows of one table.
type binding struct {
	table *table
	// key and row say where in a tuple each key column and each cached column is. Row is nil if
	// only keys can be read, and key too if nothing can.
	key, row []int
	// where does the same for a look-up's conditions, and id and rank for the primary key and order that edits need.
	where, id, rank []int
	// guessed says that the relation is not known to be part of the table.
	guessed bool
}

// bind matches a description, which is of the moment of the write, with the schema, which may be
// older or newer. Names can be swapped and swapped back, so the key must be in its known place too.
// Values go by name alone, since the keeper drops them if the catalog has changed at all.
func (s *schema) bind(d description) (bindings []binding) {
	places, known := s.places[d.oid]
	for _, p := range places {
		b := binding{table: p.table}
		if slices.Equal(d.findKey(p.table.plan.Key), p.keyAt) {
			b.key = p.keyAt
		}
		// A change that is published as the parent's may be to a partition that no longer counts.
		if plan := &p.table.plan; !plan.Partitioned || d.oid != plan.OID {
			b.findValues(d, p)
		}
		bindings = append(bindings, b)
	}
	for _, t := range s.tables {
		// A relation that the catalog lacks may be a partition that is newer than it.
		if key := d.findKey(t.plan.Key); !known && t.plan.Partitioned && key != nil {
			bindings = append(bindings, binding{table: t, key: key, guessed: true})
		}
	}
	return bindings
}

func (d description) find(name string) int {
	return slices.IndexFunc(d.columns, func(c column) bool { return c.name == name })
}

// findKey returns nil unless all of a key is in the replica identity.
func (d description) findKey(key []fill.KeyColumn) (at []int) {
	for _, column := range key {
		i := d.find(column.Name)
		if i < 0 || !d.columns[i].identity && !flaw.On(flaw.MissingOld) {
			return nil
		}
		at = append(at, i)
	}
	return at
}

// findValues lets the binding read more than keys, if the relation has every column that this takes.
func (b *binding) findValues(d description, p place) {
	plan := &p.table.plan
	var cached, where, id, rank []int
	for _, column := range plan.Columns {
		cached = append(cached, d.find(column.Name))
	}
	for _, condition := range plan.Where {
		where = append(where, d.find(condition.Name))
	}
	for _, column := range plan.Order {
		rank = append(rank, d.find(column.Name))
	}
	if slices.Contains(slices.Concat(cached, where, rank), -1) {
		return
	}
	if p.table.IsEdited() {
		id = d.findKey(plan.PrimaryKey)
		if id == nil || !slices.Equal(id, p.primaryKeyAt) {
			return // a row could change its primary key unseen, and be in its list twice
		}
	}
	b.row, b.where, b.id, b.rank = cached, where, id, rank
}
