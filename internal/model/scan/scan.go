// Package scan reads the fields of a binary message without copying.
package scan

import "encoding/binary"

// Cursor is the unread part of a message. Past the end it gives zeros and sets Short, so that
// its user checks once, after the last field.
type Cursor struct {
	Rest  []byte
	Short bool
}

// Take returns the next n bytes.
func (c *Cursor) Take(n int) []byte {
	if n < 0 || n > len(c.Rest) {
		*c = Cursor{Short: true}
		return nil
	}
	taken := c.Rest[:n:n]
	c.Rest = c.Rest[n:]
	return taken
}

// Byte returns the next byte.
func (c *Cursor) Byte() byte {
	if b := c.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Little returns a little-endian number of up to eight bytes.
func (c *Cursor) Little(bytes int) uint64 {
	var field [8]byte
	copy(field[:], c.Take(bytes))
	return binary.LittleEndian.Uint64(field[:])
}

// Big returns a big-endian number of up to eight bytes.
func (c *Cursor) Big(bytes int) uint64 {
	var field [8]byte
	copy(field[8-bytes:], c.Take(bytes))
	return binary.BigEndian.Uint64(field[:])
}

// Varint returns a number of variable length. One above the limit counts as the message's end.
func (c *Cursor) Varint(limit uint64) uint64 {
	n, size := binary.Uvarint(c.Rest)
	if size <= 0 || n > limit {
		*c = Cursor{Short: true}
		return 0
	}
	c.Rest = c.Rest[size:]
	return n
}
