package edge

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
)

// pool is memory that all connections share. Each may take only as much as it leaves free, so
// however many are greedy, some is left for those that ask for little. See journal/node-memory.md.
type pool struct {
	limit int64
	used  atomic.Int64
	// wanted says that a connection was refused memory while others held much of it.
	// cramped says that one had to do without.
	wanted, cramped atomic.Bool
}

// busy reports whether connections hold more than they do in ordinary use.
func (p *pool) busy() bool { return p.used.Load() >= p.limit/4 }

func (p *pool) free() int64 { return p.limit - p.used.Load() }

// share is one connection's part of a pool.
type share struct {
	pool *pool
	used atomic.Int64
}

// take adds bytes to the share, unless it would then be larger than what the pool has left.
// The first free bytes are granted in any case.
func (s *share) take(bytes, free int) bool {
	own, all := s.used.Add(int64(bytes)), s.pool.used.Add(int64(bytes))
	if own <= int64(free) || own <= s.pool.limit-all {
		return true
	}
	if s.give(bytes); all-own > s.pool.limit/4 {
		s.pool.wanted.Store(true)
	}
	return false
}

// tryTake is take for memory that the connection can do without. It leaves half of the pool for replies,
// since one that is refused would have steady readers evicted.
func (s *share) tryTake(bytes int) bool {
	if s.pool.used.Load()+int64(bytes) > s.pool.limit/2 {
		s.pool.cramped.Store(true)
		return false
	}
	return s.take(bytes, 0)
}

func (s *share) give(bytes int) {
	s.used.Add(-int64(bytes))
	s.pool.used.Add(-int64(bytes))
}

func (s *share) set(bytes int) {
	if s.used.Load() != int64(bytes) { // idle connections leave the pool's cache line alone
		s.pool.used.Add(int64(bytes) - s.used.Swap(int64(bytes)))
	}
}

// replyBytes is the size of the replies that have been made and not sent.
func (s *connection) replyBytes() int {
	if len(s.queue.replies) == 0 {
		return len(s.out.Buf)
	}
	return len(s.out.Buf) + s.queue.bytes + len(s.w.Buf)
}

// makeRoom prepares for so many more bytes of replies, and reports whether it may. Small ones always may.
func (s *connection) makeRoom(bytes int) bool {
	buffer := s.w.Buf
	if s.replyBytes()+bytes <= lightBytes || len(buffer)+bytes <= cap(buffer) {
		return true
	}
	// Left to append, a long reply would leave four times its size in garbage.
	size := len(buffer) + max(bytes+lightBytes/16, min(len(buffer), origin.MaxRowBytes))
	// A buffer that has just been borrowed is not in the share yet.
	booked := min(cap(buffer), int(s.buffers.used.Load()))
	if s.buffers.pool.busy() && heapIsOverdrawn() || !s.buffers.take(size-booked, 0) {
		return false
	}
	s.w.Buf = append(make([]byte, 0, size), buffer...)
	return true
}

// mustSendFirst reports whether memory is so short that a pipeline should pause, not be refused.
func (s *connection) mustSendFirst() bool {
	return s.replyBytes() > lightBytes/2 && s.buffers.used.Load()+2*maxUnsentBytes > s.buffers.pool.free()
}

// mustCollectFirst reports whether a pipeline should pause until some of its waiting reads have answers, because more
// of them, or their rows, could be refused a share of a pool. It leaves a margin for one more command, and for the
// output's spare capacity.
func (s *connection) mustCollectFirst() bool {
	waits := s.mailbox.waits.used.Load()
	replies := int64(s.replyBytes()) + max(int64(s.waiting*s.rowBytes), s.mailbox.bytes.Load())
	return waits > lightBytes && 2*waits > s.mailbox.waits.pool.free() ||
		replies > lightBytes && 3*replies+int64(s.backlog.held()) > s.buffers.pool.free()
}

// mayKeepOutput reports whether much is unsent, and the pool can easily spare its whole buffer. A long reply
// leaves in many writes, and to move its rest to ever smaller buffers costs more than they do.
func (s *connection) mayKeepOutput() bool {
	others := s.buffers.pool.used.Load() - s.buffers.used.Load()
	return len(s.output()) > lightBytes && others+int64(cap(s.out.Buf)) < s.buffers.pool.limit/8
}

