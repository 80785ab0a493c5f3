package resp

import "strconv"

// Version is a version of the protocol.
type Version uint8

// A connection starts in RESP2, and HELLO changes that.
const (
	RESP2 Version = 2
	RESP3 Version = 3
)

// Writer appends replies to Buf. RESP2 gets the nearest thing to each type that only RESP3 has.
type Writer struct {
	Buf     []byte
	Version Version
}

// Simple writes a status such as OK.
func (w *Writer) Simple(text string) { w.line('+', text) }

// Error writes an error, whose first word is its code.
func (w *Writer) Error(text string) { w.line('-', text) }

// line blanks control characters, since the text may quote a key, and a line break in it would
// be read as the start of another reply.
func (w *Writer) line(kind byte, text string) {
	w.Buf = append(w.Buf, kind)
	for i := range len(text) {
		w.Buf = append(w.Buf, max(text[i], ' '))
	}
	w.Buf = append(w.Buf, '\r', '\n')
}

// Int writes an integer.
func (w *Writer) Int(n int) { w.Buf = appendHeader(w.Buf, ':', n) }

// Bulk writes a string of any bytes.
func (w *Writer) Bulk(value []byte) { w.Buf = appendBulk(w.Buf, value) }

// Text writes each of values as Bulk does.
func (w *Writer) Text(values ...string) {
	for _, value := range values {
		w.Buf = appendBulk(w.Buf, value)
	}
}

// Null writes the absence of a value.
func (w *Writer) Null() {
	if w.Version == RESP3 {
		w.Buf = append(w.Buf, "_\r\n"...)
	} else {
		w.Buf = append(w.Buf, "$-1\r\n"...)
	}
}

// Array starts an array. The next n replies are its elements.
func (w *Writer) Array(n int) { w.Buf = appendHeader(w.Buf, '*', n) }

// Map starts a map. The next 2n replies are its keys and values, in turn.
func (w *Writer) Map(n int) {
	if w.Version == RESP3 {
		w.Buf = appendHeader(w.Buf, '%', n)
	} else {
		w.Array(2 * n)
	}
}

func appendBulk[T string | []byte](dst []byte, value T) []byte {
	dst = appendHeader(dst, '$', len(value))
	dst = append(dst, value...)
	return append(dst, '\r', '\n')
}

func appendHeader(dst []byte, kind byte, n int) []byte {
	if 100 <= n && n <= 999 { // the length of most rows, for which strconv has no fast path
		return append(dst, kind, '0'+byte(n/100), '0'+byte(n/10%10), '0'+byte(n%10), '\r', '\n')
	}
	dst = strconv.AppendInt(append(dst, kind), int64(n), 10)
	return append(dst, '\r', '\n')
}
