package row

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"slices"
)

var (
	errMalformed = errors.New("the value does not have the form of its type")
	errLabel     = errors.New("its enum has changed since the catalog was read")
)

// longestWord is more than the text of any label or timestamp, which are copied without taking room.
const longestWord = 1 << 10

// putValue adds the JSON form of one value.
func (w *writer) putValue(t *Type, v item) {
	switch text := v.text; {
	case text == nil:
		w.putWord("null")
	case t.Form == Array:
		w.putArray(t, v)
	case t.Form == Object:
		w.putObject(t, v)
	case t.Form == String:
		w.putString(text)
	case len(text) > longestWord && (t.Form == Label || t.Form == Timestamp):
		w.fail(errMalformed)
	case t.Form == Label:
		if _, known := slices.BinarySearch(t.Labels, string(text)); !known {
			w.fail(errLabel)
		}
		w.putString(text)
	case len(text) == 0:
		w.fail(errMalformed)
	default:
		w.putScalar(t.Form, text)
	}
}

// putScalar adds a value of a form whose text is never empty.
func (w *writer) putScalar(form Form, text []byte) {
	switch form {
	case Bool:
		if text[0] == 't' {
			w.putWord("true")
		} else {
			w.putWord("false")
		}
	case Number:
		if last := text[len(text)-1]; last < '0' || last > '9' {
			w.putString(text) // NaN or Infinity, for which JSON has no number.
		} else {
			w.put(text...)
		}
	case JSON:
		w.put(text...)
	case Timestamp:
		text = bytes.Replace(text, []byte(" "), []byte("T"), 1)
		w.putString(bytes.Replace(text, []byte("+00"), []byte("Z"), 1))
	case Bytes:
		w.putBytes(text)
	default:
		w.fail(errors.New("unknown form " + string(form)))
	}
}

// putBytes turns hex into base64, a piece at a time.
func (w *writer) putBytes(text []byte) {
	digits, isHex := bytes.CutPrefix(text, []byte(`\x`))
	if !isHex {
		w.fail(errMalformed)
	}
	w.put('"')
	var raw [3 * 128]byte // base64 pads no multiple of three
	for piece := range slices.Chunk(digits, hex.EncodedLen(len(raw))) {
		n, err := hex.Decode(raw[:], piece)
		if err != nil {
			w.fail(errMalformed)
		}
		if !w.fits(base64.StdEncoding.EncodedLen(n)) {
			return
		}
		w.out = base64.StdEncoding.AppendEncode(w.out, raw[:n])
	}
	w.put('"')
}

// putString quotes UTF-8 text, escaping only what JSON requires.
func (w *writer) putString(text []byte) {
	const digits = "0123456789abcdef"
	w.put('"')
	copied := 0
	for i, c := range text {
		if !escaped[c] {
			continue
		}
		if w.put(text[copied:i]...); w.err != nil {
			return
		}
		copied = i + 1
		switch c {
		case '"', '\\':
			w.put('\\', c)
		case '\n':
			w.put('\\', 'n')
		case '\r':
			w.put('\\', 'r')
		case '\t':
			w.put('\\', 't')
		default:
			w.put('\\', 'u', '0', '0', digits[c>>4], digits[c&15])
		}
	}
	w.put(text[copied:]...)
	w.put('"')
}

var escaped = func() (table [256]bool) {
	for c := range table {
		table[c] = c < ' ' || c == '"' || c == '\\'
	}
	return table
}()
