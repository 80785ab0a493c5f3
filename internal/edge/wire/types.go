package wire

import (
	"encoding/json"

	"github.com/freshet/freshet/internal/model/column"
)

// AppendTypes appends the frame that describes the rows of one table in the answers that follow.
func AppendTypes(dst []byte, table string, row column.Type) []byte {
	body, _ := json.Marshal(column.Type{Members: map[string]column.Type{table: row}}) // it holds only strings and numbers
	return append(appendHeader(dst, KindTypes, len(body)), body...)
}

// ParseTypes returns the types of rows by their tables' names.
func ParseTypes(body []byte) (map[string]column.Type, error) {
	var tables column.Type
	if json.Unmarshal(body, &tables) != nil {
		return nil, malformed("types")
	}
	return tables.Members, nil
}
