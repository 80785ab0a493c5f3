package edge

import (
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/edge/meter"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
)

// mailbox carries answers from the cache, which holds a lock as it posts them, to a
// connection, which may be busy or stuck behind a slow client.
type mailbox struct {
	server *Server
	// wake is the link's. It is set before the connection's first step.
	wake func()
	// flagged says that there is mail, and that the link has been woken for it.
	flagged atomic.Bool
	closed  atomic.Bool
	// waits counts the reads that have no answer, and bytes the answers that have not been written
	// out. Those are part of the connection's buffers.
	waits   share
	bytes   atomic.Int64
	buffers *share

	mu       sync.Mutex
	answered []*waiter
}

// waiter is a read that has to wait. It is the cache's Caller.
type waiter struct {
	mailbox *mailbox
	answer  cache.Answer
	metered meter.Pending
	// bytes is its part of mailbox.waits until it is answered, and then of mailbox.bytes.
	bytes int
	// reservedBytes is the size of the rows that have been added to mailbox.bytes, and refusedBytes of one that could not be.
	reservedBytes, refusedBytes int
	background                  bool

	// For RESP: the reply that it is part of, and its place in reply.known.
	reply   *reply
	offset  int
	slot    keyspace.Slot
	attempt attempt
	// request is kept if the read would be forwarded, should the node give up its slot meanwhile.
	request keyRead

	// For the Go client.
	asked asked
	// pooled says that it is from frameWaiters, and goes back there.
	pooled bool

	// watch is set for a call on a set of watches.
	watch *watchCall
}

// keyRead is a read of one key.
type keyRead struct {
	key, token string
	mode       cache.Mode
}

// enlist makes the connection expect an answer for w. If a limit forbids that, it gives the answer
// itself and returns false.
func (s *connection) enlist(w *waiter, bytes int) bool {
	w.mailbox = &s.mailbox
	s.waiting++
	s.server.counters.waiting.Add(1)
	hasRoom := s.enlistBackground(w)

	var reason string
	switch {
	case !hasRoom:
		reason = "too many background reads are waiting on this node"
	case s.server.in(finishing):
		reason = "the node is stopping"
	case !s.mailbox.waits.take(waiterBytes+bytes, 0):
		reason = "too many reads are waiting on this node"
	default:
		w.bytes = waiterBytes + bytes
		return true
	}
	w.Answer(s.server.shed(reason))
	return false
}

func (s *Server) shed(reason string) cache.Answer {
	s.counters.shed.Add(1)
	return cache.Answer{Status: cache.Refused, Reason: reason, Cause: read.Overload}
}

// dismiss undoes enlist, as a waiter's answer goes to the output.
func (s *connection) dismiss(w *waiter) {
	s.waiting--
	if w.background {
		s.background--
	}
	s.noteAnswer(&w.answer)
	s.refused.note(s.now, w.attempt, &w.answer)
	s.rowBytes = max(s.rowBytes, w.refusedBytes)
	s.mailbox.bytes.Add(-int64(w.bytes))
}

// Reserve implements cache.Room.
func (w *waiter) Reserve(rowBytes int) bool {
	m := w.mailbox
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.closed.Load() && w.reserve(rowBytes)
}

func (w *waiter) reserve(rowBytes int) bool {
	m := w.mailbox
	if m.bytes.Load()+int64(rowBytes+waiterBytes/2) > maxHeldBytes || !m.buffers.take(rowBytes, lightBytes) {
		w.refusedBytes = rowBytes
		return false
	}
	w.reservedBytes += rowBytes
	m.bytes.Add(int64(rowBytes))
	return true
}

// Answer implements cache.Caller.
func (w *waiter) Answer(answer cache.Answer) {
	m := w.mailbox
	m.server.counters.waiting.Add(-1)
	if w.background {
		m.server.counters.background.Add(-1)
	}
	m.waits.give(w.bytes)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed.Load() {
		return
	}
	if len(answer.Row) > 0 && w.reservedBytes == 0 {
		w.reserve(len(answer.Row))
	}
	if w.answer = answer; w.refusedBytes > 0 && answer.Status != cache.Invalid {
		w.answer = m.server.shed(wire.NoRoomForRow)
	}
	m.server.options.Meter.End(w.metered, w.answer.Status, w.answer.Cause)
	rest := waiterBytes/2 + len(w.answer.Token)
	m.bytes.Add(int64(rest))
	w.bytes = w.reservedBytes + rest
	m.answered = append(m.answered, w)
	if !m.flagged.Swap(true) {
		m.wake()
	}
}

func (m *mailbox) take() (answered []*waiter) {
	m.mu.Lock()
	defer m.mu.Unlock()
	answered, m.answered = m.answered, nil
	m.flagged.Store(false)
	return answered
}

func (m *mailbox) close() {
	m.closed.Store(true)
	m.take()
}
