package scout

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// A logged tuple has five bytes in place of the stored one's fixed header.
const tupleHeaderBytes, storedHeaderBytes = 5, 23

var errNoKey = errors.New("a row's key is missing from the log, compressed or stored out of line")

// column is how one column is stored. Bytes is negative if each value has a length of its own.
type column struct {
	Name             string
	Bytes, Alignment int
	// Labels has an enum's labels, by the oids that are stored for them.
	Labels map[uint32]string
	// Backfilled says that a row from before the column was added has a value for it, which is not stored.
	Backfilled bool
}

// tuple is a row as the log has it.
type tuple struct {
	bytes []byte
	// whole is false if it has only the columns of the replica identity, and NULL for the others.
	whole bool
}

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

// change names a tuple's key. It is zero if no read could ask for that: it is too long, or has a NULL.
func (l *layout) change(t tuple) (origin.Change, error) {
	const countMask, hasNulls = 0x07FF, 0x0001
	c := over(t.bytes)
	count, flags := int(c.uint16()&countMask), c.uint16()
	present := c.Take(int(c.Byte()) - storedHeaderBytes)
	if c.Short || flags&hasNulls != 0 && 8*len(present) < count {
		return origin.Change{}, errNoKey
	}
	mayBeNull := l.table.IsLookup() && (t.whole || flaw.On(flaw.MissingOld))
	texts, found, size := make([]string, len(l.key)), 0, len(c.Rest)
	for i, col := range l.columns {
		if i >= count && col.Backfilled {
			continue
		}
		null := i >= count || flags&hasNulls != 0 && present[i/8]&(1<<(i%8)) == 0
		if null && mayBeNull && slices.Contains(l.key, i) {
			return origin.Change{}, nil
		} else if null {
			continue
		}
		// Padding is zeros, and a short value's first byte never is.
		if offset := size - len(c.Rest); col.Bytes > 0 || len(c.Rest) > 0 && c.Rest[0] == 0 {
			c.Take(alignUp(offset, col.Alignment) - offset)
		}
		value, plain := c.value(col.Bytes)
		if at := slices.Index(l.key, i); at >= 0 && plain && !c.Short {
			var known bool
			if texts[at], known = col.text(l.table.Key[at], value); known {
				found++
			}
		}
	}
	if found < len(l.key) {
		return origin.Change{}, errNoKey
	}
	key, bucket, err := l.table.Format(texts)
	if errors.Is(err, keyspace.ErrKeyTooLong) {
		return origin.Change{}, nil
	}
	return origin.Change{Key: key, Slot: keyspace.SlotOf([]byte(key)), Bucket: bucket, Op: origin.Invalidate}, err
}

// value takes one column's value, and reports whether it is neither compressed nor stored out of
// line. The forms of a value with a length of its own are those of varatt.h.
func (c *cursor) value(bytes int) (value []byte, plain bool) {
	const outOfLine, pointerBytes = 0x01, 17
	if bytes > 0 {
		return c.Take(bytes), true
	}
	switch first := c.Byte(); {
	case first == outOfLine:
		return c.Take(pointerBytes), false
	case first&1 != 0:
		return c.Take(int(first>>1) - 1), true
	default:
		size := (uint64(first) | c.Little(3)<<8) >> 2
		return c.Take(int(size) - 4), first&2 == 0
	}
}

// text spells a value as a key does, and reports whether it could.
func (col *column) text(kind keyspace.KeyType, value []byte) (string, bool) {
	c := over(value)
	switch kind {
	case keyspace.Int16:
		return strconv.Itoa(int(int16(c.uint16()))), true
	case keyspace.Int32:
		return strconv.Itoa(int(int32(c.uint32()))), true
	case keyspace.Int64:
		return strconv.FormatInt(int64(c.Little(8)), 10), true
	case keyspace.UUID:
		return fmt.Sprintf("%x-%x-%x-%x-%x", c.Take(4), c.Take(2), c.Take(2), c.Take(2), c.Take(6)), true
	case keyspace.Date:
		return kind.SpellTime(int64(int32(c.uint32()))), true
	case keyspace.Timestamp, keyspace.TimestampTZ:
		return kind.SpellTime(int64(c.Little(8))), true
	case keyspace.Bytes:
		return hex.EncodeToString(value), true
	case keyspace.Enum:
		label, known := col.Labels[c.uint32()]
		return label, known
	default:
		return string(value), true
	}
}
