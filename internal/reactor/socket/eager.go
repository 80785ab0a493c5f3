package socket

import (
	"context"
	"errors"
	"net"
	"sync"

	"github.com/freshet/freshet/internal/reactor/rawio"
)

// maxBacklogBytes is how much may wait for an end that does not read.
const maxBacklogBytes = 32 << 20

var errBacklog = errors.New("the other end has stopped reading")

// Eager never makes a writer wait: what the kernel will not take at once, a goroutine writes later.
// So whoever has a message can write it, and no other thread need wake up. It sits below TLS, which
// cannot resume a partial write.
type Eager struct {
	net.Conn
	Raw     *rawio.File
	drained func()

	mu      sync.Mutex
	backlog []byte
	// idle is set while there is a backlog, and closed when that has been written.
	idle chan struct{}
}

// NewEager takes a TCP or Unix connection over. It calls drained whenever it has written a backlog.
func NewEager(conn net.Conn, drained func()) *Eager {
	return &Eager{Conn: conn, Raw: rawio.New(conn.(rawio.Conn)), drained: drained}
}

func (s *Eager) Read(p []byte) (int, error) { return s.Raw.Read(p) }

func (s *Eager) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := p
	if s.idle == nil {
		// An error here comes up again in drain, which closes the socket.
		if rest = p[s.Raw.TryWrite(p):]; len(rest) == 0 {
			return len(p), nil
		}
		s.idle = make(chan struct{})
		go s.drain(s.idle)
	}
	if len(s.backlog) > maxBacklogBytes {
		return 0, errBacklog
	}
	s.backlog = append(s.backlog, rest...)
	return len(p), nil
}

func (s *Eager) draining() chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.idle
}

// BackedUp reports whether a write would only add to the backlog.
func (s *Eager) BackedUp() bool { return s.draining() != nil }

// AwaitDrained returns once the present backlog has been written, or never will be.
func (s *Eager) AwaitDrained(ctx context.Context) {
	if idle := s.draining(); idle != nil {
		select {
		case <-idle:
		case <-ctx.Done():
		}
	}
}

func (s *Eager) drain(idle chan struct{}) {
	defer close(idle)
	for {
		s.mu.Lock()
		next := s.backlog
		if s.backlog = nil; len(next) == 0 {
			s.idle = nil
		}
		s.mu.Unlock()
		if len(next) == 0 {
			s.drained()
			return
		}
		if _, err := s.Conn.Write(next); err != nil {
			_ = s.Close() // which its reader notices
			return
		}
	}
}
