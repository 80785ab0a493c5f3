package edge

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
)

// tlsLayer is what a tls.Conn takes for its socket. It is one until the handshake is over. Once it
// is detached, records come from and go to memory, so that a loop can move them without blocking.
type tlsLayer struct {
	net.Conn
	secured           *tls.Conn
	shaking, detached bool
	// turn is set while the handshake has one.
	turn *turns
	// owner is charged for received, what the tls.Conn keeps of its input.
	owner    *connection
	received int
	input    *tlsInput
	// unread and unsent are records. The latter is borrowed only while there are some.
	unread []byte
	unsent *bytes.Buffer
}

const maxRecordBytes = 16 << 10

var tlsBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func borrowBuffer() *bytes.Buffer {
	buffer := tlsBuffers.Get().(*bytes.Buffer)
	buffer.Reset()
	return buffer
}

func secure(conn net.Conn, config *tls.Config, owner *connection) *tls.Conn {
	layer := &tlsLayer{Conn: conn, owner: owner, shaking: true}
	layer.secured = tls.Server(layer, config)
	return layer.secured
}

// unwrap returns a connection's socket, and its TLS if it has any. The socket is nil until the
// handshake is over.
func unwrap(conn net.Conn) (net.Conn, *tlsLayer) {
	secured, ok := conn.(*tls.Conn)
	if !ok {
		return conn, nil
	}
	layer, ok := secured.NetConn().(*tlsLayer)
	if !ok || !secured.ConnectionState().HandshakeComplete {
		return nil, nil
	}
	return layer.Conn, layer
}

// detach gives the connection whatever came right behind the handshake.
func (t *tlsLayer) detach(s *connection) {
	t.detached, t.input = true, inputOf(t.secured)
	t.open(s, nil, s.backlog.add)
}

// open calls take with the input that the records complete.
func (t *tlsLayer) open(s *connection, records []byte, take func(input []byte)) {
	input := borrowBuffer()
	defer tlsBuffers.Put(input)
	t.unread = records
	_, err := input.ReadFrom(t.secured)
	t.unread, t.received = nil, t.input.trim()
	switch {
	case err == nil:
		s.endInput()
	case !errors.Is(err, os.ErrDeadlineExceeded):
		// Only the alert can still be sent.
		s.ending = true
	}
	take(input.Bytes())
}

// seal returns the records to send next. It takes the connection's output a piece at a time, so that
// a huge reply does not hold up the loop.
func (t *tlsLayer) seal(s *connection) (records []byte) {
	piece := s.output()
	if t.unsent != nil {
		piece = nil
	}
	if piece = piece[:min(len(piece), maxUnsentBytes)]; len(piece) > 0 {
		_, _ = t.secured.Write(piece) // It fails only after an alert, which has ended the connection.
	}
	if s.markSent(len(piece)); s.finished() {
		_ = t.secured.CloseWrite()
	}
	if t.unsent != nil {
		records = t.unsent.Bytes()
	}
	return records
}

// markSent notes that n more bytes of the records have been written.
func (t *tlsLayer) markSent(n int) {
	if t.unsent == nil {
		return
	}
	if t.unsent.Next(n); t.unsent.Len() == 0 {
		tlsBuffers.Put(t.unsent)
		t.unsent = nil
	}
}

// held returns the memory that the layer keeps. It may be called on nil.
func (t *tlsLayer) held() (bytes int) {
	if t == nil {
		return 0
	}
	if t.unsent != nil {
		bytes = t.unsent.Cap()
	}
	return bytes + t.received
}

// Read reports a timeout when the records run out: that is the one error which a tls.Conn survives.
func (t *tlsLayer) Read(buffer []byte) (int, error) {
	if !t.detached {
		n, err := t.Conn.Read(buffer)
		if t.shaking {
			t.received += n
			t.owner.account(t.received)
		}
		return n, err
	}
	if len(t.unread) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	n := copy(buffer, t.unread)
	t.unread = t.unread[n:]
	return n, nil
}

func (t *tlsLayer) Write(records []byte) (int, error) {
	if !t.detached {
		t.endTurn()
		return t.Conn.Write(records)
	}
	if t.unsent == nil {
		t.unsent = borrowBuffer()
	}
	return t.unsent.Write(records)
}
