package list

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
)

// A sole row is the entry of a unique key with a where. It is edited like a list, since the index may cover only the
// rows that meet where. So a row that fails it says nothing of the entry, unless it is the very row that is there:
//
//  1. Rider 7 has an active trip, which is the entry.
//  2. One of the rider's old trips is rated. It has the same key, and is not active.
//
// Its form is below. Where there is no row, there are no bytes.
//
//	| the row's length | row | its ID |

// BuildSole is Build for a sole row.
func BuildSole(row Row) (sole []byte, fits bool) { return writeSole(nil, row) }

func writeSole(buffer []byte, row Row) (sole []byte, fits bool) {
	size := HeaderBytes + len(row.JSON) + len(row.ID)
	if len(row.JSON) == 0 || size > origin.MaxRowBytes {
		return buffer[:0], len(row.JSON) == 0
	}
	sole = binary.LittleEndian.AppendUint32(slices.Grow(buffer[:0], size), uint32(len(row.JSON)))
	return append(append(sole, row.JSON...), row.ID...), true
}

// SoleRow is the reverse of BuildSole. The row points into its argument.
func SoleRow(sole []byte) Row {
	row := Row{JSON: JSON(sole)}
	if len(row.JSON) > 0 {
		row.ID = sole[HeaderBytes+len(row.JSON):]
	}
	return row
}

// Puts reports whether some edit puts a row. A sole row is then the same whatever it was before.
func (e *Editor) Puts(edits []byte) bool {
	defer e.forget()
	e.edits, _ = AppendEdits(e.edits, edits)
	return slices.ContainsFunc(e.edits, func(edit Row) bool { return len(edit.JSON) > 0 })
}

// applySole is Apply for a sole row.
func (e *Editor) applySole(sole []byte) (edited []byte, known bool) {
	row := SoleRow(sole)
	for _, edit := range e.edits {
		if len(edit.JSON) > 0 || bytes.Equal(edit.ID, row.ID) || flaw.On(flaw.OtherHolder) {
			row = edit
		}
	}
	e.edited, known = writeSole(e.edited, row)
	return e.edited, known
}
