// Package peer carries messages between nodes.
//
// Each node dials one connection to every other for what it sends. Packets and wake-ups are
// what cost, so Send only queues, and Flush writes all that is queued for a node in one piece,
// on the caller's own thread. Sending never blocks and memory is bounded, so messages may be lost
// when a link breaks or falls behind: the protocol above must notice gaps. Messages on one
// connection arrive in order, at most once, and only from a node that knows the peer secret.
package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/reactor"
)

// Format is the version of the node protocol. Nodes of different versions refuse each other.
const Format = 1

const (
	// heartbeatEvery is the longest that a healthy connection stays quiet.
	heartbeatEvery = 300 * time.Millisecond
	// heardWithin is how recent a sign of life must be for Heard.
	heardWithin = time.Second
	// silenceLimit is how long a connection may stay quiet before it is replaced.
	silenceLimit = 1500 * time.Millisecond
	// redialEvery is the time between attempts to connect.
	redialEvery = 150 * time.Millisecond

	defaultQueueBytes = 64 << 20
)

// Options configures a Mesh. M must be encodable by encoding/gob.
type Options[M any] struct {
	Self   placement.NodeID
	Secret string
	// TLS, if set, holds this node's certificate and the authorities that signed the others'.
	TLS *tls.Config
	// Loop reads the connections. It must outlast the mesh.
	Loop *reactor.Loop
	// Receive may be called concurrently for different senders, and in turn for each one. It may
	// keep the batch, and must not wait, since it usually runs on the loop.
	Receive func(from placement.NodeID, batch []M)
	// Size estimates the bytes of a message's variable parts.
	Size func(M) int
	// CanWait, if set, picks the messages that do not make Flush write. They go with the next
	// one that does, or after a few milliseconds.
	CanWait func(M) bool
	// QueueBytes bounds one peer's queue, and so what one flush can leave to a slow socket as
	// well. The default is 64 MiB.
	QueueBytes int
	Logger     *slog.Logger
}

// Mesh is one node's connections to the others. It is safe for concurrent use.
type Mesh[M any] struct {
	options Options[M]
	ctx     context.Context // ends with Close
	cancel  context.CancelFunc
	running sync.WaitGroup

	// links is replaced as a whole under mu, so that Send takes no shared lock.
	links atomic.Pointer[map[placement.NodeID]*link[M]]

	// urgent links wait for Flush, and late ones for lateTimer.
	urgent, late dirty[M]
	lateTimer    *reactor.Timer

	mu      sync.Mutex
	senders map[placement.NodeID]*sender

	dropped      atomic.Uint64
	lastRejected atomic.Int64 // a clock.Instant, to keep strangers from flooding the log
}

// New returns a mesh that reaches only its own node until SetPeers.
func New[M any](options Options[M]) *Mesh[M] {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.QueueBytes = cmp.Or(options.QueueBytes, defaultQueueBytes)
	m := &Mesh[M]{options: options, senders: map[placement.NodeID]*sender{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.lateTimer = options.Loop.NewTimer(m.flushLate)

	self := m.newLink(placement.Node{ID: options.Self})
	m.links.Store(&map[placement.NodeID]*link[M]{options.Self: self})
	m.running.Go(self.loopBack)
	return m
}

// SetPeers says whom to keep connections to. Messages from other nodes are still delivered,
// because a newcomer may learn of this node first.
func (m *Mesh[M]) SetPeers(nodes []placement.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return
	}
	old := *m.links.Load()
	links := map[placement.NodeID]*link[M]{m.options.Self: old[m.options.Self]}
	for _, node := range nodes {
		if links[node.ID] != nil {
			continue
		}
		l := old[node.ID]
		if l == nil || l.addr != node.Peer {
			l = m.newLink(node)
			m.running.Go(l.run)
		}
		links[node.ID] = l
	}
	m.links.Store(&links)
	for id, l := range old {
		if links[id] != l {
			l.cancel()
		}
	}
	maps.DeleteFunc(m.senders, func(id placement.NodeID, s *sender) bool { return links[id] == nil && s.conns == 0 })
}

// Send queues a message, which must not change afterwards. It leaves with the next Flush, or
// after a few milliseconds. Send never blocks: it drops a message for an unknown node, and the
// whole queue of one that is too far behind.
func (m *Mesh[M]) Send(to placement.NodeID, message M) {
	l := (*m.links.Load())[to]
	if l == nil {
		m.dropped.Add(1)
		return
	}
	size := messageOverhead
	if m.options.Size != nil {
		size += m.options.Size(message)
	}
	if dropped := l.queue.push(message, size); dropped > 0 {
		m.dropped.Add(uint64(dropped))
		l.hangUp()
	}
	if canWait := m.options.CanWait; (canWait == nil || !canWait(message)) && !l.urgent.Swap(true) {
		m.urgent.add(l)
	}
	if !l.late.Swap(true) && m.late.add(l) {
		m.lateTimer.Reset(lateFlush)
	}
}

// Heard reports whether the node has given a sign of life in the last second, on either
// connection.
func (m *Mesh[M]) Heard(id placement.NodeID) bool {
	if id == m.options.Self {
		return true
	}
	if l := (*m.links.Load())[id]; l != nil && l.heard.recent() {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.senders[id]
	return s != nil && s.heard.recent()
}

// Dropped counts the messages discarded before they were written to a connection.
func (m *Mesh[M]) Dropped() uint64 { return m.dropped.Load() }

// Close ends all connections and listeners, and waits for calls of Receive to return.
func (m *Mesh[M]) Close() {
	m.mu.Lock()
	m.cancel()
	m.mu.Unlock()
	m.running.Wait()
}

// spawn runs f as one of the goroutines that Close waits for, unless it is too late.
func (m *Mesh[M]) spawn(f func()) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return false
	}
	m.running.Go(f)
	return true
}

// lastHeard is when a node last gave a sign of life.
type lastHeard struct{ at atomic.Int64 }

func (h *lastHeard) touch() { h.at.Store(int64(clock.Now())) }

func (h *lastHeard) recent() bool { return clock.Now().Sub(clock.Instant(h.at.Load())) < heardWithin }
