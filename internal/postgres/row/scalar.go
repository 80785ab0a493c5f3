package row

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
)

var errMalformed = errors.New("the value does not have the form of its type")

// longestText is more than the text of any scalar whose JSON form is within the limit. The
// worst case is bytea, which shrinks by a third. Checking first spares encoding a huge value.
const longestText = 2 * origin.MaxRowBytes

// append adds the JSON form of one value.
func (t *Type) append(dst, text []byte) ([]byte, error) {
	switch {
	case text == nil:
		return append(dst, "null"...), nil
	case t.Form == Array:
		return t.appendArray(dst, text)
	case t.Form == Object:
		return t.appendObject(dst, text)
	case len(text) > longestText:
		return nil, ErrTooLarge
	case t.Form == String:
		return appendString(dst, text), nil
	case t.Form == Label:
		if _, known := slices.BinarySearch(t.Labels, string(text)); !known {
			return nil, errors.New("its enum has changed since the catalog was read")
		}
		return appendString(dst, text), nil
	case len(text) == 0:
		return nil, errMalformed
	}
	switch t.Form {
	case Bool:
		if text[0] == 't' {
			return append(dst, "true"...), nil
		}
		return append(dst, "false"...), nil
	case Number:
		if last := text[len(text)-1]; last < '0' || last > '9' {
			return appendString(dst, text), nil // NaN or Infinity, for which JSON has no number.
		}
		return append(dst, text...), nil
	case JSON:
		return append(dst, text...), nil
	case Timestamp:
		text = bytes.Replace(text, []byte(" "), []byte("T"), 1)
		return appendString(dst, bytes.Replace(text, []byte("+00"), []byte("Z"), 1)), nil
	case Bytes:
		digits, isHex := bytes.CutPrefix(text, []byte(`\x`))
		raw, err := hex.AppendDecode(nil, digits)
		if !isHex || err != nil {
			return nil, errMalformed
		}
		return append(base64.StdEncoding.AppendEncode(append(dst, '"'), raw), '"'), nil
	default:
		return nil, errors.New("unknown form " + string(t.Form))
	}
}

// appendString quotes UTF-8 text, escaping only what JSON requires.
func appendString(dst, text []byte) []byte {
	const digits = "0123456789abcdef"
	dst = append(dst, '"')
	copied := 0
	for i, c := range text {
		if !escaped[c] {
			continue
		}
		dst = append(dst, text[copied:i]...)
		copied = i + 1
		switch c {
		case '"', '\\':
			dst = append(dst, '\\', c)
		case '\n':
			dst = append(dst, `\n`...)
		case '\r':
			dst = append(dst, `\r`...)
		case '\t':
			dst = append(dst, `\t`...)
		default:
			dst = append(dst, '\\', 'u', '0', '0', digits[c>>4], digits[c&15])
		}
	}
	return append(append(dst, text[copied:]...), '"')
}

var escaped = func() (table [256]bool) {
	for c := range table {
		table[c] = c < ' ' || c == '"' || c == '\\'
	}
	return table
}()
