package codec

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzVarintsAreThoseOfTheStandardLibrary(f *testing.F) {
	for shift := range 64 {
		f.Add(uint64(1)<<shift, bytes.Repeat([]byte{0xff}, shift%12))
		f.Add(uint64(1)<<shift-1, []byte("\x81\x82\x83\x04 and more"))
		f.Add(uint64(0x9E3779B97F4A7C15)>>shift, []byte{})
	}
	f.Fuzz(func(t *testing.T, value uint64, after []byte) {
		encoded := appendUnsigned(nil, value)
		if want := binary.AppendUvarint(nil, value); !bytes.Equal(encoded, want) {
			t.Fatalf("%d is written as %x, want %x", value, encoded, want)
		}
		if got, want := appendSigned(nil, int64(value)), binary.AppendVarint(nil, int64(value)); !bytes.Equal(got, want) {
			t.Fatalf("%d is written as %x, want %x", int64(value), got, want)
		}
		for _, text := range [][]byte{append(encoded, after...), after} {
			in := input{bytes: text}
			got := in.unsigned()
			want, size := binary.Uvarint(text)
			if in.short != (size <= 0) || got != want || (size > 0 && in.at != size) {
				t.Fatalf("%x is read as %d of %d bytes, want %d of %d", text, got, in.at, want, size)
			}
		}
	})
}
