//go:build linux && (amd64 || arm64)

package main

import (
	"bufio"
	"bytes"
	"fmt"
	"strconv"
	"time"

	"github.com/freshet/freshet/internal/edge/resp"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/span"
)

// protocol is one way to ask a server for rows.
type protocol struct {
	// greeting gets a reply of one line.
	greeting []byte
	// open, if set, starts a batch of so many keys.
	open func(dst []byte, keys int) []byte
	// get may ignore the session's token.
	get func(dst, key, token []byte) []byte
	// row reads a reply, which is valid until the next read.
	row func(*bufio.Reader) []byte
	// rest, if set, reads what follows a row.
	rest func(*bufio.Reader) []byte
	// last, if set, reads what follows a batch's rows.
	last func(*bufio.Reader) []byte
	// set, if the server takes writes, gets a reply of one line.
	set func(dst, key, row []byte) []byte
}

var protocols = map[string]protocol{
	"get": {
		get: func(dst, key, _ []byte) []byte { return appendBulk(append(dst, "*2\r\n$3\r\nGET\r\n"...), key) },
		row: readBulk,
		set: func(dst, key, row []byte) []byte {
			return appendBulk(appendBulk(append(dst, "*3\r\n$3\r\nSET\r\n"...), key), row)
		},
	},
	"mget": {
		open: func(dst []byte, keys int) []byte {
			w := resp.Writer{Buf: dst}
			w.Array(1 + keys)
			w.Text("MGET")
			return w.Buf
		},
		get: func(dst, key, _ []byte) []byte { return appendBulk(dst, key) },
		row: readBulk,
	},
	"get+token": {
		get: func(dst, key, token []byte) []byte {
			return appendBulk(appendBulk(append(dst, "*5\r\n$8\r\nFCALL_RO\r\n$3\r\nget\r\n$1\r\n1\r\n"...), key), token)
		},
		row: readBulk, rest: readBulk,
	},
	"frames": {
		greeting: wire.AppendUpgrade(nil, ""),
		get:      func(dst, key, _ []byte) []byte { return wire.AppendGet(dst, &wire.Get{Key: key, Wait: time.Second}) },
		row:      readAnswer,
	},
	"frames+token": {
		greeting: wire.AppendUpgrade(nil, ""),
		get: func(dst, key, token []byte) []byte {
			return wire.AppendGet(dst, &wire.Get{Key: key, Mode: read.Session, Token: token, Wait: time.Second})
		},
		row: readAnswer,
	},
	"frames+span": {
		greeting: wire.AppendUpgrade(nil, ""),
		get: func(dst, key, token []byte) []byte {
			field := append(wire.AppendDemand(make([]byte, 0, 256), new(span.Demand)), token...)
			return wire.AppendGet(dst, &wire.Get{Key: key, Mode: read.Spanned, Token: field, Wait: time.Second})
		},
		row: readAnswer,
	},
	"get_many":     callOfMany("get_many"),
	"get_snapshot": callOfMany("get_snapshot"),
	"meta": {
		get: func(dst, key, _ []byte) []byte { return append(append(append(dst, "mg "...), key...), " v\r\n"...) },
		row: func(r *bufio.Reader) []byte { return readSized(r, "VA ") },
		set: func(dst, key, row []byte) []byte { return fmt.Appendf(dst, "ms %s %d\r\n%s\r\n", key, len(row), row) },
	},
}

// callOfMany reads a batch by one call of a function, in a new session.
func callOfMany(function string) protocol {
	return protocol{
		open: func(dst []byte, keys int) []byte {
			w := resp.Writer{Buf: dst}
			w.Array(4 + keys)
			w.Text("FCALL_RO", function, "0", "")
			return w.Buf
		},
		get: func(dst, key, _ []byte) []byte { return appendBulk(dst, key) },
		row: readBulk, last: readBulk,
	}
}

func appendBulk(dst, value []byte) []byte {
	w := resp.Writer{Buf: dst}
	w.Bulk(value)
	return w.Buf
}

// readBulk reads a bulk string, which may be the first of an array.
func readBulk(r *bufio.Reader) []byte {
	if must(r.Peek(1))[0] == '*' {
		must(r.ReadSlice('\n'))
	}
	return readSized(r, "$")
}

// readSized returns the first line itself if that announces no value.
func readSized(r *bufio.Reader, prefix string) []byte {
	line := must(r.ReadSlice('\n'))
	digits, announced := bytes.CutPrefix(line[:len(line)-2], []byte(prefix))
	size, err := strconv.Atoi(string(digits))
	if !announced || err != nil || size < 0 {
		return line
	}
	return take(r, size+2)[:size]
}

func readAnswer(r *bufio.Reader) []byte {
	for {
		_, size, _ := wire.Next(must(r.Peek(wire.HeaderBytes)))
		switch frame, _, _ := wire.Next(take(r, size)); frame.Kind {
		case wire.KindPending:
			return []byte("a read that has to wait")
		case wire.KindAnswer:
			var answer wire.Answer
			check(wire.ParseAnswer(frame.Body, &answer))
			return answer.Row
		default:
		}
	}
}

func take(r *bufio.Reader, n int) []byte {
	data := must(r.Peek(n))
	must(r.Discard(n))
	return data
}
