package stream

import (
	"net"
	"time"

	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/reactor/socket"
)

// Pacer is a Sink that wants its commits in batches. A member sends about three packets for
// each commit, and waking up for each costs far more than decoding it.
type Pacer interface {
	// Rest is called when all that has arrived has been delivered. The stream is not read until
	// it returns, which must be within milliseconds.
	Rest()
}

// pacedSocket rests between reads. It lies beneath TLS, which alone could not tell whether the
// socket has been drained.
type pacedSocket struct {
	net.Conn
	// pacer is set once the stream has started.
	pacer   Pacer
	drained bool
	readBy  time.Time
}

func pace(task postgres.Loop) func(net.Conn) (net.Conn, error) {
	return func(conn net.Conn) (net.Conn, error) {
		adopted, err := task.Adopt(conn)
		return &pacedSocket{Conn: adopted}, err
	}
}

// startPacing hands a connection to the task's loop, and lets a sink set its pace if it wants to.
func startPacing(conn net.Conn, task postgres.Loop, sink Sink) {
	if paced, ok := socket.Beneath(conn).(*pacedSocket); ok {
		paced.pacer, _ = sink.(Pacer)
		task.Attend(paced.Conn, true)
	}
}

func (s *pacedSocket) SetReadDeadline(t time.Time) error {
	s.readBy = t
	return s.Conn.SetReadDeadline(t)
}

func (s *pacedSocket) Read(p []byte) (int, error) {
	if s.pacer != nil && s.drained {
		// The member cannot be heard meanwhile, so a rest does not count against the deadline.
		left := time.Until(s.readBy)
		s.pacer.Rest()
		if err := s.SetReadDeadline(time.Now().Add(left)); err != nil {
			return 0, err
		}
	}
	n, err := s.Conn.Read(p)
	// A large read means a backlog, even if it did not fill the buffer.
	s.drained = 0 < n && n < min(len(p), bufferBytes/4)
	return n, err
}
