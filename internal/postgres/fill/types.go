package fill

import (
	"encoding/json"

	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/postgres/row"
)

// RowType describes the rows that a plan gives. It says nothing for a table that has no plan.
func RowType(plan string) column.Type {
	var p struct{ Columns []row.Column }
	if json.Unmarshal([]byte(plan), &p) != nil {
		return column.Type{}
	}
	return describe(row.Type{Form: row.Object, Fields: p.Columns})
}

func describe(t row.Type) column.Type {
	switch t.Form {
	case row.Bytes:
		return column.Type{Kinds: column.Bytes}
	case row.JSON:
		return column.Type{Kinds: column.JSON}
	case row.Array:
		return describe(*t.Element)
	case row.Object:
		members := map[string]column.Type{}
		for _, field := range t.Fields {
			members[field.Name] = describe(field.Type)
		}
		return column.Type{Members: members}
	default:
		return column.Type{Kinds: column.Plain}
	}
}
