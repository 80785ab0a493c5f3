package scout

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
)

// A logged tuple has five bytes in place of the stored one's fixed header.
const tupleHeaderBytes, storedHeaderBytes = 5, 23

var errNoKey = errors.New("a row's key is missing from the log, compressed or stored out of line")

// column is how one column is stored. Bytes is negative if each value has a length of its own.
type column struct{ Bytes, Alignment int }

// layout finds one table's keys in the tuples of one file.
type layout struct {
	table keyspace.Table
	// columns ends with the last that is part of the key, and key indexes it.
	columns []column
	key     []int
}

// newLayout takes the key's columns as PostgreSQL numbers them, from one.
func newLayout(table keyspace.Table, columns []column, key []int) layout {
	l := layout{table: table, columns: columns[:slices.Max(key)]}
	for _, number := range key {
		l.key = append(l.key, number-1)
	}
	return l
}

// change names a tuple's key. It fails with keyspace.ErrKeyTooLong for a row that has none.
func (l *layout) change(tuple []byte) (origin.Change, error) {
	const countMask, hasNulls = 0x07FF, 0x0001
	c := cursor{rest: tuple}
	count, flags := int(c.uint16()&countMask), c.uint16()
	present := c.take(int(c.uint8()) - storedHeaderBytes)
	if c.short || count < len(l.columns) || flags&hasNulls != 0 && 8*len(present) < count {
		return origin.Change{}, errNoKey
	}
	texts, found, size := make([]string, len(l.key)), 0, len(c.rest)
	for i, col := range l.columns {
		if flags&hasNulls != 0 && present[i/8]&(1<<(i%8)) == 0 {
			continue
		}
		// Padding is zeros, and a short value's first byte never is.
		if offset := size - len(c.rest); col.Bytes > 0 || len(c.rest) > 0 && c.rest[0] == 0 {
			c.take(alignUp(offset, col.Alignment) - offset)
		}
		value, plain := c.value(col.Bytes)
		if at := slices.Index(l.key, i); at >= 0 && plain && !c.short {
			texts[at] = text(l.table.Key[at], value)
			found++
		}
	}
	if found < len(l.key) {
		return origin.Change{}, errNoKey
	}
	key, bucket, err := l.table.Format(texts)
	return origin.Change{Key: key, Slot: keyspace.SlotOf([]byte(key)), Bucket: bucket, Op: origin.Invalidate}, err
}

// value takes one column's value, and reports whether it is neither compressed nor stored out of
// line. The forms of a value with a length of its own are those of varatt.h.
func (c *cursor) value(bytes int) (value []byte, plain bool) {
	const outOfLine, pointerBytes = 0x01, 17
	if bytes > 0 {
		return c.take(bytes), true
	}
	switch first := c.uint8(); {
	case first == outOfLine:
		return c.take(pointerBytes), false
	case first&1 != 0:
		return c.take(int(first>>1) - 1), true
	default:
		size := (uint64(first) | c.number(3)<<8) >> 2
		return c.take(int(size) - 4), first&2 == 0
	}
}

// text spells a value as PostgreSQL does.
func text(kind keyspace.KeyType, value []byte) string {
	c := cursor{rest: value}
	switch kind {
	case keyspace.Int16:
		return strconv.Itoa(int(int16(c.uint16())))
	case keyspace.Int32:
		return strconv.Itoa(int(int32(c.uint32())))
	case keyspace.Int64:
		return strconv.FormatInt(int64(c.number(8)), 10)
	case keyspace.UUID:
		return fmt.Sprintf("%x-%x-%x-%x-%x", c.take(4), c.take(2), c.take(2), c.take(2), c.take(6))
	default:
		return string(value)
	}
}
