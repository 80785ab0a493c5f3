package keyspace

import (
	"bytes"
	"testing"
)

func FuzzSlotOfIsTheChecksumBitByBit(f *testing.F) {
	const text = "trips:\xff\x80\x001234567890"
	for length := range len(text) {
		f.Add([]byte(text[:length]))
	}
	f.Fuzz(func(t *testing.T, key []byte) {
		key = bytes.ReplaceAll(key, []byte("{"), nil)
		var crc uint16
		for _, b := range key {
			crc ^= uint16(b) << 8
			for range 8 {
				crc = crc<<1 ^ (crc>>15)*0x1021
			}
		}
		if got := SlotOf(key); got != Slot(crc%Slots) {
			t.Errorf("%q is in slot %d, and not %d", key, got, crc%Slots)
		}
	})
}

func BenchmarkSlotOf(b *testing.B) {
	key := []byte("trips:1234567890")
	for b.Loop() {
		key[0] = 'a' + byte(SlotOf(key)%16) // so that each waits for the last, as its user does
	}
}
