package edge

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// turns lets a few TLS handshakes compute at a time, so that thousands cannot keep the processors
// from proofs and reads.
//
// The newest goes first. Under a flood the oldest are those whose clients are about to give up, and
// a node that served them in order would finish nearly none. See journal/overload.md.
type turns struct {
	mu      sync.Mutex
	taken   int
	waiting []*turnWaiter
}

type turnWaiter struct {
	granted chan struct{}
	// settled is set by whichever comes first: the grant, or the end of the waiter's patience.
	settled atomic.Bool
}

// take reports whether it got a turn in time. The caller must then pass it on.
func (t *turns) take(patience time.Duration) bool {
	t.mu.Lock()
	if t.taken < runtime.GOMAXPROCS(0)/2+1 {
		t.taken++
		t.mu.Unlock()
		runtime.Gosched() // lets the hellos that came with this one queue up
		return true
	}
	for len(t.waiting) > 0 && t.waiting[0].settled.Load() {
		t.waiting = t.waiting[1:]
	}
	w := &turnWaiter{granted: make(chan struct{})}
	t.waiting = append(t.waiting, w)
	t.mu.Unlock()
	select {
	case <-w.granted:
		runtime.Gosched() // or the next turn would run ahead of all other goroutines, and the next
		return true
	case <-time.After(patience):
		return w.settled.Swap(true)
	}
}

func (t *turns) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.waiting) > 0 {
		w := t.waiting[len(t.waiting)-1]
		if t.waiting = t.waiting[:len(t.waiting)-1]; !w.settled.Swap(true) {
			close(w.granted)
			return
		}
	}
	t.taken--
}

var errNoTurn = errors.New("the client gave up, or the node was too busy")

// inTurns returns a configuration under which a handshake waits for its turn once the client's hello
// is whole. It keeps the turn until it has its reply ready, so a slow client holds none.
func (t *turns) inTurns(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	turned := config.Clone()
	turned.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		layer := hello.Conn.(*tlsLayer)
		if !t.take(authTimeout) {
			return nil, errNoTurn
		}
		if layer.turn = t; hungUp(layer.Conn) {
			return nil, errNoTurn
		}
		return nil, nil
	}
	return turned
}

func (t *tlsLayer) endTurn() {
	if t.turn != nil {
		t.turn.pass()
		t.turn = nil
	}
}

// hungUp reports whether the other end has closed a socket that has no input left.
func hungUp(conn net.Conn) (gone bool) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			gone = raw.Control(func(fd uintptr) {
				n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
				gone = n <= 0 && !errors.Is(err, syscall.EAGAIN)
			}) != nil || gone
		}
	}
	return gone
}
