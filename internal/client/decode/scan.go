package decode

import (
	"bytes"
	"errors"
)

var errSyntax = errors.New("the row is not JSON")

// items walks the members of an object or the elements of an array, without decoding or
// validating them.
type items struct {
	rest []byte
	// end is the closing bracket.
	end     byte
	started bool
	err     error

	// name is the present member's, and value its JSON text.
	name, value []byte
}

// next moves to the next item, and reports whether there is one.
func (it *items) next() bool {
	rest := skipSpace(it.rest)
	switch {
	case len(rest) == 0:
		return it.fail()
	case rest[0] == it.end:
		return false
	case it.started && rest[0] != ',':
		return it.fail()
	case it.started:
		rest = skipSpace(rest[1:])
	}
	it.started = true
	if it.end == '}' {
		size := valueSize(rest)
		name, ok := unquote(rest[:size])
		if rest = skipSpace(rest[size:]); !ok || len(rest) == 0 || rest[0] != ':' {
			return it.fail()
		}
		it.name, rest = name, skipSpace(rest[1:])
	}
	size := valueSize(rest)
	it.value, it.rest = rest[:size], rest[size:]
	return size > 0 || it.fail()
}

func (it *items) fail() bool {
	it.err = errSyntax
	return false
}

func skipSpace(text []byte) []byte {
	for len(text) > 0 && text[0] <= ' ' {
		text = text[1:]
	}
	return text
}

// valueSize returns the length of the value that text starts with, or zero if it has no end.
func valueSize(text []byte) int {
	depth := 0
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			size := stringSize(text[i:])
			if size == 0 {
				return 0
			}
			if i += size - 1; depth == 0 {
				return i + 1
			}
		case c == '{' || c == '[':
			depth++
		case depth == 0 && (c == ',' || c == '}' || c == ']' || c <= ' '):
			return i
		case c == '}' || c == ']':
			if depth--; depth == 0 {
				return i + 1
			}
		}
	}
	return 0
}

func stringSize(text []byte) int {
	for end := 1; ; end++ {
		quote := bytes.IndexByte(text[end:], '"')
		if quote < 0 {
			return 0
		}
		end += quote
		backslashes := 0
		for text[end-1-backslashes] == '\\' {
			backslashes++
		}
		if backslashes%2 == 0 {
			return end + 1
		}
	}
}

// unquote returns the text of a string, which may point into value.
func unquote(value []byte) (text []byte, isString bool) {
	if len(value) < 2 || value[0] != '"' {
		return nil, false
	}
	if bytes.IndexByte(value, '\\') < 0 {
		return value[1 : len(value)-1], true
	}
	unescaped, ok := unescape(value)
	return []byte(unescaped), ok
}
