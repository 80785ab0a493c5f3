package codec

import (
	"encoding/binary"
	"math/bits"
	"reflect"
	"unsafe"
)

// SpillBytes is how much an Encoder holds before it spills.
const SpillBytes = 256 << 10

// Encoder collects encoded values.
type Encoder struct {
	Buf []byte
	// Spill, if set, is called between the elements of slices once Buf has passed SpillBytes. It may
	// send Buf and shorten it, so that a huge value never needs a buffer of its size.
	Spill func()
}

// sliceHeader is the layout of every slice.
type sliceHeader struct {
	data     unsafe.Pointer
	len, cap int
}

// Encode appends a value.
func (c *Codec[T]) Encode(e *Encoder, value *T) { e.Buf = e.run(e.Buf, c.plan, unsafe.Pointer(value)) }

func (e *Encoder) run(b []byte, p *plan, value unsafe.Pointer) []byte {
	for i := range p.steps {
		s := &p.steps[i]
		switch at := unsafe.Add(value, s.offset); s.kind {
		case reflect.Bool, reflect.Uint8:
			b = append(b, *(*byte)(at))
		case reflect.Uint16:
			b = appendUnsigned(b, uint64(*(*uint16)(at)))
		case reflect.Uint32:
			b = appendUnsigned(b, uint64(*(*uint32)(at)))
		case reflect.Uint64:
			b = appendUnsigned(b, *(*uint64)(at))
		case reflect.Int:
			b = appendSigned(b, int64(*(*int)(at)))
		case reflect.Int64:
			b = appendSigned(b, *(*int64)(at))
		case reflect.String, bytesKind: // a slice starts as a string does
			text := *(*string)(at)
			b = append(appendUnsigned(b, uint64(len(text))), text...)
		case reflect.Pointer:
			if to := *(*unsafe.Pointer)(at); to == nil {
				b = append(b, 0)
			} else {
				b = e.run(append(b, 1), s.elem, to)
			}
		case reflect.Array:
			for j := range uintptr(s.field.Length) {
				b = e.run(b, s.elem, unsafe.Add(at, j*s.elem.size))
			}
		case reflect.Slice:
			slice := (*sliceHeader)(at)
			b = appendUnsigned(b, uint64(slice.len))
			for j := range uintptr(slice.len) {
				b = e.run(b, s.elem, unsafe.Add(slice.data, j*s.elem.size))
				if len(b) >= SpillBytes && e.Spill != nil {
					e.Buf = b
					e.Spill()
					b = e.Buf
				}
			}
		}
	}
	return b
}

// appendUnsigned is binary.AppendUvarint, a word at a time.
func appendUnsigned(b []byte, value uint64) []byte {
	if value < 0x80 {
		return append(b, byte(value))
	}
	return appendLong(b, value)
}

func appendLong(b []byte, value uint64) []byte {
	size := (bits.Len64(value) + 6) / 7
	if size > 8 {
		return binary.AppendUvarint(b, value)
	}
	word := value&0x000000000fffffff | value<<4&0x0fffffff00000000
	word = word&0x00003fff00003fff | word<<2&0x3fff00003fff0000
	word = word&0x007f007f007f007f | word<<1&0x7f007f007f007f00
	return binary.LittleEndian.AppendUint64(b, word|moreBits>>(8*(9-size)))[:len(b)+size]
}

func appendSigned(b []byte, value int64) []byte { return appendUnsigned(b, uint64(value<<1^value>>63)) }
