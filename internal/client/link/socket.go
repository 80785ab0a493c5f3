package link

import (
	"bufio"
	"errors"
	"net"
	"sync"

	"github.com/freshet/freshet/internal/client/rawio"
)

// maxBacklogBytes is how much may wait for a node that does not read.
const maxBacklogBytes = 32 << 20

var errBacklog = errors.New("the node has stopped reading")

// socket is a connection whose Write never blocks. It sits below TLS, which cannot resume a
// partial write.
type socket struct {
	net.Conn
	raw *rawio.File
	// upgraded says that the handshakes are over, and Read no longer waits.
	upgraded bool
	// emptied says that the last Read left nothing, so that the next need not ask.
	emptied bool

	mu       sync.Mutex
	backlog  []byte
	draining bool // a goroutine is writing the backlog, and later bytes must queue behind it
}

func newSocket(conn *net.TCPConn) *socket {
	return &socket{Conn: conn, raw: rawio.New(conn)}
}

func (s *socket) Read(p []byte) (int, error) {
	switch {
	case !s.upgraded:
		return s.raw.Read(p)
	case s.emptied:
		s.emptied = false
		return 0, rawio.ErrWouldBlock
	}
	n, err := s.raw.TryRead(p)
	s.emptied = 0 < n && n < len(p)
	return n, err
}

// buffered is a socket for TLS, which would make a system call for each record of 16 KiB.
type buffered struct {
	*socket
	reader *bufio.Reader
}

func (b buffered) Read(p []byte) (int, error) { return b.reader.Read(p) }

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := p
	if !s.draining {
		// An error here comes up again in drain, which closes the socket.
		if rest = p[s.raw.TryWrite(p):]; len(rest) == 0 {
			return len(p), nil
		}
		s.draining = true
		go s.drain()
	}
	if len(s.backlog) > maxBacklogBytes {
		return 0, errBacklog
	}
	s.backlog = append(s.backlog, rest...)
	return len(p), nil
}

func (s *socket) drain() {
	for {
		s.mu.Lock()
		chunk := s.backlog
		s.backlog, s.draining = nil, len(chunk) > 0
		s.mu.Unlock()
		if len(chunk) == 0 {
			return
		}
		if _, err := s.Conn.Write(chunk); err != nil {
			_ = s.Close()
		}
	}
}
