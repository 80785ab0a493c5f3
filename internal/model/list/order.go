package list

import (
	"errors"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// errUnordered does not quote the value, which would put it in the log.
var errUnordered = errors.New("a column of a list's order or primary key is NULL, or is not of its type")

// Order is some columns by which rows are compared.
type Order []Column

// Column is one column of an Order.
type Column struct {
	Type       keyspace.KeyType
	Descending bool
}

// Append appends bytes that compare as their row does. PostgreSQL's text for column i is values[at[i]], and nil is NULL.
func (o Order) Append(dst []byte, values [][]byte, at []int) ([]byte, error) {
	for i, column := range o {
		text, start := values[at[i]], len(dst)
		var err error
		dst, err = column.Type.AppendSortable(dst, string(text))
		if err != nil || text == nil {
			return nil, errUnordered
		}
		for j := start; column.Descending && j < len(dst); j++ {
			dst[j] = ^dst[j]
		}
	}
	return dst, nil
}
