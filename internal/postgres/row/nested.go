package row

import (
	"bytes"
	"cmp"
)

// item is the text of a value, which is nil for NULL.
type item struct {
	text []byte
	// copied says that the text is the writer's own, and may be overwritten.
	copied bool
}

// putArray converts array output, such as {{1,NULL},{"a b",c}}, to nested JSON arrays.
func (w *writer) putArray(t *Type, v item) {
	// Bounds that do not start at one come first, as in [0:1]={a,b}. JSON has no place for them.
	if bytes.HasPrefix(v.text, []byte("[")) {
		_, v.text, _ = bytes.Cut(v.text, []byte("="))
	}
	if t.Element == nil || !bytes.HasPrefix(v.text, []byte("{")) || !bytes.HasSuffix(v.text, []byte("}")) {
		w.fail(errMalformed)
	}
	delimiter := cmp.Or(t.Delimiter, ',')
	for len(v.text) > 0 && w.err == nil {
		switch first := v.text[0]; first {
		case '{':
			w.put('[')
		case '}':
			w.put(']')
		case delimiter:
			w.put(',')
		default:
			element := w.cut(&v, delimiter, '}')
			if first != '"' && string(element.text) == "NULL" {
				element.text = nil
			}
			w.putValue(t.Element, element)
			continue
		}
		v.text = v.text[1:]
	}
}

// putObject converts a composite's output, such as (1,,"a b"), where nothing stands for NULL.
func (w *writer) putObject(t *Type, v item) {
	w.put('{')
	before := byte('(')
	if len(t.Fields) == 0 {
		v.text = bytes.TrimPrefix(v.text, []byte("("))
	}
	for i := range t.Fields {
		if w.err != nil || len(v.text) < 2 || v.text[0] != before {
			w.fail(errMalformed)
			return
		}
		v.text, before = v.text[1:], ','
		w.putLabel(i, t.Fields[i].Name)
		w.putValue(&t.Fields[i].Type, w.cut(&v, ',', ')'))
	}
	if string(v.text) != ")" {
		w.fail(errMalformed)
	}
	w.put('}')
}

// cut takes the element or field that begins a list. It is NULL if empty and unquoted.
func (w *writer) cut(list *item, delimiter, closer byte) item {
	text, first := list.text, item{copied: list.copied}
	if text[0] != '"' {
		for i, c := range text {
			if c == delimiter || c == closer {
				if list.text = text[i:]; i > 0 {
					first.text = text[:i]
				}
				return first
			}
		}
		w.fail(errMalformed)
		return item{}
	}
	// Arrays escape with a backslash. Composites double the character instead.
	for i, escapes := 1, 0; i+1 < len(text); i++ {
		if c := text[i]; c == '\\' || c == '"' && text[i+1] == '"' {
			i, escapes = i+1, escapes+1
		} else if c == '"' {
			first.text, list.text = text[1:i], text[i+1:]
			return w.unescape(first, escapes)
		}
	}
	w.fail(errMalformed)
	return item{}
}

// unescape works in place where it may, so that a value is copied once however deep it lies.
func (w *writer) unescape(v item, escapes int) item {
	if escapes == 0 {
		return v
	}
	plain := v.text[:0]
	if !v.copied {
		if plain = w.allocate(len(v.text) - escapes); plain == nil {
			return item{}
		}
	}
	for i := 0; i < len(v.text); i++ {
		if v.text[i] == '\\' || v.text[i] == '"' {
			i++
		}
		plain = append(plain, v.text[i])
	}
	return item{plain, true}
}
