package scout

import (
	"errors"

	"github.com/freshet/freshet/internal/model/scan"
)

var errMalformed = errors.New("the log is not in the expected form")

// cursor reads the fields of the log, whose numbers are little-endian.
type cursor struct{ scan.Cursor }

func over(bytes []byte) cursor { return cursor{scan.Cursor{Rest: bytes}} }

func (c *cursor) uint16() uint16 { return uint16(c.Little(2)) }
func (c *cursor) uint32() uint32 { return uint32(c.Little(4)) }

// array takes a count, and that many elements of a size.
func (c *cursor) array(elementBytes int) cursor {
	return over(c.Take(int(c.uint32()) * elementBytes))
}

func (c *cursor) err() error {
	if c.Short {
		return errMalformed
	}
	return nil
}

func alignUp[N ~int | ~uint64](n, multiple N) N { return (n + multiple - 1) / multiple * multiple }
