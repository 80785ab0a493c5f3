package keyspace

import (
	"encoding/binary"
	"math/bits"
	"strconv"
)

// AppendSortable takes PostgreSQL's text for a value, and appends bytes that compare as the value does.
// Text and enum labels compare as under COLLATE "C". No value's bytes begin with another's, so columns may be joined.
func (k KeyType) AppendSortable(dst []byte, text string) ([]byte, error) {
	switch {
	case k.bits() != 0:
		n, err := strconv.ParseInt(text, 10, k.bits())
		return appendSortableNumber(dst, n), err
	case k.isTime():
		stored, err := k.parseTime(text)
		return appendSortableNumber(dst, stored), err
	default:
		spelled, err := k.Spell(text) // which has no zero byte
		return append(append(dst, spelled...), 0), err
	}
}

// appendSortableNumber writes a byte for the sign and the length, and then only the bytes that the number needs.
func appendSortableNumber(dst []byte, n int64) []byte {
	const zero = 0x80
	sign := n >> 63 // all ones if it is negative
	length := (bits.Len64(uint64(n^sign)) + 7) / 8
	var all [8]byte
	binary.BigEndian.PutUint64(all[:], uint64(n))
	return append(append(dst, byte(zero+length)^byte(sign)), all[8-length:]...)
}
