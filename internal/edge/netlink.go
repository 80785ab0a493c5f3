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

// netLink serves any net.Conn with two goroutines. One steps the connection and writes its replies.
// The other only reads, so it can go on while a write waits for the client.
type netLink struct {
	conn    net.Conn
	wakeups chan struct{}

	mu         sync.Mutex
	connection *connection
	// changed lets a reader that had to stop look again.
	changed sync.Cond
	// unseen says that the reader has left something for the next step.
	unseen bool
	// writingSince is set during a write, for which the lock is released.
	writingSince clock.Instant
	// done says that the connection will not be stepped again.
	done bool
}

func startNetLink(conn net.Conn, s *connection) link {
	l := &netLink{conn: conn, wakeups: make(chan struct{}, 1), connection: s}
	l.changed.L = &l.mu
	s.mailbox.wake = l.wake
	s.server.tasks.Go(l.serve)
	return l
}

func (l *netLink) wake() {
	wake.Up(l.wakeups)
	l.changed.Signal() // housekeeping's next call makes up for one that is missed
}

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
	for l.step() {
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
		if l.deliver(buffer[:n], err); err != nil {
			return
		}
		if n == len(buffer) && n < readBytes {
			buffer = make([]byte, 2*n)
		}
	}
}

// deliver passes the result of a read to the connection, and waits until that wants more.
func (l *netLink) deliver(input []byte, readErr error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.done {
		return
	}
	s := l.connection
	if s.backlog.add(input); l.writingSince != 0 {
		s.noteProgress()
	}
	l.unseen = true
	if readErr != nil {
		if s.endInput(); !errors.Is(readErr, io.EOF) {
			l.abort()
		}
	}
	wake.Up(l.wakeups)
	for readErr == nil && !l.done && !l.wantsInput() {
		l.changed.Wait()
	}
}

func (l *netLink) wantsInput() bool {
	if l.writingSince != 0 {
		return clock.Now().Sub(l.writingSince) >= readAheadAfter && l.connection.mayReadAhead()
	}
	return !l.unseen && l.connection.wantsInput()
}

// step reports whether the connection goes on.
func (l *netLink) step() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.changed.Signal()
	s := l.connection
	for again := true; again; again = !l.done && (l.unseen || s.canResume()) {
		l.unseen = false
		if s.step(clock.Now(), nil); s.misses > 0 {
			s.server.options.AfterMisses()
		}
		l.done = !l.flush() || s.finished() || s.closeBy.passed(s.now)
	}
	return !l.done
}

// flush writes in pieces, so that a slow client which makes progress is not taken for stalled.
func (l *netLink) flush() bool {
	s := l.connection
	defer s.account(0)
	defer s.sendBy.clear()
	if len(s.output()) == 0 {
		s.markSent(0)
	}
	for len(s.output()) > 0 {
		s.noteProgress() // making the replies took none of the client's time
		s.account(0)
		output := s.output()
		l.writingSince = clock.Now()
		l.mu.Unlock()
		n, err := l.conn.Write(output[:min(len(output), maxUnsentBytes)])
		l.mu.Lock()
		if l.writingSince = 0; err != nil {
			return false
		}
		s.markSent(n)
	}
	return true
}
