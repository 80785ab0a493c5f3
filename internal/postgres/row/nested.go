package row

import (
	"bytes"
	"cmp"

	"github.com/freshet/freshet/internal/model/origin"
)

// appendArray converts array output, such as {{1,NULL},{"a b",c}}, to nested JSON arrays.
func (t *Type) appendArray(dst, text []byte) ([]byte, error) {
	// Bounds that do not start at one come first, as in [0:1]={a,b}. JSON has no place for them.
	if bytes.HasPrefix(text, []byte("[")) {
		_, text, _ = bytes.Cut(text, []byte("="))
	}
	if t.Element == nil || !bytes.HasPrefix(text, []byte("{")) || !bytes.HasSuffix(text, []byte("}")) {
		return nil, errMalformed
	}
	delimiter := cmp.Or(t.Delimiter, ',')
	for len(text) > 0 {
		switch text[0] {
		case '{':
			dst, text = append(dst, '['), text[1:]
		case '}':
			dst, text = append(dst, ']'), text[1:]
		case delimiter:
			dst, text = append(dst, ','), text[1:]
		default:
			element, rest, err := cutItem(text, delimiter, '}')
			if err != nil {
				return nil, err
			}
			if text[0] != '"' && string(element) == "NULL" {
				element = nil
			}
			if dst, err = t.Element.append(dst, element); err != nil {
				return nil, err
			}
			if len(dst) > origin.MaxRowBytes {
				return nil, ErrTooLarge
			}
			text = rest
		}
	}
	return dst, nil
}

// appendObject converts a composite's output, such as (1,,"a b"), where nothing stands for NULL.
func (t *Type) appendObject(dst, text []byte) ([]byte, error) {
	dst = append(dst, '{')
	before := byte('(')
	if len(t.Fields) == 0 {
		text = bytes.TrimPrefix(text, []byte("("))
	}
	for i := range t.Fields {
		if len(text) < 2 || text[0] != before {
			return nil, errMalformed
		}
		field, rest, err := cutItem(text[1:], ',', ')')
		if err != nil {
			return nil, err
		}
		if dst, err = t.Fields[i].append(appendLabel(dst, i, t.Fields[i].Name), field); err != nil {
			return nil, err
		}
		text, before = rest, ','
	}
	if string(text) != ")" {
		return nil, errMalformed
	}
	return append(dst, '}'), nil
}

// cutItem takes the element or field that begins text. It is nil if empty and unquoted.
func cutItem(text []byte, delimiter, closer byte) (item, rest []byte, err error) {
	if text[0] != '"' {
		for i, c := range text {
			if c == delimiter || c == closer {
				if i > 0 {
					item = text[:i]
				}
				return item, text[i:], nil
			}
		}
		return nil, nil, errMalformed
	}
	// Arrays escape with a backslash. Composites double the character instead.
	item = []byte{}
	for i := 1; i+1 < len(text); i++ {
		if c := text[i]; c == '\\' || c == '"' && text[i+1] == '"' {
			i++
		} else if c == '"' {
			return item, text[i+1:], nil
		}
		item = append(item, text[i])
	}
	return nil, nil, errMalformed
}
