package pgproxy

import (
	"encoding/binary"
	"io"
	"iter"
)

const (
	headerBytes      = 5 // a type, and a length that counts itself
	bufferBytes      = 32 << 10
	mostMessageBytes = 1 << 30 // the server's own limit
)

// batch is a run of whole protocol messages.
type batch []byte

// all yields each message's type and body.
func (b batch) all() iter.Seq2[byte, []byte] {
	return func(yield func(byte, []byte) bool) {
		for rest := b; len(rest) > 0; {
			size := messageSize(rest)
			if !yield(rest[0], rest[headerBytes:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

func messageSize(header []byte) int { return 1 + int(binary.BigEndian.Uint32(header[1:])) }

// batches yields all the whole messages that each read brings, so that a pipelined batch costs
// one write. A batch is valid until the next. The sequence ends with the input, or at garbage.
func batches(from io.Reader) iter.Seq[batch] {
	return func(yield func(batch) bool) {
		buffer := make([]byte, bufferBytes)
		filled := 0
		for {
			if filled == len(buffer) {
				buffer = append(buffer, make([]byte, len(buffer))...)
			}
			n, err := from.Read(buffer[filled:])
			filled += n
			whole := 0
			for filled-whole >= headerBytes {
				size := messageSize(buffer[whole:])
				if size < headerBytes || size > mostMessageBytes {
					return
				}
				if size > filled-whole {
					break
				}
				whole += size
			}
			if whole > 0 {
				if !yield(buffer[:whole]) {
					return
				}
				filled = copy(buffer, buffer[whole:filled])
			}
			if err != nil {
				return
			}
		}
	}
}
