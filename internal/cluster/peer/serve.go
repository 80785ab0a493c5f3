package peer

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/cluster/codec"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/reactor"
	"github.com/freshet/freshet/internal/reactor/socket"
)

// maxHandshakes bounds the memory that strangers can take.
const maxHandshakes = 1024

// sender is a node that has connected to this one.
type sender struct {
	heard lastHeard
	// delivering is held by the connection that may call Receive.
	delivering sync.Mutex

	// conns and latest are guarded by Mesh.mu.
	conns  int
	latest net.Conn
}

// Serve accepts other nodes' connections until Close, which also closes the listener. The
// listener must be plain TCP: TLS starts after the first line.
func (m *Mesh[M]) Serve(listener net.Listener) error {
	defer context.AfterFunc(m.ctx, func() { _ = listener.Close() })()
	handshakes := make(chan struct{}, maxHandshakes)
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			if m.ctx.Err() != nil {
				return nil
			}
			return err
		}
		if err != nil {
			// Such as running out of file descriptors, which passes.
			m.options.Logger.Warn("cannot accept a node's connection", "error", err)
			time.Sleep(redialEvery)
			continue
		}
		handshakes <- struct{}{}
		if !m.spawn(func() { m.admit(conn, handshakes) }) {
			socket.Abort(conn)
			<-handshakes
		}
	}
}

// movable lets a connection's socket be replaced beneath its TLS.
type movable struct{ net.Conn }

// admit gives a connection to the loop only once it has proved itself. Until then it waits in the
// runtime's poller, where it takes no thread.
func (m *Mesh[M]) admit(accepted net.Conn, handshakes <-chan struct{}) {
	valid := m.credentials.Load().valid
	defer socket.Abort(accepted)
	defer context.AfterFunc(valid, func() { socket.Abort(accepted) })()
	beneath := &movable{accepted}
	conn, from, err := m.accept(beneath)
	<-handshakes
	if err != nil {
		m.logRejected(accepted, err)
		return
	}
	m.options.Loop.Run(func(task *reactor.Task) {
		raw, err := task.Adopt(accepted)
		if err != nil {
			m.options.Logger.Warn("cannot accept a node's connection", "error", err)
			return
		}
		defer socket.Abort(raw)
		defer context.AfterFunc(valid, func() { socket.Abort(raw) })()
		beneath.Conn = raw
		if raw.SetDeadline(time.Now().Add(2*silenceLimit)) == nil {
			m.serve(task, raw, conn, from)
		}
	})
}

// serve delivers what a node sends on conn, which is the adopted socket raw or TLS over it.
func (m *Mesh[M]) serve(task *reactor.Task, raw, conn net.Conn, from placement.NodeID) {
	s := m.addSender(from)
	defer m.releaseSender(s)

	batches := batchReader[M]{from: &receiptReader{conn: conn, heard: &s.heard}, discard: m.discarder(from)}
	// A dialer may finish several handshakes. It sends its schema on the one that it keeps.
	if err := batches.begin(m.codec); err != nil {
		m.logRejected(raw, err)
		return
	}
	m.supersede(s, raw)
	s.delivering.Lock()
	defer s.delivering.Unlock()
	task.Attend(raw, true)
	for {
		batch, err := batches.next()
		if err != nil {
			m.options.Logger.Debug("a node's connection ended", "peer", from, "reason", err)
			return
		}
		if len(batch) > 0 {
			m.options.Receive(from, batch)
			m.Flush()
		}
	}
}

// discarder deals with one connection's messages that this release cannot understand.
func (m *Mesh[M]) discarder(from placement.NodeID) func(M, codec.UnknownField) {
	var report sync.Once
	return func(message M, field codec.UnknownField) {
		m.dropped.Add(1)
		report.Do(func() {
			m.options.Logger.Warn("discarding messages that only another release understands; finish the upgrade", "peer", from, "reason", field)
		})
		if m.options.Discarded != nil {
			m.options.Discarded(from, message)
		}
	}
}

func (m *Mesh[M]) addSender(id placement.NodeID) *sender {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.senders[id] == nil {
		m.senders[id] = new(sender)
	}
	m.senders[id].conns++
	return m.senders[id]
}

func (m *Mesh[M]) releaseSender(s *sender) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s.conns--
}

// supersede closes the sender's previous connection, which it has given up.
func (m *Mesh[M]) supersede(s *sender, conn net.Conn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if s.latest != nil {
		socket.Abort(s.latest)
	}
	s.latest = conn
}

func (m *Mesh[M]) logRejected(conn net.Conn, err error) {
	if !errors.Is(err, ErrRejected) {
		return // an abandoned attempt, or a port check
	}
	last, now := m.lastRejected.Load(), clock.Now()
	if now.Sub(clock.Instant(last)) > 10*time.Second && m.lastRejected.CompareAndSwap(last, int64(now)) {
		m.options.Logger.Warn("refused a connection to the peer port", "from", conn.RemoteAddr(), "error", err)
	}
}

// receiptReader confirms that bytes are arriving, a few times a second, and fails once they stop.
type receiptReader struct {
	conn             net.Conn
	heard            *lastHeard
	noted, confirmed time.Time
}

func (r *receiptReader) Read(p []byte) (int, error) {
	n, err := r.conn.Read(p)
	if err != nil {
		return n, err
	}
	now := time.Now()
	if now.Sub(r.noted) < heartbeatEvery/2 {
		return n, nil
	}
	r.noted = now
	r.heard.touch()
	// Nodes whose wall clocks agree send their receipts together, and so wake the dialer once.
	if now.Truncate(receiptEvery).Equal(r.confirmed) {
		return n, nil
	}
	r.confirmed = now.Truncate(receiptEvery)
	if err := r.conn.SetDeadline(now.Add(2 * silenceLimit)); err != nil {
		return n, err
	}
	_, err = r.conn.Write([]byte{0})
	return n, err
}
