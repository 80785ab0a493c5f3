// Package row turns PostgreSQL's text output for a row into its JSON form.
//
// Fills and the stream both use it, on sessions with the same Settings, so a row is the same
// bytes whichever way it arrived and however its member is configured.
package row

import (
	"fmt"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/room"
)

// ErrTooLarge marks a row whose JSON form is over the limit.
var ErrTooLarge = fmt.Errorf("row is larger than %d bytes; leave its large columns out of the table's column list", origin.MaxRowBytes)

// Settings returns the session settings that pin text output. The caller may change the map.
func Settings() map[string]string {
	return map[string]string{
		"client_encoding":    "UTF8",
		"TimeZone":           "UTC",
		"DateStyle":          "ISO, MDY",
		"IntervalStyle":      "iso_8601",
		"extra_float_digits": "1",
		"bytea_output":       "hex",
		"lc_monetary":        "C",
		// These two decide how a regclass and its kin print. Unless it is named, the temporary schema comes first.
		"search_path":           "pg_catalog, pg_temp",
		"quote_all_identifiers": "off",
	}
}

// Form is how a value's text becomes JSON.
type Form string

// The forms. String serves every type that has no better one.
const (
	String    Form = ""
	Label     Form = "label"
	Bool      Form = "bool"
	Number    Form = "number"
	JSON      Form = "json"
	Timestamp Form = "timestamp"
	Bytes     Form = "bytes"
	Array     Form = "array"
	Object    Form = "object"
)

// Type describes a column's values.
type Type struct {
	Form Form `json:"form,omitempty"`
	// Element and Delimiter describe an Array. The delimiter is a comma unless set.
	Element   *Type `json:"element,omitempty"`
	Delimiter byte  `json:"delimiter,omitempty"`
	// Labels, which are sorted, are all that a Label may be. A new label costs no entry, and it can be
	// renamed before any probe has seen it. So a row must not be stored with one that is not known yet.
	Labels []string `json:"labels,omitempty"`
	// Fields describes an Object.
	Fields []Column `json:"fields,omitempty"`
}

// Column is a column of a table or a field of a composite type.
type Column struct {
	Name string `json:"name"`
	Type
}

// Encoder encodes rows of one shape. It is safe for concurrent use.
type Encoder struct {
	columns []Column
	// overhead is the size of a row beyond its values' text, if none needs escaping.
	overhead int
}

// NewEncoder returns an encoder whose objects have the given columns, in that order.
func NewEncoder(columns []Column) *Encoder {
	e := &Encoder{columns: columns, overhead: len("{}")}
	for _, column := range columns {
		e.overhead += len(column.Name) + len(`,"":null`)
	}
	return e
}

// LeftOut is the place of a column that Encode is to skip.
const LeftOut = -1

// Encode returns a new JSON object for a row. Column i is values[at[i]], and nil is NULL.
// The object's memory is added to kept. If there is no room for the work, the error is room.ErrFull.
func (e *Encoder) Encode(values [][]byte, at []int, kept *room.Room) ([]byte, error) {
	size := e.overhead
	for _, i := range at {
		if i != LeftOut {
			size += len(values[i])
		}
	}
	before, w := kept.Bytes(), writer{room: kept}
	w.out = w.allocate(min(size, origin.MaxRowBytes))
	w.put('{')
	for i, written := 0, 0; i < len(e.columns) && w.err == nil; i++ {
		if at[i] == LeftOut {
			continue
		}
		w.putLabel(written, e.columns[i].Name)
		written++
		if w.putValue(&e.columns[i].Type, item{text: values[at[i]]}); w.err != nil {
			w.err = fmt.Errorf("column %q: %w", e.columns[i].Name, w.err)
		}
	}
	if w.put('}'); w.err != nil {
		w.out = nil
	}
	kept.Shrink(before + cap(w.out))
	return w.out, w.err
}

// SoleMember takes the text of an array of one value, and returns what a column with that value adds to the end of a row.
func SoleMember(column Column, delimiter byte, array []byte) (string, error) {
	w := writer{}
	w.putLabel(1, column.Name)
	label := len(w.out)
	if w.putArray(&Type{Element: &column.Type, Delimiter: delimiter}, item{text: array}); w.err != nil {
		return "", w.err
	}
	return string(w.out[:label]) + string(w.out[label+len("["):len(w.out)-len("]")]), nil
}
