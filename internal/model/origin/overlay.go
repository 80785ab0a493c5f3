package origin

import "bytes"

// PostgreSQL leaves a large value out of its stream if an update did not change it. The rest of such a row is an overlay.
// It travels as the Row of an Invalidate, so a node that cannot use it, or knows of no overlays, just drops its entry.

// HasOverlay reports whether the change is an Invalidate whose Row has every column that may have changed.
func (c *Change) HasOverlay() bool { return c.Op == Invalidate && len(c.Row) > 0 }

// BuildsOnEntry reports whether the change is right only for an entry that has every earlier one.
func (c *Change) BuildsOnEntry() bool { return c.Op == Edit || c.HasOverlay() }

// Overlay appends a row to dst, with an overlay's columns in place of its own. Both are JSON objects, with their columns in one order.
// It fails if the row lacks one of those columns, or would be too large.
func Overlay(dst, row, overlay []byte) (_ []byte, ok bool) {
	columns, ok := SplitColumns(row)
	if !ok || !columns.Lay(overlay) {
		return dst, false
	}
	return columns.AppendRow(dst)
}

// Columns are the names and values of a row or an overlay, whose memory they share. Overlays are laid over them without a look at the other values.
type Columns [][]byte

// SplitColumns fails unless it is given an object.
func SplitColumns(row []byte) (split Columns, ok bool) {
	rest, ok := columnsOf(row)
	for ok && len(rest) > 0 {
		var column []byte
		column, rest = cutColumn(rest)
		split = append(split, column)
	}
	return split, ok
}

// Lay puts an overlay's columns in place of these. It fails if one of them has no place, and these are then of no use.
func (c Columns) Lay(overlay []byte) (ok bool) {
	changed, ok := columnsOf(overlay)
	for i, column := range c {
		if bytes.HasPrefix(changed, column[:stringEnd(column, 0)]) {
			c[i], changed = cutColumn(changed)
		}
	}
	return ok && len(changed) == 0
}

// AppendRow appends the columns as an object. It fails if that is too large.
func (c Columns) AppendRow(dst []byte) (_ []byte, ok bool) {
	start := len(dst)
	dst = append(dst, '{')
	for i, column := range c {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = append(dst, column...)
	}
	dst = append(dst, '}')
	return dst, len(dst)-start <= MaxRowBytes
}

// columnsOf returns what lies between an object's braces.
func columnsOf(object []byte) (columns []byte, ok bool) {
	columns, opens := bytes.CutPrefix(object, []byte("{"))
	columns, closes := bytes.CutSuffix(columns, []byte("}"))
	return columns, opens && closes
}

// cutColumn splits off the first name and value.
func cutColumn(columns []byte) (first, rest []byte) {
	for i, depth := 0, 0; i < len(columns); i++ {
		switch columns[i] {
		case '"':
			i = stringEnd(columns, i) - 1
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		case ',':
			if depth == 0 {
				return columns[:i], columns[i+1:]
			}
		}
	}
	return columns, nil
}

// stringEnd returns the index just past the string that opens at start.
func stringEnd(text []byte, start int) int {
	for i := start + 1; i < len(text); i++ {
		toQuote := bytes.IndexByte(text[i:], '"')
		if toQuote < 0 {
			break
		}
		i += toQuote
		backslashes := 0
		for i-backslashes > start && text[i-backslashes-1] == '\\' {
			backslashes++
		}
		if backslashes%2 == 0 {
			return i + 1
		}
	}
	return len(text)
}
