package scout

import (
	"encoding/binary"
	"errors"
)

var errMalformed = errors.New("the log is not in the expected form")

// cursor reads little-endian fields. Past the end it yields zeros, and remembers that it did.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(n int) []byte {
	if n < 0 || n > len(c.rest) {
		c.rest, c.short = nil, true
		return nil
	}
	taken := c.rest[:n]
	c.rest = c.rest[n:]
	return taken
}

func (c *cursor) number(bytes int) uint64 {
	var field [8]byte
	copy(field[:], c.take(bytes))
	return binary.LittleEndian.Uint64(field[:])
}

func (c *cursor) uint8() uint8   { return uint8(c.number(1)) }
func (c *cursor) uint16() uint16 { return uint16(c.number(2)) }
func (c *cursor) uint32() uint32 { return uint32(c.number(4)) }

// array takes a count, and that many elements of a size.
func (c *cursor) array(elementBytes int) cursor {
	return cursor{rest: c.take(int(c.uint32()) * elementBytes)}
}

func (c *cursor) err() error {
	if c.short {
		return errMalformed
	}
	return nil
}

func alignUp[N ~int | ~uint64](n, multiple N) N { return (n + multiple - 1) / multiple * multiple }
