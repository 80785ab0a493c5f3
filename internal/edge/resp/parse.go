// Package resp reads requests and writes replies in the Redis protocol, RESP2 and RESP3.
//
// It does no I/O and copies nothing: arguments are slices of the input. Whatever the input, and
// wherever it is cut, Parse yields the same requests or the same refusal, and it refuses a
// request as soon as its declared size is over the limit.
package resp

import (
	"bytes"
	"errors"
	"fmt"
)

// MaxArgs is the most arguments that a request may have, its command's name included.
const MaxArgs = 8192

// maxDigits bounds a length, so that it cannot overflow or be padded without end.
const maxDigits = 9

// After any of these errors the next request cannot be found, so the connection must end.
var (
	ErrTooLarge    = errors.New("the request is too large")
	ErrTooManyArgs = fmt.Errorf("a request may have at most %d arguments", MaxArgs)
	ErrHTTP        = errors.New("this port speaks the Redis protocol; HTTP is on the node's http address")
	ErrTLS         = errors.New("this port does not use TLS")

	errLength = errors.New("expected a length and CRLF")
	errBulk   = errors.New("expected a bulk string that ends in CRLF")
	errQuotes = errors.New("unbalanced quotes")
)

// Parse appends to args the arguments of the first request in input, and returns that request's
// size, which is at most limit. The size is zero if the request is not complete yet. An empty
// request has a size but no arguments.
func Parse(args [][]byte, input []byte, limit int) (_ [][]byte, size int, err error) {
	if len(input) == 0 {
		return args, 0, nil
	}
	kept := len(args)
	input = input[:min(len(input), limit)]
	if input[0] == '*' {
		args, size, err = parseArray(args, input, limit)
	} else {
		args, size, err = parseInline(args, input)
	}
	if size > 0 {
		return args, size, nil
	}
	if err == nil && len(input) == limit {
		err = ErrTooLarge
	}
	return args[:kept], 0, err
}

// ParseGet is a short cut for the commonest request: a GET whose name is all in one case, with a
// key of under 100 bytes. The size is zero if input starts with anything else, which Parse must judge.
func ParseGet(input []byte) (key []byte, size int) {
	const upper, lower = "*2\r\n$3\r\nGET\r\n$", "*2\r\n$3\r\nget\r\n$"
	if len(input) < len(upper) || string(input[:len(upper)]) != upper && string(input[:len(lower)]) != lower {
		return nil, 0
	}
	length, start, _ := parseLength(input, len(upper))
	end := start + length
	if start == 0 || start > len(upper)+len("99\r\n") || end+2 > len(input) || string(input[end:end+2]) != "\r\n" {
		return nil, 0
	}
	return input[start:end:end], end + 2
}

func parseArray(args [][]byte, input []byte, limit int) ([][]byte, int, error) {
	count, at, err := parseLength(input, 1)
	if at == 0 {
		return args, 0, err
	}
	if count > MaxArgs {
		return args, 0, ErrTooManyArgs
	}
	for range count {
		if at == len(input) {
			return args, 0, nil
		}
		if input[at] != '$' {
			return args, 0, errBulk
		}
		length, start, err := parseLength(input, at+1)
		if start == 0 {
			return args, 0, err
		}
		end := start + length
		switch {
		case end+2 > limit:
			return args, 0, ErrTooLarge
		case end+2 > len(input):
			return args, 0, nil
		case input[end] != '\r' || input[end+1] != '\n':
			return args, 0, errBulk
		}
		args = append(args, input[start:end:end])
		at = end + 2
	}
	return args, at, nil
}

// parseLength reads digits and CRLF. The offset that follows them is zero if they are cut short.
func parseLength(input []byte, start int) (length, next int, err error) {
	for at := start; at < len(input); at++ {
		switch digit := input[at] - '0'; {
		case digit <= 9 && at-start < maxDigits:
			length = length*10 + int(digit)
		case input[at] != '\r' || at == start:
			return 0, 0, errLength
		case at+1 == len(input):
			return 0, 0, nil
		case input[at+1] != '\n':
			return 0, 0, errLength
		default:
			return length, at + 2, nil
		}
	}
	return 0, 0, nil
}

// tlsHandshake is the first byte that a TLS client sends.
const tlsHandshake = 0x16

// parseInline reads a line as typed into netcat: words, which may be in quotes, with no escapes.
func parseInline(args [][]byte, input []byte) ([][]byte, int, error) {
	if input[0] == tlsHandshake {
		return args, 0, ErrTLS
	}
	line, _, complete := bytes.Cut(input, []byte("\n"))
	if !complete {
		return args, 0, nil
	}
	size := len(line) + 1
	// A web page can make a browser post to this port, and the body would be run as commands.
	if bytes.Contains(line, []byte(" HTTP/")) {
		return args, 0, ErrHTTP
	}
	const blank = " \t\r"
	for count := 0; ; count++ {
		if line = bytes.TrimLeft(line, blank); len(line) == 0 {
			return args, size, nil
		}
		if count == MaxArgs {
			return args, 0, ErrTooManyArgs
		}
		word := line
		if line[0] == '"' || line[0] == '\'' {
			if word, line, complete = bytes.Cut(line[1:], line[:1]); !complete {
				return args, 0, errQuotes
			}
		} else {
			if end := bytes.IndexAny(line, blank); end >= 0 {
				word = line[:end]
			}
			line = line[len(word):]
		}
		args = append(args, word)
	}
}
