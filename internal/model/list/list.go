// Package list is the stored form of an entry that holds several rows, and of the edits that keep it current.
//
// A list has the JSON array that a read returns, and after that what only an edit needs:
//
//	| the array's length | [row,row] | for each row: its length, its ID, its Rank |
//
// The bytes depend only on which rows there are. So an edited list equals the one that a fill would build.
package list

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/scan"
)

// HeaderBytes is the size of the array's length, which is little-endian.
const HeaderBytes = 4

// Row is one row of a list.
type Row struct {
	// ID is its primary key, and Rank its place in the look-up's order, if that has one. Each is made by an Order.
	ID, Rank []byte
	JSON     []byte
}

func compare(a, b Row) int {
	if byRank := bytes.Compare(a.Rank, b.Rank); byRank != 0 {
		return byRank
	}
	return compareIDs(a, b)
}

func compareIDs(a, b Row) int { return bytes.Compare(a.ID, b.ID) }

// Build sorts the rows, by Rank and then ID, and returns their list, unless that is over origin.MaxRowBytes.
func Build(rows []Row) (list []byte, fits bool) {
	slices.SortFunc(rows, compare)
	return write(nil, rows)
}

// write is Build for rows that are in order. It reuses a buffer.
func write(buffer []byte, rows []Row) (list []byte, fits bool) {
	const usualRowOverhead = len(",") + 4
	size := HeaderBytes + len("[]")
	for i := range rows {
		size += len(rows[i].JSON) + len(rows[i].ID) + len(rows[i].Rank)
	}
	if size > origin.MaxRowBytes {
		return nil, false
	}
	list = append(slices.Grow(buffer[:0], size+usualRowOverhead*len(rows))[:HeaderBytes], '[')
	for i := range rows {
		if i > 0 {
			list = append(list, ',')
		}
		list = append(list, rows[i].JSON...)
	}
	list = append(list, ']')
	binary.LittleEndian.PutUint32(list, uint32(len(list)-HeaderBytes))
	for i := range rows {
		list = appendField(appendField(appendLength(list, rows[i].JSON), rows[i].ID), rows[i].Rank)
	}
	if len(list) > origin.MaxRowBytes {
		return nil, false
	}
	return list, true
}

// JSON returns a list's array. Given any other bytes, such as those of an entry in mid-change, it stays within them.
//
//go:norace
func JSON(list []byte) []byte {
	if len(list) < HeaderBytes {
		return nil
	}
	// A call to package binary would be seen by the race detector.
	length := uint(list[0]) | uint(list[1])<<8 | uint(list[2])<<16 | uint(list[3])<<24
	rest := list[HeaderBytes:]
	length = min(length, uint(len(rest)))
	return rest[:length:length]
}

// Bare returns a list, or a sole row, without what only an edit needs.
func Bare(list []byte) []byte { return list[:HeaderBytes+len(JSON(list))] }

// AppendRows appends a list's rows, which point into it, and reports whether it is well formed.
func AppendRows(rows []Row, list []byte) ([]Row, bool) {
	array := scan.Cursor{Rest: JSON(list)}
	index := scan.Cursor{Rest: list}
	index.Take(HeaderBytes + len(array.Rest))
	for len(index.Rest) > 0 {
		array.Take(len(",")) // or the bracket
		rows = append(rows, Row{JSON: array.Take(takeLength(&index)), ID: takeField(&index), Rank: takeField(&index)})
	}
	return rows, !array.Short && !index.Short
}

func appendLength(dst, of []byte) []byte   { return binary.AppendUvarint(dst, uint64(len(of))) }
func appendField(dst, field []byte) []byte { return append(appendLength(dst, field), field...) }

func takeLength(c *scan.Cursor) int   { return int(c.Varint(math.MaxInt32)) }
func takeField(c *scan.Cursor) []byte { return c.Take(takeLength(c)) }
