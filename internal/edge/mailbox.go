package edge

import (
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/wire"
)

// mailbox carries answers and leases from the cache, which holds a lock as it posts them, to a
// session, which may be busy or stuck behind a slow client.
type mailbox struct {
	server *Server
	// wake is the link's. It is set before the session's first step.
	wake func()
	// flagged says that there is mail, and that the link has been woken for it.
	flagged atomic.Bool
	closed  atomic.Bool
	// bytes counts the keys, tokens and rows of waiters that have not been written out.
	bytes atomic.Int64

	mu       sync.Mutex
	answered []*waiter
	leases   []origin.Lease
}

// waiter is a read that has to wait. It is the cache's Caller.
type waiter struct {
	mailbox *mailbox
	answer  cache.Answer
	// bytes is its share of mailbox.bytes.
	bytes int

	// For RESP: the reply that it is part of, and its place in reply.known.
	reply  *reply
	offset int
	slot   keyspace.Slot

	// For the Go client.
	id      wire.ID
	fills   bool
	arrived clock.Instant
}

// enlist makes the session expect an answer for w. If a limit forbids that, it gives the answer
// itself and returns false.
func (s *session) enlist(w *waiter, bytes int) bool {
	w.mailbox = &s.mailbox
	s.waiting++
	inAll := s.server.counters.waiting.Add(1)

	var reason string
	switch {
	case s.server.in(finishing):
		reason = "the node is stopping"
	case inAll > maxWaitingReadsInAll:
		reason = "too many reads are waiting on this node"
	case s.frames != nil && s.waiting > maxWaitingReads, !w.charge(bytes):
		reason = "too many reads are waiting on this connection"
	default:
		return true
	}
	w.Answer(s.server.shed(reason))
	return false
}

func (s *Server) shed(reason string) cache.Answer {
	s.counters.shed.Add(1)
	return cache.Answer{Status: cache.Refused, Reason: reason}
}

func (w *waiter) charge(bytes int) bool {
	if w.mailbox.bytes.Add(int64(bytes)) > maxHeldBytes {
		w.mailbox.bytes.Add(-int64(bytes))
		return false
	}
	w.bytes += bytes
	return true
}

// dismiss undoes enlist, as a waiter's answer goes to the output.
func (s *session) dismiss(w *waiter) {
	s.waiting--
	s.mailbox.bytes.Add(-int64(w.bytes))
}

// Answer implements cache.Caller.
func (w *waiter) Answer(answer cache.Answer) {
	m := w.mailbox
	m.server.counters.waiting.Add(-1)
	if !w.charge(len(answer.Row)) {
		answer = m.server.shed(wire.NoRoomForRow)
	}
	w.answer = answer
	m.post(func() { m.answered = append(m.answered, w) })
}

// Fills implements cache.Caller.
func (w *waiter) Fills() bool { return w.fills && !w.mailbox.closed.Load() }

// Lease implements cache.Caller.
func (w *waiter) Lease(lease origin.Lease) {
	m := w.mailbox
	if !m.post(func() { m.leases = append(m.leases, lease) }) {
		// The cache cannot be called from here.
		go m.server.failLease(lease, clientGone)
	}
}

// post calls add under the lock, unless the connection has closed.
func (m *mailbox) post(add func()) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed.Load() {
		return false
	}
	add()
	if !m.flagged.Swap(true) {
		m.wake()
	}
	return true
}

func (m *mailbox) take() (answered []*waiter, leases []origin.Lease) {
	m.mu.Lock()
	defer m.mu.Unlock()
	answered, leases = m.answered, m.leases
	m.answered, m.leases = nil, nil
	m.flagged.Store(false)
	return answered, leases
}

func (m *mailbox) close() {
	m.closed.Store(true)
	_, leases := m.take()
	for _, lease := range leases {
		m.server.failLease(lease, clientGone)
	}
}

const clientGone = "the client that held the lease disconnected"

// failLease lets the key's other waiters go on, without waiting for the lease to expire.
func (s *Server) failLease(lease origin.Lease, why string) {
	s.options.Cache.Store(clock.Now(), lease, origin.Fill{Outcome: origin.Failed, Error: why})
}
