// Package codec turns the messages between nodes into bytes and back.
//
// A message's fields follow each other with no names or tags: numbers as varints, and strings,
// slices and pointers after a length. So both ends must have the same types, which Schema lets
// them check. The steps are worked out once from the type, and a new field needs no code here.
//
// A field tagged `codec:"borrowed"` is decoded without allocating: a string or bytes point into the
// input, and a slice into memory that the Decoder reuses. So is one tagged `codec:"borrowable"`, where it
// is part of a borrowed slice's element. Every other field is the receiver's to keep, wherever it is.
package codec

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Codec encodes and decodes values of one type. It is safe for concurrent use.
type Codec[T any] struct {
	// Schema differs between types that differ in the name, order or kind of any field.
	Schema uint64
	plan   *plan
}

// plan is the steps for one value, with its nested structs and arrays laid flat.
type plan struct {
	steps []step
	typ   reflect.Type
	size  uintptr
}

// step is one field. A string and a slice of bytes have the kinds String and bytesKind.
type step struct {
	kind     reflect.Kind
	offset   uintptr
	borrowed bool
	// elem is for a slice or a pointer, and arena numbers the borrowed slices.
	elem  *plan
	arena int
}

const bytesKind = reflect.Invalid

// New panics if the type holds a map, an interface, a function, a channel or itself.
func New[T any]() *Codec[T] {
	var p planner
	root := p.plan(reflect.TypeFor[T](), false, 0)
	return &Codec[T]{Schema: xxhash.Sum64String(p.schema.String()), plan: root}
}

type planner struct {
	schema strings.Builder
	arenas int
}

func (p *planner) plan(typ reflect.Type, borrowed bool, depth int) *plan {
	const deepest = 32
	if depth > deepest || typ.Size() == 0 {
		panic(fmt.Sprintf("codec: %s is empty, or holds itself", typ))
	}
	return &plan{steps: p.steps(typ, 0, borrowed, depth), typ: typ, size: typ.Size()}
}

func (p *planner) steps(typ reflect.Type, offset uintptr, borrowed bool, depth int) (steps []step) {
	s := step{kind: typ.Kind(), offset: offset, borrowed: borrowed}
	fmt.Fprint(&p.schema, "(", s.kind)
	defer p.schema.WriteByte(')')
	switch s.kind {
	case reflect.Struct:
		for field := range typ.Fields() {
			p.schema.WriteString(field.Name)
			tag := field.Tag.Get("codec")
			steps = append(steps, p.steps(field.Type, offset+field.Offset, tag == "borrowed" || tag == "borrowable" && borrowed, depth)...)
		}
		return steps
	case reflect.Array:
		for i := range typ.Len() {
			steps = append(steps, p.steps(typ.Elem(), offset+uintptr(i)*typ.Elem().Size(), borrowed, depth)...)
		}
		return steps
	case reflect.Slice:
		if typ.Elem().Kind() == reflect.Uint8 {
			s.kind = bytesKind
			p.schema.WriteString("bytes")
			break
		}
		if borrowed {
			s.arena, p.arenas = p.arenas, p.arenas+1
		}
		s.elem = p.plan(typ.Elem(), borrowed, depth+1)
	case reflect.Pointer:
		s.elem = p.plan(typ.Elem(), borrowed, depth+1)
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
	return []step{s}
}
