package decode

import "errors"

var (
	errNoList = errors.New("it is not a list; use Decode")
	errIsList = errors.New("it is a list; use DecodeList")
)

// Rows splits a list into its rows, which point into it.
func Rows(list []byte) (rows [][]byte, _ error) {
	if !IsList(list) {
		return nil, errNoList
	}
	elements := items{rest: skipSpace(list)[1:], end: ']'}
	for elements.next() {
		rows = append(rows, elements.value)
	}
	return rows, elements.err
}

// IsList tells a list of rows from one row.
func IsList(value []byte) bool {
	value = skipSpace(value)
	return len(value) > 0 && value[0] == '['
}
