package stream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/room"
)

const (
	headerBytes = 5
	// dataHeaderBytes is the size of XLogData before its pgoutput message.
	dataHeaderBytes = 1 + 3*8
	bufferBytes     = 128 << 10
	// maxMessageBytes is the longest message that is held whole, if there is room.
	maxMessageBytes = 2 * origin.MaxRowBytes
	writeTimeout    = 5 * time.Second
)

// link frames the messages of a replication connection. Unlike pgproto3's reader, it keeps
// taking a message apart from reading the socket, so that the caller can finish its batch
// before it waits, and it bounds the memory that one message takes.
type link struct {
	socket net.Conn
	buffer []byte
	// room is that of a buffer over bufferBytes.
	room room.Room
	// buffer[from:to] has been read and not yet returned.
	from, to int
	// wanted is the size of the incomplete message at from.
	wanted   int
	deadline time.Time
}

func newLink(socket net.Conn) *link {
	return &link{socket: socket, buffer: make([]byte, bufferBytes)}
}

// frame is one message of the server. Its body is valid until the next call of fill.
type frame struct {
	kind byte
	body []byte
	// long is the size of a body that cannot be held, which the caller must take with read.
	long int
}

// next returns the next message if it has arrived.
func (l *link) next() (frame, bool) {
	unread := l.buffer[l.from:l.to]
	l.wanted = headerBytes
	if len(unread) < headerBytes {
		return frame{}, false
	}
	size := max(headerBytes, 1+int(binary.BigEndian.Uint32(unread[1:])))
	if len(unread) < size && size > bufferBytes && len(unread) < changeHeadBytes {
		return frame{}, false // its kind is not known yet
	}
	if size > maxMessageBytes || size > bufferBytes && isChange(unread) && !l.makeRoom(size) {
		l.from += headerBytes
		return frame{kind: unread[0], long: size - headerBytes}, true
	}
	if l.wanted = size; len(unread) < size {
		return frame{}, false
	}
	l.from += size
	return frame{kind: unread[0], body: unread[headerBytes:size]}, true
}

// makeRoom reports whether the buffer may grow to a size.
func (l *link) makeRoom(size int) bool {
	return size <= l.room.Bytes() || l.room.Take(size-l.room.Bytes())
}

// changeHeadBytes is enough of a message for isChange.
const changeHeadBytes = headerBytes + dataHeaderBytes + 1

// isChange reports whether a message is about a row. Only those can be shortened. The others need no more than a few bytes for each relation or column.
func isChange(head []byte) bool {
	kind := head[changeHeadBytes-1]
	return head[0] == 'd' && head[headerBytes] == 'w' && (kind == kindInsert || kind == kindUpdate || kind == kindDelete)
}

// read takes bytes that have already arrived.
func (l *link) read(p []byte) int {
	n := copy(p, l.buffer[l.from:l.to])
	l.from += n
	return n
}

// fill reads the socket once, and reports whether anything came before the deadline.
func (l *link) fill(deadline time.Time) (bool, error) {
	unread := l.buffer[l.from:l.to]
	if size := max(l.wanted, bufferBytes); size != len(l.buffer) {
		if l.buffer = make([]byte, size); size == bufferBytes {
			l.room.Release()
		}
		l.from, l.to = 0, copy(l.buffer, unread)
	} else if l.from > 0 {
		l.from, l.to = 0, copy(l.buffer, unread)
	}
	if !deadline.Equal(l.deadline) {
		l.deadline = deadline
		if err := l.socket.SetReadDeadline(deadline); err != nil {
			return false, fmt.Errorf("read: %w", err)
		}
	}
	n, err := l.socket.Read(l.buffer[l.to:])
	l.to += n
	if n == 0 && err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return false, fmt.Errorf("read: %w", err)
	}
	return n > 0, nil
}

// report tells the member how far the stream has come. It names no flush position, and a sender that
// has none is never counted as a synchronous replica.
func (l *link) report(lsn wal.LSN) error { return l.send(postgres.StatusUpdate(lsn, 0, false)) }

// confirm moves the slot on to a boundary, reports lsn and asks for a reply. That takes a flush position, so the
// same write takes it back: synchronous_standby_names may become * before any probe shows it.
func (l *link) confirm(boundary, lsn wal.LSN) error {
	return l.send(postgres.StatusUpdate(0, boundary, false), postgres.StatusUpdate(lsn, 0, true))
}

func (l *link) send(messages ...pgproto3.FrontendMessage) (err error) {
	var encoded []byte
	for _, message := range messages {
		if encoded, err = message.Encode(encoded); err != nil {
			break
		}
	}
	if err == nil {
		err = l.socket.SetWriteDeadline(time.Now().Add(writeTimeout))
	}
	if err == nil {
		_, err = l.socket.Write(encoded)
	}
	if err != nil {
		return fmt.Errorf("write: %w", err)
	}
	return nil
}

// serverError decodes the body of an ErrorResponse.
func serverError(body []byte) error {
	var response pgproto3.ErrorResponse
	if err := response.Decode(body); err != nil {
		return fmt.Errorf("decode the member's error: %w", err)
	}
	return pgconn.ErrorResponseToPgError(&response)
}
