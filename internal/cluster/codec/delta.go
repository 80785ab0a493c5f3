package codec

import (
	"encoding/binary"
	"reflect"
	"unsafe"
)

// EncodeChanges appends the fields in which a value differs from the last one, and makes it the last. Each follows its
// place among the type's fields, and a zero ends them. Pointers and slices count as changed unless they are the very same.
func (c *Codec[T]) EncodeChanges(e *Encoder, value, last *T) {
	b, steps := e.Buf, c.plan.steps
	for i := range steps {
		s := &steps[i]
		if !s.same(unsafe.Add(unsafe.Pointer(value), s.offset), unsafe.Add(unsafe.Pointer(last), s.offset)) {
			b = e.run(binary.AppendUvarint(b, uint64(i+1)), &plan{steps: steps[i : i+1]}, unsafe.Pointer(value))
		}
	}
	e.Buf, *last = append(b, 0), *value
}

func (s *step) same(a, b unsafe.Pointer) bool {
	switch s.kind {
	case reflect.Bool, reflect.Uint8:
		return *(*byte)(a) == *(*byte)(b)
	case reflect.Uint16:
		return *(*uint16)(a) == *(*uint16)(b)
	case reflect.Uint32:
		return *(*uint32)(a) == *(*uint32)(b)
	case reflect.String, bytesKind:
		return *(*string)(a) == *(*string)(b)
	case reflect.Slice:
		return *(*sliceHeader)(a) == *(*sliceHeader)(b)
	case reflect.Array:
		return false
	}
	return *(*uint64)(a) == *(*uint64)(b)
}

// DecodeChanges brings the last value up to date.
func (c *Codec[T]) DecodeChanges(d *Decoder, last *T) error {
	for place := d.unsigned(); place != 0; place = d.unsigned() {
		if place > uint64(len(c.plan.steps)) {
			return ErrMalformed
		}
		d.run(&plan{steps: c.plan.steps[place-1 : place]}, unsafe.Pointer(last))
	}
	if d.short {
		return ErrMalformed
	}
	return nil
}
