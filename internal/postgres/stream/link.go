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

	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/wal"
)

const (
	headerBytes = 5
	bufferBytes = 128 << 10
	// maxMessageBytes is how much of one message is kept. A row may be a gigabyte, and of one
	// that large only the key is of use.
	maxMessageBytes = 2 * origin.MaxRowBytes
	writeTimeout    = 5 * time.Second
)

// link frames the messages of a replication connection. Unlike pgproto3's reader, it keeps
// taking a message apart from reading the socket, so that the caller can finish its batch
// before it waits, and it bounds the memory that one message takes.
type link struct {
	socket net.Conn
	buffer []byte
	// buffer[from:to] has been read and not yet returned.
	from, to int
	// wanted is the size of the incomplete message at from.
	wanted int
	// skip is how much of a cut message is still to be thrown away.
	skip     int
	deadline time.Time
}

func newLink(socket net.Conn) *link {
	return &link{socket: socket, buffer: make([]byte, bufferBytes)}
}

// frame is one message of the server. Its body is valid until the next call of fill.
type frame struct {
	kind byte
	body []byte
}

// next returns the next message if it has arrived, cut to maxMessageBytes.
func (l *link) next() (frame, bool) {
	skipped := min(l.skip, l.to-l.from)
	l.from += skipped
	l.skip -= skipped

	unread := l.buffer[l.from:l.to]
	l.wanted = headerBytes
	if len(unread) < headerBytes {
		return frame{}, false
	}
	size := max(headerBytes, 1+int(binary.BigEndian.Uint32(unread[1:])))
	l.wanted = min(size, maxMessageBytes)
	if len(unread) < l.wanted {
		return frame{}, false
	}
	l.from += l.wanted
	l.skip = size - l.wanted
	return frame{kind: unread[0], body: unread[headerBytes:l.wanted]}, true
}

// fill reads the socket once, and reports whether anything came before the deadline.
func (l *link) fill(deadline time.Time) (bool, error) {
	unread := l.buffer[l.from:l.to]
	if size := max(l.wanted, bufferBytes); size != len(l.buffer) {
		l.buffer = make([]byte, size)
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

// start sends the command that begins the stream. Its outcome arrives as a frame.
func (l *link) start(command string) error {
	return l.send(&pgproto3.Query{String: command})
}

// confirm sends a standby status update with one LSN as written, flushed and applied.
func (l *link) confirm(lsn wal.LSN, askForReply bool) error {
	return l.send(postgres.StatusUpdate(lsn, askForReply))
}

func (l *link) send(message pgproto3.FrontendMessage) error {
	encoded, err := message.Encode(nil)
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
