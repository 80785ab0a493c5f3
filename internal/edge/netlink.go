package edge

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/socket"
)

// netLink serves any net.Conn with two goroutines. The reader runs requests and writes their
// replies itself, so a hit costs no hand-over. The other steps the session when it is woken.
type netLink struct {
	conn    net.Conn
	wakeups chan struct{}

	mu      sync.Mutex
	session *session
	// stepped lets a reader that the session has paused look again.
	stepped sync.Cond
	// done says that the session will not be stepped again.
	done bool
}

func startNetLink(conn net.Conn, s *session) link {
	l := &netLink{conn: conn, wakeups: make(chan struct{}, 1), session: s}
	l.stepped.L = &l.mu
	s.mailbox.wake = l.wake
	s.server.tasks.Go(l.serve)
	return l
}

func (l *netLink) wake() {
	select {
	case l.wakeups <- struct{}{}:
	default:
	}
}

func (l *netLink) abort() {
	socket.Abort(l.conn)
	l.session.closeBy.set(clock.Now(), 0)
	l.wake()
}

func (l *netLink) serve() {
	s := l.session
	secured, isTLS := l.conn.(*tls.Conn)
	if !isTLS || l.shakeHands(secured) {
		if isTLS && s.server.handOver(secured, s) {
			return
		}
		l.converse()
	}
	l.abort()
	s.close()
}

func (l *netLink) shakeHands(secured *tls.Conn) bool {
	s := l.session
	s.sendBy.set(clock.Now(), authTimeout)
	defer s.sendBy.clear()
	err := secured.Handshake()
	if err != nil {
		s.server.counters.garbled.Add(1)
		s.server.options.Logger.Debug("a client's TLS handshake failed", "error", err)
	}
	return err == nil
}

func (l *netLink) converse() {
	s := l.session
	var reader sync.WaitGroup
	reader.Go(l.read)
	for l.step(nil, nil) {
		<-l.wakeups
	}
	s.release()
	s.closeBy.set(clock.Now(), lingerTimeout)
	if halves, ok := l.conn.(interface{ CloseWrite() error }); ok {
		_ = halves.CloseWrite()
	}
	reader.Wait()
}

// read returns when the input ends. Once the link is done, it discards what it reads.
func (l *netLink) read() {
	// Most connections never send more than a few requests at once.
	buffer := make([]byte, readBytes/16)
	for {
		n, err := l.conn.Read(buffer)
		l.step(buffer[:n], err)
		if err != nil {
			return
		}
		if n == len(buffer) && n < readBytes {
			buffer = make([]byte, 2*n)
		}
		l.mu.Lock()
		for !l.done && !l.session.wantsInput() {
			l.stepped.Wait()
		}
		l.mu.Unlock()
	}
}

// step passes the result of a read to the session, and reports whether the connection goes on.
func (l *netLink) step(input []byte, readErr error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.stepped.Signal()
	if l.done {
		return false
	}
	s := l.session
	if readErr != nil {
		s.endInput()
	}
	for again := true; again; again = !l.done && s.canResume() {
		s.step(clock.Now(), input)
		input = nil
		broken := !l.flush() || readErr != nil && !errors.Is(readErr, io.EOF)
		l.done = broken || s.finished() || s.closeBy.passed(s.now)
	}
	if l.done {
		l.wake()
	}
	return !l.done
}

// flush writes in pieces, so that a slow client which makes progress is not taken for stalled.
func (l *netLink) flush() bool {
	s := l.session
	defer s.sendBy.clear()
	if len(s.output()) == 0 {
		s.markSent(0)
	}
	for len(s.output()) > 0 {
		s.sendBy.set(clock.Now(), stallTimeout) // making the replies took none of the client's time
		output := s.output()
		n, err := l.conn.Write(output[:min(len(output), maxUnsentBytes)])
		if err != nil {
			return false
		}
		s.markSent(n)
	}
	return true
}
