package decode

import (
	"bytes"
	"encoding/json"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// unescape is unquote for text that is to be kept. It copies whole stretches between escapes, where
// encoding/json takes each byte twice. What a node never writes is left to that package.
func unescape(value []byte) (_ string, isString bool) {
	if len(value) < 2 || value[0] != '"' {
		return "", false
	}
	rest := value[1 : len(value)-1]
	at := bytes.IndexByte(rest, '\\')
	if at < 0 {
		return string(rest), true
	}
	if !utf8.Valid(rest) {
		return unescapeSlowly(value)
	}
	var text strings.Builder
	text.Grow(len(rest))
	for ; at >= 0; at = bytes.IndexByte(rest, '\\') {
		r, size := escaped(rest[at:])
		if size == 0 {
			return unescapeSlowly(value)
		}
		text.Write(rest[:at])
		text.WriteRune(r)
		rest = rest[at+size:]
	}
	text.Write(rest)
	return text.String(), true
}

func unescapeSlowly(value []byte) (string, bool) {
	var text string
	err := json.Unmarshal(value, &text)
	return text, err == nil
}

var shortEscapes = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// escaped reads the escape that text starts with. Its size is zero if it is malformed, or half of a pair.
func escaped(text []byte) (r rune, size int) {
	const short, long = len(`\n`), len(`\u001f`)
	switch {
	case len(text) >= short && shortEscapes[text[1]] != 0:
		return rune(shortEscapes[text[1]]), short
	case len(text) >= long && text[1] == 'u':
		code, err := strconv.ParseUint(string(text[short:long]), 16, 16)
		if err == nil && !utf16.IsSurrogate(rune(code)) {
			return rune(code), long
		}
	}
	return 0, 0
}
