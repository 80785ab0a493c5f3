package codec

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Nodes of neighbouring releases have different fields. Those that agree in name and kind are the same, in whatever order.
//
//   - A field that the sender lacks is zero.
//   - A field that the receiver lacks is passed over if it is zero, or if the sender tags it `codec:"ignorable"`.
//   - Any other makes the value an UnknownField. It might say "this row is only a part", and so change what the rest means.

// Schema names the fields of a type, in the order in which they are encoded. It is JSON, which every release must be able to read.
type Schema []byte

// kindName is that of a reflect.Kind, or "bytes".
type kindName string

// field describes a step.
type field struct {
	// Name has a dot before each struct field on the way from the nearest slice, array or pointer.
	Name      string   `json:"name,omitempty"`
	Kind      kindName `json:"kind"`
	Ignorable bool     `json:"ignorable,omitempty"`
	// Length is an array's, and Of has the fields of an element.
	Length int     `json:"length,omitempty"`
	Of     []field `json:"of,omitempty"`
}

// shape is all that one must know of a kind to find the end of a value.
type shape uint8

const (
	noShape shape = iota
	oneByte
	varint
	countedBytes
	// countedElements are also a pointer's, which has none or one.
	countedElements
	fixedElements
)

func (k kindName) shape() shape {
	switch k {
	case "bool", "int8", "uint8":
		return oneByte
	case "int", "int16", "int32", "int64", "uint16", "uint32", "uint64", "float32", "float64":
		return varint
	case "string", "bytes":
		return countedBytes
	case "ptr", "slice":
		return countedElements
	case "array":
		return fixedElements
	}
	return noShape
}

var errSchema = errors.New("cannot read the description of the messages")

// From returns a Reader for a sender with that schema.
func (c *Codec[T]) From(sender Schema) (Reader[T], error) {
	if bytes.Equal(sender, c.Schema) {
		return c.Reader, nil
	}
	var fields []field
	if json.Unmarshal(sender, &fields) != nil || !wellFormed(fields) {
		return Reader[T]{}, errSchema
	}
	return Reader[T]{c.plan.reading(fields)}, nil
}

// wellFormed fields take at least a byte each, which bounds the work that an input can cause.
func wellFormed(fields []field) bool {
	return len(fields) > 0 && !slices.ContainsFunc(fields, field.malformed)
}

func (f field) malformed() bool {
	switch f.Kind.shape() {
	case noShape:
		return true
	case countedElements:
		return !wellFormed(f.Of)
	case fixedElements:
		return f.Length <= 0 || !wellFormed(f.Of)
	}
	return false
}

func (f field) matches(own step) bool {
	return f.Name == own.field.Name && f.Kind == own.field.Kind && f.Length == own.field.Length
}

// reading returns the steps in a sender's order. Offsets and sizes are always the receiver's own, so no schema can lead outside a value.
func (p *plan) reading(sent []field) *plan {
	next, unsent := *p, slices.Clone(p.steps)
	next.steps = nil
	for _, f := range sent {
		s := step{kind: unknownKind, field: &f}
		if i := slices.IndexFunc(unsent, f.matches); i >= 0 {
			s = unsent[i]
			unsent = slices.Delete(unsent, i, i+1)
		}
		if s.elem != nil {
			s.elem = s.elem.reading(f.Of)
		}
		next.steps = append(next.steps, s)
	}
	next.partial = len(unsent) > 0
	return &next
}

// skip passes over a field, and reports whether it was other than zero.
func (d *Decoder) skip(f *field) (set bool) {
	elements := f.Length
	switch f.Kind.shape() {
	case oneByte:
		return d.byte() != 0
	case varint:
		return d.unsigned() != 0
	case countedBytes:
		return len(d.counted()) > 0
	case countedElements:
		elements = d.length()
		set = elements > 0
	}
	for ; elements > 0 && !d.short; elements-- {
		for i := range f.Of {
			set = d.skip(&f.Of[i]) || set
		}
	}
	return set
}

func (p *plan) fields() (fields []field) {
	for _, s := range p.steps {
		fields = append(fields, *s.field)
	}
	return fields
}

// Fields lists each field's path and kind, in sorted lines that are equal where fields match.
func (c *Codec[T]) Fields() []string {
	return slices.Sorted(maps.Keys(lines("", c.plan.fields(), func(string) bool { return true })))
}

// Needed lists the fields that a receiver with only the known Fields cannot pass over.
func (c *Codec[T]) Needed(known []string) (needed []string) {
	isKnown := func(line string) bool { return slices.Contains(known, line) }
	for line, f := range lines("", c.plan.fields(), isKnown) {
		if !f.Ignorable && !isKnown(line) {
			needed = append(needed, line)
		}
	}
	return needed
}

// lines describes some fields, and the parts of those that it may enter.
func lines(path string, fields []field, enter func(line string) bool) map[string]field {
	all := map[string]field{}
	for _, f := range fields {
		line := fmt.Sprint(strings.TrimPrefix(path+f.Name, "."), " ", f.Kind)
		if f.Length > 0 {
			line += fmt.Sprint(" of ", f.Length)
		}
		inner := path + f.Name
		if f.Kind != "ptr" {
			inner += "[]"
		}
		if all[line] = f; enter(line) {
			maps.Copy(all, lines(inner, f.Of, enter))
		}
	}
	return all
}