// account books what the connection keeps until its next step, with what its link keeps for it.
func (s *connection) account(linkBytes int) {
	if unsent := s.output(); len(unsent) > 0 && cap(s.out.Buf) > 2*len(unsent)+lightBytes && !s.mayKeepOutput() {
		// The buffer grew for another connection's replies, or for some that have been sent. To drop
		// it would make an overloaded node grow a new one for every turn.
		s.giveBack(slices.Clone(unsent))
	}
	held := linkBytes + s.backlog.held() + cap(s.out.Buf) + int(s.mailbox.bytes.Load())
	if len(s.queue.replies) > 0 {
		held += s.queue.bytes + cap(s.w.Buf)
	}
	if s.buffers.set(held); held <= lightBytes {
		s.shrinkBy.clear()
	} else if !s.shrinkBy.isSet() {
		s.shrinkBy.set(clock.Now(), hoardTimeout)
	}
	if heldUp := s.paused || s.waiting > 0 || s.sendBy.isSet(); held <= crumbBytes || heldUp {
		s.finishBy.clear()
	} else if !s.finishBy.isSet() {
		s.finishBy.set(clock.Now(), hoardTimeout)
	}
	if limit := s.buffers.pool.limit; held > 0 && s.server.keptBuffers() > limit {
		// Input and small replies are never refused, so enough connections can overdraw the pool.
		s.server.evict(limit-limit/8, func(*connection) bool { return true })
	}
}

// evictHoarders makes room for large replies again, if it was refused while others sat on it.
// Reading ahead can wait, and displaces only requests that have long stalled.
func (s *Server) evictHoarders(now clock.Instant) {
	if s.buffers.wanted.Swap(false) {
		s.evict(s.buffers.limit/4, func(c *connection) bool { return c.shrinkBy.passed(now) || c.finishBy.passed(now) })
	}
	if s.buffers.cramped.Swap(false) {
		s.evict(s.buffers.limit/8, func(c *connection) bool { return c.finishBy.passed(now.Add(-stallTimeout)) })
	}
}

// evict closes eligible connections, until the buffers are down to target. Those that have held much
// for longest go first, since one that is being read from soon holds little again.
func (s *Server) evict(target int64, eligible func(*connection) bool) {
	s.evicting.Lock()
	defer s.evicting.Unlock()
	if s.keptBuffers() <= target {
		return
	}
	type holder struct {
		*connection
		link            link
		bytes, shrinkBy int64
	}
	var holders []holder
	s.eachLink(func(c *connection, l link) {
		if bytes := c.buffers.used.Load(); bytes > 0 && c.doomed == 0 && eligible(c) {
			holders = append(holders, holder{c, l, bytes, cmp.Or(c.shrinkBy.at.Load(), math.MaxInt64)})
		}
	})
	slices.SortFunc(holders, func(a, b holder) int {
		return cmp.Or(cmp.Compare(a.shrinkBy, b.shrinkBy), cmp.Compare(b.bytes, a.bytes))
	})
	for _, h := range holders {
		if s.keptBuffers() <= target {
			return
		}
		h.doomed = h.bytes
		s.doomed.Add(h.bytes)
		s.counters.evicted.Add(1)
		h.link.abort()
	}
}

// keptBuffers leaves out the connections that have been evicted and are yet to close. Their memory
// is not there to be taken, but nobody else need be evicted for it.
func (s *Server) keptBuffers() int64 { return s.buffers.used.Load() - s.doomed.Load() }

// freeBuffers follows the server's forgetting the connection, so that no later eviction finds it.
func (s *connection) freeBuffers() {
	// The cache keeps the connection's waiters until their deadlines, and with them all that they point to.
	for _, r := range s.queue.replies {
		*r = reply{}
	}
	s.queue, s.w, s.out.Buf, s.backlog, s.work = replyQueue{}, &s.out, nil, backlog{}, nil
	s.server.evicting.Lock()
	defer s.server.evicting.Unlock()
	s.buffers.set(0)
	s.server.doomed.Add(-s.doomed)
}
