// Package row turns PostgreSQL's text output for a row into its JSON form.
//
// Fills and the stream both use it, on sessions with the same Settings, so a row is the same
// bytes whichever way it arrived and however its member is configured.
package row

import (
	"fmt"

	"github.com/freshet/freshet/internal/model/origin"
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
		"search_path":        "pg_catalog",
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
	// labels holds each column's quoted name and colon, after a comma for all but the first.
	labels [][]byte
	// overhead is the size of a row beyond its values' text, if none needs escaping.
	overhead int
}

// NewEncoder returns an encoder whose objects have the given columns, in that order.
func NewEncoder(columns []Column) *Encoder {
	e := &Encoder{columns: columns, overhead: len("{}")}
	for i, column := range columns {
		label := appendLabel(nil, i, column.Name)
		e.labels = append(e.labels, label)
		e.overhead += len(label) + len("null")
	}
	return e
}

// Encode returns a new JSON object for a row. Column i is values[at[i]], and nil is NULL.
func (e *Encoder) Encode(values [][]byte, at []int) ([]byte, error) {
	size := e.overhead
	for _, i := range at {
		size += len(values[i])
	}
	out := append(make([]byte, 0, min(size, origin.MaxRowBytes)), '{')
	for i := range e.columns {
		var err error
		if out, err = e.columns[i].append(append(out, e.labels[i]...), values[at[i]]); err != nil {
			return nil, fmt.Errorf("column %q: %w", e.columns[i].Name, err)
		}
		if len(out) >= origin.MaxRowBytes {
			return nil, ErrTooLarge
		}
	}
	return append(out, '}'), nil
}

// SoleMember takes the text of an array of one value, and returns what a column with that value adds to the end of a row.
func SoleMember(column Column, delimiter byte, array []byte) (string, error) {
	list, err := (&Type{Form: Array, Element: &column.Type, Delimiter: delimiter}).append(nil, array)
	if err != nil {
		return "", err
	}
	return string(append(appendLabel(nil, 1, column.Name), list[len("["):len(list)-len("]")]...)), nil
}

func appendLabel(dst []byte, index int, name string) []byte {
	if index > 0 {
		dst = append(dst, ',')
	}
	return append(appendString(dst, []byte(name)), ':')
}
