package peer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/reactor/socket"
)

var errBehind = errors.New("the peer fell too far behind")

// link sends to one peer, over one connection after another.
type link[M any] struct {
	mesh   *Mesh[M]
	to     placement.NodeID
	addr   string
	ctx    context.Context // ends when the peer is no longer wanted
	cancel context.CancelFunc
	queue  queue[M]
	heard  lastHeard
	// rejected says how the last attempt to connect ended.
	rejected atomic.Bool
	// urgent and late say that the link is on the mesh's list of that name.
	urgent, late atomic.Bool
	// congestedBeats counts the heartbeats for which the link is still taken to be congested.
	congestedBeats atomic.Int32
	// ready asks the link's goroutine to flush.
	ready chan struct{}

	// writing is held while batches go to out, which is nil between connections.
	writing sync.Mutex
	out     *outlet[M]
	// spoke says that a batch has gone since the last heartbeat was due.
	spoke bool

	mu  sync.Mutex
	end context.CancelCauseFunc // ends the current connection
}

func (m *Mesh[M]) newLink(node placement.Node) *link[M] {
	l := &link[M]{mesh: m, to: node.ID, addr: node.Peer, end: func(error) {}}
	l.queue.total, l.queue.payloads, l.ready = &m.queued, &m.payloads, make(chan struct{}, 1)
	l.ctx, l.cancel = context.WithCancel(m.ctx)
	return l
}

// loopBack delivers what a node sends to itself.
func (l *link[M]) loopBack() {
	l.setOutlet(&outlet[M]{open: func() bool { return true }, write: func(b batch[M]) {
		l.mesh.options.Receive(l.to, b.messages)
		l.queue.recycle(b)
	}})
	defer l.setOutlet(nil)
	for {
		l.flush()
		l.mesh.Flush()
		select {
		case <-l.ctx.Done():
			return
		case <-l.ready:
		}
	}
}

func (l *link[M]) run() {
	pace := time.NewTicker(redialEvery)
	defer pace.Stop()
	for {
		valid := l.mesh.credentials.Load().valid
		conn := l.connect(pace.C)
		if conn == nil {
			return
		}
		if err := l.transmit(valid, conn); l.ctx.Err() == nil {
			l.mesh.options.Logger.Info("lost the connection to a node", "peer", l.to, "reason", err)
		}
		// A connection that lasted has left a tick waiting, so only a flapping one is slowed.
		select {
		case <-pace.C:
		case <-l.ctx.Done():
			return
		}
	}
}

// connect returns an authenticated connection, or nil once the link is cancelled. Attempts
// overlap: one that went into a partition takes a while to fail, and must not delay the first
// one that can succeed.
func (l *link[M]) connect(pace <-chan time.Time) net.Conn {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	connected, failed := make(chan net.Conn), make(chan error, 1)
	var refusals atomic.Int64 // in a row
	attempt := func() {
		conn, err := l.mesh.dial(ctx, call{Credentials: l.mesh.credentials.Load().Credentials, to: l.to, addr: l.addr}, l.wake)
		if ctx.Err() == nil {
			l.rejected.Store(errors.Is(err, ErrRejected))
		}
		if errors.Is(err, ErrRejected) || errors.Is(err, syscall.ECONNREFUSED) {
			refusals.Add(1)
		} else {
			refusals.Store(0)
		}
		if err != nil {
			select {
			case failed <- err:
			default:
			}
			return
		}
		select {
		case connected <- conn:
		case <-ctx.Done():
			socket.Abort(conn)
		}
	}

	// What waits longer than this is out of date, and would only delay newer messages.
	expire := time.NewTicker(silenceLimit)
	defer expire.Stop()
	var report sync.Once
	l.mesh.spawn(attempt)
	for waited := 0; ; {
		select {
		case conn := <-connected:
			return conn
		case <-ctx.Done():
			return nil
		case <-pace:
			if waited++; waited >= turnsAfter(refusals.Load()) || l.mesh.KnownBy(l.to) && !l.rejected.Load() {
				waited = 0
				l.mesh.spawn(attempt)
			}
		case <-expire.C:
			l.mesh.dropped.Add(uint64(l.queue.discard()))
			select {
			case err := <-failed:
				report.Do(func() {
					l.mesh.options.Logger.Warn("cannot reach a node", "peer", l.to, "addr", l.addr, "error", err)
				})
			default:
			}
		}
	}
}

// turnsAfter is how many times redialEvery to wait after so many refusals. A node
// that has stopped is dialled less and less often, and will dial this one when it is back.
func turnsAfter(refusals int64) int {
	const refusalsAtEachPace, mostDoublings = 8, 3
	return 1 << min(refusals/refusalsAtEachPace, mostDoublings)
}

// transmit writes the queue to a connection until it fails or valid ends, and returns why.
func (l *link[M]) transmit(valid context.Context, conn net.Conn) error {
	ctx, end := context.WithCancelCause(l.ctx)
	defer context.AfterFunc(valid, func() { end(errors.New("a secret was removed from auth.peer")) })()
	l.mu.Lock()
	l.end = end
	l.mu.Unlock()
	context.AfterFunc(ctx, func() { socket.Abort(conn) })
	l.mesh.spawn(func() { end(l.readReceipts(conn)) })

	if _, err := conn.Write(schemaFrame(l.mesh.codec.Schema)); err != nil {
		end(fmt.Errorf("send: %w", err))
	}
	l.setOutlet(l.outletTo(ctx, conn, end))
	defer l.setOutlet(nil)

	for {
		l.flush()
		select {
		case <-l.ready:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// beat sends a heartbeat, unless a batch has lately done as much.
func (l *link[M]) beat() {
	if !l.writing.TryLock() {
		return
	}
	if !l.spoke && l.out.ready() {
		l.out.write(batch[M]{})
	}
	l.spoke = false
	l.writing.Unlock()
	l.flush() // for whoever found the link taken
}

// outletTo encodes batches for a connection. A large one goes a frame at a time from a goroutine of
// its own, so that a commit for twenty nodes is never in memory twenty times.
func (l *link[M]) outletTo(ctx context.Context, conn net.Conn, end context.CancelCauseFunc) *outlet[M] {
	eager, _ := socket.Beneath(conn).(*socket.Eager)
	write := func(frame []byte) {
		if _, err := conn.Write(frame); err != nil {
			end(fmt.Errorf("send: %w", err))
		}
	}
	var busy atomic.Bool
	return &outlet[M]{open: func() bool { return !busy.Load() && !eager.BackedUp() }, write: func(b batch[M]) {
		if b.bytes < largeBatch {
			writeBatch(l.mesh.codec, b.messages, write)
			l.queue.recycle(b)
			return
		}
		busy.Store(true)
		l.mesh.spawn(func() {
			defer l.wake()
			defer busy.Store(false)
			writeBatch(l.mesh.codec, b.messages, func(frame []byte) {
				write(frame)
				eager.AwaitDrained(ctx)
			})
		})
	}}
}

// readReceipts returns when the peer stops confirming that bytes arrive. Writes alone would not
// show a dead link until the kernel's buffer filled.
func (l *link[M]) readReceipts(conn net.Conn) error {
	var receipts [16]byte
	for {
		l.heard.touch()
		if err := conn.SetReadDeadline(time.Now().Add(silenceLimit)); err != nil {
			return err
		}
		if _, err := conn.Read(receipts[:]); err != nil {
			return err
		}
	}
}

// hangUp abandons the connection, and with it the backlog that is being written.
func (l *link[M]) hangUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.end(errBehind)
}
