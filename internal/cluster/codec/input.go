package codec

import (
	"encoding/binary"
	"math/bits"
)

// input is the bytes that a Decoder reads. Past their end it gives zeros and sets short.
// It moves an index and not a slice, since the collector would have to hear of each write to a pointer.
type input struct {
	bytes []byte
	at    int
	short bool
}

func (in *input) left() int { return len(in.bytes) - in.at }

func (in *input) fail() { in.at, in.short = len(in.bytes), true }

func (in *input) byte() byte {
	if in.at >= len(in.bytes) {
		in.short = true
		return 0
	}
	in.at++
	return in.bytes[in.at-1]
}

// takeZero reads the next byte only if it is zero.
func (in *input) takeZero() bool {
	zero := in.at < len(in.bytes) && in.bytes[in.at] == 0
	if zero {
		in.at++
	}
	return zero
}

// moreBits has the bit of each byte of a varint which says that another follows.
const moreBits = 0x8080808080808080

// unsigned reads a varint. Most are one byte, and a branch that is foreseen lets the next field be read without waiting for this one.
func (in *input) unsigned() uint64 {
	if at := uint(in.at); at < uint(len(in.bytes)) && in.bytes[at] < 0x80 {
		in.at++
		return uint64(in.bytes[at])
	}
	return in.long()
}

// long reads any varint. Positions and instants take five to eight bytes, which it reads as one word.
func (in *input) long() uint64 {
	rest := in.bytes[in.at:]
	if len(rest) >= 8 {
		word := binary.LittleEndian.Uint64(rest)
		if ends := ^word & moreBits; ends != 0 {
			in.at += bits.TrailingZeros64(ends)/8 + 1
			word &= (ends ^ (ends - 1)) &^ moreBits
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x000000000fffffff | word&0x0fffffff00000000>>4
		}
	}
	value, size := binary.Uvarint(rest)
	if size <= 0 {
		in.fail()
		return 0
	}
	in.at += size
	return value
}

func (in *input) signed() int64 {
	value := in.unsigned()
	return int64(value>>1) ^ -int64(value&1)
}

// length is of something whose elements take at least a byte each, which bounds what input can allocate.
func (in *input) length() int {
	length := in.unsigned()
	if length > uint64(in.left()) {
		in.fail()
		return 0
	}
	return int(length)
}

// counted reads a length and so many bytes. It returns nil for none.
func (in *input) counted() []byte {
	length := in.length()
	if length == 0 {
		return nil
	}
	in.at += length
	return in.bytes[in.at-length : in.at : in.at]
}
