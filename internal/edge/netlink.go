package edge

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wake"
	"github.com/freshet/freshet/internal/reactor/socket"
)

// netLink serves any net.Conn with two goroutines. The reader runs requests and writes their
// replies itself, so a hit costs no hand-over. The other steps the connection when it is woken.
type netLink struct {
	conn    net.Conn
	wakeups chan struct{}

	mu         sync.Mutex
	connection *connection
	// stepped lets a reader that the connection has paused look again.
	stepped sync.Cond
	// done says that the connection will not be stepped again.
	done bool
}

func startNetLink(conn net.Conn, s *connection) link {
	l := &netLink{conn: conn, wakeups: make(chan struct{}, 1), connection: s}
	l.stepped.L = &l.mu
	s.mailbox.wake = l.wake
	s.server.tasks.Go(l.serve)
	return l
}

func (l *netLink) wake() { wake.Up(l.wakeups) }

func (l *netLink) abort() {
	socket.Abort(l.conn)
	l.connection.closeBy.set(clock.Now(), 0)
	l.wake()
}

func (l *netLink) serve() {
	s := l.connection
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
	s := l.connection
	s.sendBy.set(clock.Now(), authTimeout)
	defer s.sendBy.clear()
	err := secured.Handshake()
	layer := secured.NetConn().(*tlsLayer)
	layer.shaking = false
	layer.endTurn()
	if err != nil {
		s.server.options.Logger.Debug("a client's TLS handshake failed", "error", err)
	}
	return err == nil
}

func (l *netLink) converse() {
	s := l.connection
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
		for !l.done && !l.connection.wantsInput() {
			l.stepped.Wait()
		}
		l.mu.Unlock()
	}
}

// step passes the result of a read to the connection, and reports whether the connection goes on.
func (l *netLink) step(input []byte, readErr error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.stepped.Signal()
	if l.done {
		return false
	}
	s := l.connection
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
	s := l.connection
	defer s.sendBy.clear()
	defer s.account(0)
	if len(s.output()) == 0 {
		s.markSent(0)
	}
	for len(s.output()) > 0 {
		s.sendBy.set(clock.Now(), stallTimeout) // making the replies took none of the client's time
		s.account(0)
		output := s.output()
		n, err := l.conn.Write(output[:min(len(output), maxUnsentBytes)])
		if err != nil {
			return false
		}
		s.markSent(n)
	}
	return true
}
