package trips

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// Row is an answer, taken apart. Its slices may point into the answer.
type Row struct {
	ID     ID
	Rev    Rev
	Status []byte
	Body   []byte
	// Wide says that it has the column which add_column adds.
	Wide bool
}

// Parse reads a row from any JSON object with the table's columns.
func Parse(text []byte) (Row, error) {
	if row, ok := parseCompact(text); ok {
		return row, nil
	}
	var columns struct {
		ID, Rev      json.Number
		Status, Body string
		Note         json.RawMessage
	}
	if err := json.Unmarshal(text, &columns); err != nil {
		return Row{}, err
	}
	id, isID := number([]byte(columns.ID))
	rev, isRev := number([]byte(columns.Rev))
	if !isID || !isRev || rev != int64(Rev(rev)) {
		return Row{}, fmt.Errorf("id %q and rev %q are not both whole numbers", columns.ID, columns.Rev)
	}
	if columns.Note != nil && string(columns.Note) != "null" {
		return Row{}, fmt.Errorf("note is %s, and nothing sets it", columns.Note)
	}
	return Row{ID(id), Rev(rev), []byte(columns.Status), []byte(columns.Body), columns.Note != nil}, nil
}

// Is reports whether the row is exactly a version of the row id.
func (c *Content) Is(row Row, id ID, v Version) bool {
	return row.ID == id && row.Rev == v.Rev && v.Present() &&
		string(row.Status) == v.Rev.Status() && string(row.Body) == c.Body(id, v.Body)
}

// IsAny reports whether the row is a version of the row id, whichever earlier write set its body.
func (c *Content) IsAny(row Row, id ID) bool {
	for body := row.Rev; body > 0; body-- {
		if c.Is(row, id, Version{row.Rev, body}) {
			return true
		}
	}
	return false
}

// parseCompact reads the usual form, with the columns in order and no spaces. It works inwards
// from both ends, so the body is scanned only once, when it is compared.
func parseCompact(text []byte) (Row, bool) {
	const beforeRev = `","rev":`
	rest, opens := bytes.CutPrefix(text, []byte(`{"id":`))
	rest, closes := bytes.CutSuffix(rest, []byte(`}`))
	rest, wide := bytes.CutSuffix(rest, []byte(`,"note":null`))
	comma, colon := bytes.IndexByte(rest, ','), bytes.LastIndexByte(rest, ':')
	if !opens || !closes || comma < 0 || colon < comma {
		return Row{}, false
	}
	id, isID := number(rest[:comma])
	rev, isRev := number(rest[colon+1:])
	rest, hasRev := bytes.CutSuffix(rest[comma:colon+1], []byte(beforeRev))
	rest, hasStatus := bytes.CutPrefix(rest, []byte(`,"status":"`))
	quote := max(0, bytes.IndexByte(rest, '"'))
	body, hasBody := bytes.CutPrefix(rest[quote:], []byte(`","body":"`))
	ok := isID && isRev && hasRev && hasStatus && hasBody && rev == int64(Rev(rev))
	return Row{ID(id), Rev(rev), rest[:quote], body, wide}, ok
}

// number reads decimal digits, which may be quoted since JSON has no 64-bit integers.
func number(text []byte) (int64, bool) {
	if len(text) > 2 && text[0] == '"' && text[len(text)-1] == '"' {
		text = text[1 : len(text)-1]
	}
	var n int64
	for _, c := range text {
		if c < '0' || c > '9' {
			return 0, false
		}
		n = n*10 + int64(c-'0')
	}
	return n, len(text) == 1 || len(text) > 1 && len(text) <= 18 && text[0] != '0'
}
