package main

import (
	"bufio"
	"bytes"
	"log"
	"strconv"
	"time"

	"github.com/freshet/freshet/internal/edge/resp"
	"github.com/freshet/freshet/internal/edge/wire"
)

// protocol is how to ask one kind of server for a row.
type protocol struct {
	// greeting gets a reply of one line.
	greeting []byte
	// open, if set, starts a batch of so many keys.
	open func(dst []byte, keys int) []byte
	get  func(dst, key []byte) []byte
	// row reads a reply, which is valid until the next.
	row func(*bufio.Reader) []byte
	// set formats a write from an id, the row's length, the row and the key's length.
	set string
}

var protocols = map[string]protocol{
	"resp": {
		get: func(dst, key []byte) []byte { return appendBulk(append(dst, "*2\r\n$3\r\nGET\r\n"...), key) },
		row: func(r *bufio.Reader) []byte { return readSized(r, "$") },
		set: "*3\r\n$3\r\nSET\r\n$%[4]d\r\ntrips:%[1]d\r\n$%[2]d\r\n%[3]s\r\n",
	},
	"mget": {
		open: func(dst []byte, keys int) []byte {
			w := resp.Writer{Buf: dst}
			w.Array(1 + keys)
			w.Text("MGET")
			return w.Buf
		},
		get: appendBulk,
		row: readElement,
	},
	"fcall": {
		get: func(dst, key []byte) []byte {
			return appendBulk(append(dst, "*4\r\n$8\r\nFCALL_RO\r\n$3\r\nget\r\n$1\r\n1\r\n"...), key)
		},
		row: func(r *bufio.Reader) []byte {
			// Reading the token may overwrite the row, of which only the start is checked.
			row := readElement(r)
			row = bytes.Clone(row[:min(len(row), 32)])
			readSized(r, "$")
			return row
		},
	},
	"memcached": {
		get: func(dst, key []byte) []byte { return append(append(append(dst, "mg "...), key...), " v\r\n"...) },
		row: func(r *bufio.Reader) []byte { return readSized(r, "VA ") },
		set: "ms trips:%[1]d %[2]d\r\n%[3]s\r\n",
	},
	"frames": {
		greeting: wire.AppendUpgrade(nil, ""),
		get:      func(dst, key []byte) []byte { return wire.AppendGet(dst, &wire.Get{Key: key, Wait: time.Second}) },
		row:      readAnswer,
	},
}

func appendBulk(dst, value []byte) []byte {
	w := resp.Writer{Buf: dst}
	w.Bulk(value)
	return w.Buf
}

// readElement reads a bulk string, which may be the first of an array.
func readElement(r *bufio.Reader) []byte {
	if must(r.Peek(1))[0] == '*' {
		must(r.ReadSlice('\n'))
	}
	return readSized(r, "$")
}

func readSized(r *bufio.Reader, prefix string) []byte {
	line := must(r.ReadSlice('\n'))
	size, err := strconv.Atoi(string(bytes.TrimSpace(bytes.TrimPrefix(line, []byte(prefix)))))
	if err != nil || size < 0 {
		log.Fatalf("not a hit: %q", line)
	}
	return take(r, size+2)
}

func readAnswer(r *bufio.Reader) []byte {
	for {
		_, size, _ := wire.Next(must(r.Peek(wire.HeaderBytes)))
		if frame, _, _ := wire.Next(take(r, size)); frame.Kind == wire.KindAnswer {
			var answer wire.Answer
			must(0, wire.ParseAnswer(frame.Body, &answer))
			return answer.Row
		}
	}
}

func take(r *bufio.Reader, n int) []byte {
	data := must(r.Peek(n))
	must(r.Discard(n))
	return data
}
