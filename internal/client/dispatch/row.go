package dispatch

import "encoding/binary"

// A row that a caller keeps has its key behind it, in its spare capacity, then the key's length and
// keyMark. That is how Decode, which is given only the row, names the key in an error.
const (
	keyMark      = 0xfe // in no UTF-8 text
	trailerBytes = 3
)

// KeepWithKey returns such a copy of a row.
func KeepWithKey(row []byte, key string) []byte {
	kept := make([]byte, len(row)+len(key)+trailerBytes)
	copy(kept, row) // so that the compiler does not clear it first
	kept = append(kept[:len(row)], key...)
	return append(binary.LittleEndian.AppendUint16(kept, uint16(len(key))), keyMark)[:len(row)]
}

// KeyOf returns the key of a row from Wait. It reports false for any other row, or one that was changed.
func KeyOf(row []byte) (string, bool) {
	spare := row[len(row):cap(row)]
	size := len(spare) - trailerBytes
	if size < 0 || spare[len(spare)-1] != keyMark || int(binary.LittleEndian.Uint16(spare[size:])) != size {
		return "", false
	}
	return string(spare[:size]), true
}
