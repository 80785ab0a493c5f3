package stream

import (
	"encoding/json"
	"fmt"
	"slices"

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
}

type table struct {
	*origin.Table
	plan    fill.Plan
	encoder *row.Encoder
}

// place is a relation's part in one table.
type place struct {
	table *table
	keyAt []int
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
		}
		for _, r := range t.Relations {
			places := s.places[r.OID]
			if t.Followed() {
				places = append(places, place{t, r.KeyAt})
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
		if slices.Equal(d.findKey(p.table), p.keyAt) {
			b.key = p.keyAt
		}
		// A change that is published as the parent's may be to a partition that no longer counts.
		if plan := &p.table.plan; !plan.Partitioned || d.oid != plan.OID {
			b.row = d.findRow(plan)
		}
		bindings = append(bindings, b)
	}
	for _, t := range s.tables {
		// A relation that the catalog lacks may be a partition that is newer than it.
		if key := d.findKey(t); !known && t.plan.Partitioned && key != nil {
			bindings = append(bindings, binding{table: t, key: key, guessed: true})
		}
	}
	return bindings
}

func (d description) find(name string) int {
	return slices.IndexFunc(d.columns, func(c column) bool { return c.name == name })
}

// findKey returns nil unless all of a table's key is in the replica identity.
func (d description) findKey(t *table) (at []int) {
	for _, column := range t.plan.Key {
		i := d.find(column.Name)
		if i < 0 || !d.columns[i].identity {
			return nil
		}
		at = append(at, i)
	}
	return at
}

// findRow returns nil unless every cached column is there.
func (d description) findRow(plan *fill.Plan) (at []int) {
	for _, column := range plan.Columns {
		at = append(at, d.find(column.Name))
	}
	if slices.Contains(at, -1) {
		return nil
	}
	return at
}
