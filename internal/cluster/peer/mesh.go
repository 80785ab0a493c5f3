// Package peer carries messages between nodes.
//
// Each node dials one connection to every other for what it sends. Packets and wake-ups are
// what cost, so Send only queues, and Flush writes all that is queued for a node in one piece,
// on the caller's own thread. Sending never blocks and memory is bounded, so messages may be lost
// when a link breaks or falls behind: the protocol above must notice gaps. Messages on one
// connection arrive in order (but see Options.Overtakes), at most once, and only from a node that knows the peer secret.
package peer

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cluster/codec"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/reactor"
)

const (
	// A healthy connection stays quiet for at most twice heartbeatEvery.
	heartbeatEvery = 200 * time.Millisecond
	receiptEvery   = 2 * heartbeatEvery
	// heardWithin is how recent a sign of life must be for Heard.
	heardWithin = time.Second
	// silenceLimit is how long a connection may stay quiet before it is replaced.
	silenceLimit = 1500 * time.Millisecond
	// redialEvery is the time between attempts to connect.
	redialEvery = 150 * time.Millisecond

	defaultQueueBytes = 48 << 20
)

// Options configures a Mesh. M must suit package codec.
type Options[M any] struct {
	Self placement.NodeID
	Credentials
	// Starting has the mesh answer greetings with ErrStarting, and take no messages from other nodes, until Joined.
	Starting bool
	// Loop reads the connections. It must outlast the mesh.
	Loop *reactor.Loop
	// Receive may be called concurrently for different senders, and in turn for each one. It may
	// keep the messages but for their borrowed parts, and must not wait, since it usually runs on the loop.
	Receive func(from placement.NodeID, batch []M)
	// Discarded, if set, is called like Receive, with the known fields of a message that a codec.UnknownField keeps from it.
	Discarded func(from placement.NodeID, message M)
	// Size estimates the bytes of a message's variable parts.
	Size func(M) int
	// Shared, if set, is how much of that would stay in memory without the message. It is not counted.
	Shared func(M) int
	// Payload, if set, is a part of the rest that other messages may have too. A large one is counted once for them all.
	Payload func(M) []byte
	// Patience, if set, says how long a message may wait to share a packet, up to MostPatience. Only one
	// that has none makes Flush write.
	Patience func(M) time.Duration
	// Overtakes, if set, says that a message goes ahead of a backlog of those that do not.
	Overtakes func(M) bool
	// LongestBacklog, if it is set and not zero, has a message dropped rather than join a backlog that is older.
	LongestBacklog func(M) time.Duration
	// QueueBytes bounds the queues of all peers together. The default is 48 MiB.
	QueueBytes int
	Logger     *slog.Logger
}

// Mesh is one node's connections to the others. It is safe for concurrent use.
type Mesh[M any] struct {
	options     Options[M]
	codec       *codec.Codec[M]
	credentials atomic.Pointer[inForce]
	cluster     atomic.Uint64   // a placement.ClusterID
	ctx         context.Context // ends with Close
	cancel      context.CancelFunc
	running     sync.WaitGroup
	// joined is closed once the node is no longer starting.
	joined chan struct{}

	// links is replaced as a whole under mu, so that Send takes no shared lock.
	links atomic.Pointer[map[placement.NodeID]*link[M]]

	// urgent links wait for Flush, and late ones for lateTimer.
	urgent, late dirty[M]
	lateTimer    lateTimer
	// flushPosted says that FlushSmall has asked the loop for a Flush.
	flushPosted atomic.Bool

	mu      sync.Mutex
	senders map[placement.NodeID]*sender

	// queued is the bytes in all queues.
	queued       atomic.Int64
	payloads     payloads
	dropped      atomic.Uint64
	lastRejected atomic.Int64 // a clock.Instant, to keep strangers from flooding the log
}

