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
	columns, isRow := columnsOf(row)
	changed, isOverlay := columnsOf(overlay)
	if !isRow || !isOverlay {
		return dst, false
	}
	start := len(dst)
	dst = append(dst, '{')
	for len(columns) > 0 {
		var column []byte
		if column, columns = cutColumn(columns); bytes.HasPrefix(changed, column[:stringEnd(column, 0)]) {
			column, changed = cutColumn(changed)
		}
		if dst = append(dst, column...); len(columns) > 0 {
			dst = append(dst, ',')
		}
	}
	dst = append(dst, '}')
	return dst, len(changed) == 0 && len(dst)-start <= MaxRowBytes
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
