package fill

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/room"
)

const (
	headerBytes = 5
	// bufferBytes is the longest row that is received without taking room.
	bufferBytes = 8 << 10
	// maxTextBytes is well above the text of a row whose JSON form is within the limit.
	maxTextBytes = 4 * origin.MaxRowBytes
	// maxMessageBytes bounds the other messages. The longest describes a result of 1,664 columns.
	maxMessageBytes = 256 << 10
)

var errHugeRow = errors.New("a row is too large to be received")

// unreadRow stands for a row that there was no room for.
type unreadRow struct{ pgproto3.DataRow }

// replies gives a frontend one message at a time. That leaves long rows to receive, which takes room
// for them first. The frontend would allocate whatever a header announces.
type replies struct {
	in *bufio.Reader
	// left is how much of its message the frontend has yet to read.
	left int
	// room is that of the last row.
	room room.Room
}

// peek returns the kind of the next message, and the size of its body.
func (r *replies) peek() (kind byte, size int, err error) {
	header, err := r.in.Peek(headerBytes)
	if err != nil {
		return 0, 0, err
	}
	return header[0], max(0, 1+int(binary.BigEndian.Uint32(header[1:]))-headerBytes), nil
}

func (r *replies) Read(p []byte) (int, error) {
	if r.left == 0 {
		_, size, err := r.peek()
		if err != nil {
			return 0, err
		}
		r.left = headerBytes + size
	}
	n, err := r.in.Read(p[:min(len(p), r.left)])
	r.left -= n
	return n, err
}

// receive returns the next message, which is valid until the next call, or until the room is released.
func (r *replies) receive(frontend *pgproto3.Frontend) (pgproto3.BackendMessage, error) {
	r.room.Release()
	kind, size, err := r.peek()
	switch {
	case err != nil:
		return nil, err
	case kind != 'D' || size <= bufferBytes:
		return frontend.Receive()
	case size > maxTextBytes:
		return nil, errHugeRow
	case !room.MayFill(size), !r.room.Take(size + min(size, origin.MaxRowBytes)): // or rows could fill the room, and none be encoded
		_, err := r.in.Discard(headerBytes + size)
		return new(unreadRow), err
	}
	message, row := make([]byte, headerBytes+size), new(pgproto3.DataRow)
	if _, err := io.ReadFull(r.in, message); err != nil {
		return nil, err
	}
	r.room.Shrink(size)
	return row, row.Decode(message[headerBytes:])
}
