package node

import (
	"sync/atomic"

	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/protocol"
)

// rowTypes describes the tables' rows for Go clients, and remembers its last result.
type rowTypes struct {
	facts func() []protocol.Facts
	last  atomic.Pointer[describedFacts]
}

type describedFacts struct {
	facts  []protocol.Facts
	byPlan map[string]column.Type
	tables *column.Type
}

// tables returns the same pointer until some type changes.
func (r *rowTypes) tables() *column.Type {
	facts, last := r.facts(), r.last.Load()
	if last == nil {
		last = new(describedFacts)
	} else if len(facts) == len(last.facts) && (len(facts) == 0 || &facts[0] == &last.facts[0]) {
		return last.tables
	}
	next := &describedFacts{facts, map[string]column.Type{}, &column.Type{Members: map[string]column.Type{}}}
	for _, shard := range facts {
		for i := 0; shard.Catalog != nil && i < len(shard.Catalog.Tables); i++ {
			table := &shard.Catalog.Tables[i]
			row, known := last.byPlan[table.Plan]
			if !known {
				row = fill.RowType(table.Plan)
			}
			next.byPlan[table.Plan] = row
			if !row.Equal(next.tables.Members[table.Name]) {
				next.tables.Members[table.Name] = next.tables.Members[table.Name].Or(row)
			}
		}
	}
	if last.tables != nil && last.tables.Equal(*next.tables) {
		next.tables = last.tables
	}
	r.last.Store(next)
	return next.tables
}
