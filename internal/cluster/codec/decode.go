package codec

import (
	"bytes"
	"errors"
	"reflect"
	"unsafe"
)

// ErrMalformed says that the input is no encoded value of the type.
var ErrMalformed = errors.New("malformed message")

// UnknownField says that a value has set this field, which the receiver lacks and may not ignore.
// The rest of it has been decoded, and the next value can be.
type UnknownField string

func (f UnknownField) Error() string { return "unknown field " + string(f) }

// Reader decodes what one kind of sender has encoded. It is safe for concurrent use.
type Reader[T any] struct{ plan *plan }

// Decoder reads values of one Codec from an input. The zero value has none.
type Decoder struct {
	input
	arenas []arena
	// unknown is of the value that is being decoded.
	unknown *field
}

// arena is memory for what one borrowed field points to.
type arena struct {
	data      unsafe.Pointer
	used, cap int
}

// Reset turns to a new input. What was borrowed so far is no longer valid.
func (d *Decoder) Reset(encoded []byte) {
	d.input = input{bytes: encoded}
	for i := range d.arenas {
		d.arenas[i].used = 0
	}
}

// More reports whether input is left.
func (d *Decoder) More() bool { return d.left() > 0 }

// Decode reads the next value, and sets every field of into.
func (r Reader[T]) Decode(d *Decoder, into *T) error {
	d.unknown = nil
	d.run(r.plan, unsafe.Pointer(into))
	switch {
	case d.short:
		return ErrMalformed
	case d.unknown != nil:
		return UnknownField(d.unknown.Name)
	}
	return nil
}

func (d *Decoder) run(p *plan, value unsafe.Pointer) {
	if p.partial {
		reflect.NewAt(p.typ, value).Elem().SetZero() // the memory may have been used before
	}
	for i := range p.steps {
		s := &p.steps[i]
		switch at := unsafe.Add(value, s.offset); s.kind {
		case reflect.Bool:
			*(*bool)(at) = d.byte() != 0
		case reflect.Uint8:
			*(*byte)(at) = d.byte()
		case reflect.Uint16:
			*(*uint16)(at) = uint16(d.unsigned())
		case reflect.Uint32:
			*(*uint32)(at) = uint32(d.unsigned())
		case reflect.Uint64:
			*(*uint64)(at) = d.unsigned()
		case reflect.Int:
			*(*int)(at) = int(d.signed())
		case reflect.Int64:
			*(*int64)(at) = d.signed()
		case reflect.String:
			text := d.text(s.borrowed)
			*(*string)(at) = unsafe.String(unsafe.SliceData(text), len(text))
		case bytesKind:
			*(*[]byte)(at) = d.text(s.borrowed)
		case reflect.Pointer:
			var to unsafe.Pointer
			if d.byte() != 0 {
				to = d.pointee(s)
				d.run(s.elem, to)
			}
			*(*unsafe.Pointer)(at) = to
		case reflect.Slice:
			if d.takeZero() {
				*(*sliceHeader)(at) = sliceHeader{}
				continue
			}
			slice := d.slice(s, d.length())
			for j := 0; j < slice.len && !d.short; j++ {
				d.run(s.elem, unsafe.Add(slice.data, uintptr(j)*s.elem.size))
			}
			*(*sliceHeader)(at) = slice
		case reflect.Array:
			for j := range uintptr(s.field.Length) {
				d.run(s.elem, unsafe.Add(at, j*s.elem.size))
			}
		case unknownKind:
			if set := d.skip(s.field); set && !s.field.Ignorable {
				d.unknown = s.field
			}
		}
	}
}

func (d *Decoder) text(borrowed bool) []byte {
	if borrowed {
		return d.counted()
	}
	return bytes.Clone(d.counted())
}

func (d *Decoder) pointee(s *step) unsafe.Pointer {
	if s.borrowed {
		return d.slice(s, 1).data
	}
	return reflect.New(s.elem.typ).UnsafePointer()
}

func (d *Decoder) slice(s *step, length int) sliceHeader {
	allocate := func(length int) unsafe.Pointer {
		return reflect.MakeSlice(reflect.SliceOf(s.elem.typ), length, length).UnsafePointer()
	}
	switch {
	case length == 0:
		return sliceHeader{}
	case !s.borrowed:
		return sliceHeader{allocate(length), length, length}
	}
	for len(d.arenas) <= s.arena {
		d.arenas = append(d.arenas, arena{})
	}
	a := &d.arenas[s.arena]
	if a.used+length > a.cap {
		capacity := max(length, 2*a.cap)
		*a = arena{data: allocate(capacity), cap: capacity}
	}
	a.used += length
	return sliceHeader{unsafe.Add(a.data, uintptr(a.used-length)*s.elem.size), length, length}
}
