// Package codec turns the messages between nodes into bytes and back.
//
// A message's fields follow each other with no names or tags: numbers as varints, and strings,
// slices and pointers after a length. The steps are worked out once from the type, and a new field needs no code here.
// The names travel once, in a Schema, by which a receiver with other fields works out its own steps.
//
// A field tagged `codec:"borrowed"` is decoded without allocating: a string or bytes point into the
// input, and a slice or pointer into memory that the Decoder reuses. So is one tagged `codec:"borrowable"`, where it
// is part of what such a one points to. Every other field is the receiver's to keep, wherever it is.
package codec

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// Codec encodes and decodes values of one type. It is safe for concurrent use.
type Codec[T any] struct {
	// Schema is for the receiver's call of From.
	Schema Schema
	// Reader is for what this very codec has encoded.
	Reader[T]
}

// plan is the steps for one value, with its nested structs and arrays laid flat.
type plan struct {
	steps []step
	typ   reflect.Type
	size  uintptr
	// partial says that the sender lacks some of the type's fields.
	partial bool
}

// step is one field. A string and a slice of bytes have the kinds String and bytesKind.
type step struct {
	kind     reflect.Kind
	offset   uintptr
	borrowed bool
	// elem is for a slice, an array or a pointer, and arena numbers the borrowed slices and pointers.
	elem  *plan
	arena int
	field *field
}

// These stand in the place of kinds that no message has.
const (
	bytesKind = reflect.Invalid
	// unknownKind is that of a field which only the sender has.
	unknownKind = reflect.Interface
)

// New panics if the type holds a map, an interface, a function, a channel or itself.
func New[T any]() *Codec[T] {
	root := new(planner).plan(reflect.TypeFor[T](), false, 0)
	schema, _ := json.Marshal(root.fields()) // it holds only strings and numbers
	return &Codec[T]{Schema: schema, Reader: Reader[T]{root}}
}

type planner struct{ arenas int }

// place is where a field lies in the value that is being planned, and what its tags say.
type place struct {
	name                string
	offset              uintptr
	borrowed, ignorable bool
}

func (outer place) of(f reflect.StructField) place {
	tags := strings.Split(f.Tag.Get("codec"), ",")
	return place{
		name: outer.name + "." + f.Name, offset: outer.offset + f.Offset, ignorable: slices.Contains(tags, "ignorable"),
		borrowed: slices.Contains(tags, "borrowed") || outer.borrowed && slices.Contains(tags, "borrowable"),
	}
}

func (p *planner) plan(typ reflect.Type, borrowed bool, depth int) *plan {
	const deepest = 32
	if depth > deepest || typ.Size() == 0 {
		panic(fmt.Sprintf("codec: %s is empty, or holds itself", typ))
	}
	return &plan{steps: p.steps(typ, place{borrowed: borrowed}, depth), typ: typ, size: typ.Size()}
}

func (p *planner) steps(typ reflect.Type, at place, depth int) (steps []step) {
	s := step{kind: typ.Kind(), offset: at.offset, borrowed: at.borrowed}
	s.field = &field{Name: at.name, Kind: kindName(s.kind.String()), Ignorable: at.ignorable}
	switch s.kind {
	case reflect.Struct:
		if at.ignorable {
			panic(fmt.Sprintf("codec: make the ignorable %s a pointer, or tag each of its fields", at.name))
		}
		for f := range typ.Fields() {
			steps = append(steps, p.steps(f.Type, at.of(f), depth)...)
		}
		return steps
	case reflect.Array:
		s.elem, s.field.Length = p.plan(typ.Elem(), at.borrowed, depth+1), typ.Len()
	case reflect.Slice:
		if typ.Elem().Kind() == reflect.Uint8 {
			s.kind, s.field.Kind = bytesKind, "bytes"
			break
		}
		fallthrough
	case reflect.Pointer:
		if at.borrowed {
			s.arena, p.arenas = p.arenas, p.arenas+1
		}
		s.elem = p.plan(typ.Elem(), at.borrowed, depth+1)
	case reflect.Int8:
		s.kind = reflect.Uint8
	case reflect.Int16:
		s.kind = reflect.Uint16
	case reflect.Int32, reflect.Float32:
		s.kind = reflect.Uint32
	case reflect.Float64:
		s.kind = reflect.Uint64
	case reflect.Bool, reflect.String, reflect.Int, reflect.Int64, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
	default:
		panic(fmt.Sprintf("codec: cannot carry a %s", typ))
	}
	if s.elem != nil {
		s.field.Of = s.elem.fields()
	}
	return []step{s}
}
