package pgmodel

import (
	"fmt"

	"github.com/freshet/freshet/internal/model/origin"
)

// Under Store.LargeRows a row has two columns: its version's number, and a body that the stream leaves out unless it has changed.

const largeRowStart = `{"n":`

func largeRow(number, body int) []byte {
	return fmt.Appendf(nil, `%s%d,"body":%d}`, largeRowStart, number, body)
}

func (s *Store) setBody(v *Version) {
	if v.body = v.Previous.body; v.body == 0 || s.loop.Chance(s.BodyChanges) {
		v.body = v.Number
	}
}

// appendLargeChanges is appendChanges for such a row. Its transaction may write it twice, and set the body only the first time.
func (s *Store) appendLargeChanges(changes []origin.Change, v *Version) []origin.Change {
	written := func(number int, keepsBody bool) origin.Change {
		c := change(v)
		if c.Row = largeRow(number, v.body); keepsBody {
			c.Op, c.Row = origin.Invalidate, fmt.Appendf(nil, "%s%d}", largeRowStart, number)
		}
		return c
	}
	keepsBody := v.body == v.Previous.body
	if s.loop.Chance(0.2) {
		changes, keepsBody = append(changes, written(-1, keepsBody)), true
	}
	return append(append(changes, written(v.Number, keepsBody)), s.lookupChanges(v.Previous.tuple(), v.tuple(), keepsBody)...)
}
