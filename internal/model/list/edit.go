package list

import (
	"slices"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/scan"
)

// Edit returns the edit that puts a row in a list, in place of any with its ID. For a row with
// no JSON it only takes that one out. Edits that are joined end to end apply in that order.
func Edit(row Row) []byte {
	const usualLengthBytes = 5
	edit := make([]byte, 0, usualLengthBytes+len(row.ID)+len(row.Rank)+len(row.JSON))
	return appendField(appendField(appendField(edit, row.ID), row.Rank), row.JSON)
}

// AppendEdits appends the rows that edits were made of, and reports whether they are well formed.
func AppendEdits(rows []Row, edits []byte) ([]Row, bool) {
	c := scan.Cursor{Rest: edits}
	for len(c.Rest) > 0 {
		rows = append(rows, Row{ID: takeField(&c), Rank: takeField(&c), JSON: takeField(&c)})
	}
	return rows, !c.Short
}

// Bound is how long a list may be.
type Bound struct {
	Rows int
	// Limited says that a list has only the first rows of any number. Otherwise more are an error.
	Limited bool
	// Sole says that the entry is not an array, but one row or none.
	Sole bool
}

// BoundOf returns that of a table which IsEdited.
func BoundOf(t *keyspace.Table) Bound {
	return Bound{Rows: t.MostRows, Limited: t.Limited, Sole: t.Entry == keyspace.SoleRow}
}

// Editor applies edits with no allocation, once it has seen lists of the usual size. The zero Editor is ready.
type Editor struct {
	rows, edits []Row
	edited      []byte
}

// An Editor keeps no more scratch space than this.
const keptRows, keptBytes = 256, 64 << 10

// Apply returns a list after all the edits of one commit, which is valid until the next call.
// It reports false if only a fill can tell what the entry now is.
func (e *Editor) Apply(list, edits []byte, bound Bound) (edited []byte, known bool) {
	defer e.forget()
	e.edits, known = AppendEdits(e.edits, edits)
	if !known {
		return nil, false
	} else if bound.Sole {
		return e.applySole(list)
	}
	e.rows, known = AppendRows(e.rows, list)
	if !known {
		return nil, false
	}
	var last Row
	cutOff := bound.Limited && len(e.rows) == bound.Rows
	if cutOff {
		last = e.rows[len(e.rows)-1]
	}
	e.merge()
	if cutOff && !e.fullUpTo(last, bound) || !bound.Limited && len(e.rows) > bound.Rows {
		return nil, false
	}
	e.edited, known = write(e.edited, e.rows[:min(len(e.rows), bound.Rows)])
	return e.edited, known
}

// merge applies each ID's last edit to the rows, and leaves them in order.
func (e *Editor) merge() {
	slices.Reverse(e.edits)
	slices.SortStableFunc(e.edits, compareIDs)
	e.edits = slices.CompactFunc(e.edits, func(a, b Row) bool { return compareIDs(a, b) == 0 })
	e.rows = slices.DeleteFunc(e.rows, func(row Row) bool {
		_, edited := slices.BinarySearchFunc(e.edits, row, compareIDs)
		return edited
	})
	e.edits = slices.DeleteFunc(e.edits, func(edit Row) bool { return len(edit.JSON) == 0 })
	slices.SortFunc(e.edits, compare)

	// From the back, so that no row is overwritten before it has moved.
	kept, puts := len(e.rows), len(e.edits)
	e.rows = append(e.rows, e.edits...)
	for puts > 0 {
		if kept > 0 && compare(e.rows[kept-1], e.edits[puts-1]) > 0 {
			kept--
			e.rows[kept+puts] = e.rows[kept]
		} else {
			puts--
			e.rows[kept+puts] = e.edits[puts]
		}
	}
}

// fullUpTo reports whether the list is full with no row past its old last one. Behind that may lie rows that it never had:
//
//  1. A rider's last two trips are those of Friday and Thursday. There is also one of Wednesday.
//  2. Friday's is backdated to Monday.
//  3. The list still has two rows, but its second should be Wednesday's.
func (e *Editor) fullUpTo(last Row, bound Bound) bool {
	if len(e.rows) < bound.Rows {
		return flaw.On(flaw.ShortList)
	}
	return compare(e.rows[bound.Rows-1], last) <= 0 || flaw.On(flaw.CountRows)
}

// forget lets go of the caller's bytes, and of the space that an unusual list took.
func (e *Editor) forget() {
	clear(e.rows)
	clear(e.edits)
	e.rows, e.edits = e.rows[:0], e.edits[:0]
	if max(cap(e.rows), cap(e.edits)) > keptRows || cap(e.edited) > keptBytes {
		*e = Editor{}
	}
}