// New returns a mesh that reaches only its own node until SetPeers.
func New[M any](options Options[M]) *Mesh[M] {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.QueueBytes = cmp.Or(options.QueueBytes, defaultQueueBytes)
	m := &Mesh[M]{options: options, codec: codec.New[M](), senders: map[placement.NodeID]*sender{}, joined: make(chan struct{})}
	if !options.Starting {
		m.Joined()
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.SetCredentials(options.Credentials)
	m.lateTimer.Timer = options.Loop.NewTimer(func() { options.Loop.Do(m.flushLate) })

	self := m.newLink(placement.Node{ID: options.Self})
	m.links.Store(&map[placement.NodeID]*link[M]{options.Self: self})
	m.running.Go(self.loopBack)
	m.running.Go(m.beat)
	return m
}

// beat sends the heartbeats of all links in one wake-up.
func (m *Mesh[M]) beat() {
	for tick := time.Tick(heartbeatEvery); ; {
		select {
		case <-m.ctx.Done():
			return
		case <-tick:
		}
		for id, l := range *m.links.Load() {
			if id != m.options.Self {
				l.beat()
				l.calm()
			}
		}
	}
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
			m.dropped.Add(uint64(l.queue.close()))
		}
	}
	maps.DeleteFunc(m.senders, func(id placement.NodeID, s *sender) bool { return links[id] == nil && s.conns == 0 })
}

// Send queues a message, which must not change afterwards. It leaves with the next Flush, or
// within MostPatience. Send never blocks: it drops a message for an unknown node or one that would come too late, and when
// memory is short, the whole queue of the node that is furthest behind.
func (m *Mesh[M]) Send(to placement.NodeID, message M) {
	l := (*m.links.Load())[to]
	if l == nil || m.tooLate(l, message) {
		m.dropped.Add(1)
		return
	}
	size, shared := messageOverhead, 0
	if m.options.Size != nil {
		size += m.options.Size(message)
	}
	if m.options.Shared != nil {
		shared = m.options.Shared(message)
	}
	var payload []byte
	if m.options.Payload != nil && len(m.options.Payload(message)) >= leastPayload {
		payload = m.options.Payload(message)
		shared += len(payload)
	}
	m.makeRoom(size - shared)
	l.queue.push(message, size, shared, payload, m.options.Overtakes != nil && m.options.Overtakes(message))
	var patience time.Duration
	if m.options.Patience != nil {
		patience = m.options.Patience(message)
	}
	if l.congestedBeats.Load() > 0 {
		patience = max(patience, congestedPatience)
	}
	if patience == 0 && !l.urgent.Swap(true) {
		m.urgent.add(l)
	}
	if !l.late.Swap(true) {
		m.late.add(l)
	}
	// An urgent message is usually gone by then, and a nearer timer would wake the node for nothing.
	m.lateTimer.fireWithin(cmp.Or(patience, MostPatience))
}

// makeRoom discards the longest queues, which are the least likely to be of use, until a message fits.
func (m *Mesh[M]) makeRoom(size int) {
	for int(m.queued.Load())+size > m.options.QueueBytes {
		longest := slices.MaxFunc(slices.Collect(maps.Values(*m.links.Load())), func(a, b *link[M]) int {
			return cmp.Compare(a.queue.size(), b.queue.size())
		})
		count := longest.queue.discard()
		if count == 0 {
			return
		}
		m.dropped.Add(uint64(count))
		longest.hangUp()
	}
}

// Heard reports whether the node has given a sign of life in the last second, on either
// connection.
func (m *Mesh[M]) Heard(id placement.NodeID) bool { return m.HeardWithin(id, heardWithin) }

// HeardWithin is Heard for another span of time.
func (m *Mesh[M]) HeardWithin(id placement.NodeID, d time.Duration) bool {
	if id == m.options.Self {
		return true
	}
	if l := (*m.links.Load())[id]; l != nil && l.heard.within(d) {
		return true
	}
	return m.sendsWithin(id, d)
}

// KnownBy reports whether the node keeps a connection to this one. It then has this one among its
// peers, and accepts its credentials.
func (m *Mesh[M]) KnownBy(id placement.NodeID) bool { return m.sendsWithin(id, heardWithin) }

func (m *Mesh[M]) sendsWithin(id placement.NodeID, d time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.senders[id]
	return s != nil && s.heard.within(d)
}

// RejectedBy reports whether the last attempt to connect to the node ended in ErrRejected.
func (m *Mesh[M]) RejectedBy(id placement.NodeID) bool {
	l := (*m.links.Load())[id]
	return l != nil && l.rejected.Load()
}

// Dropped counts the messages discarded before they were written to a connection, and those that came and were not understood.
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

func (h *lastHeard) within(d time.Duration) bool {
	return clock.Now().Sub(clock.Instant(h.at.Load())) < d
}
