package edge

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/resp"
	"github.com/freshet/freshet/internal/token"
	"github.com/freshet/freshet/internal/wire"
)

// session is one connection's protocol state. It does no I/O, except through offer. Its link calls
// step, sends the output, and reads more only while wantsInput. Only the mailbox and the deadlines
// may be used by two goroutines at once.
type session struct {
	server *Server
	id     int
	right  right
	// now is the time of the current step, and so is after all input arrived.
	now clock.Instant
	// work is borrowed from the start of a step until the output has been sent.
	work *workspace
	// sharedBatch, if set, already expects the step's key, among those of other sessions.
	sharedBatch *cache.Batch

	// backlog is input that has not been run: the start of a request or, if paused, whole ones.
	backlog []byte
	paused  bool
	// inputEnded says that the client has shut down its side, and ending that no more requests
	// will be run. Replies that are owed are still sent.
	inputEnded, ending bool

	out resp.Writer
	// sent is how much of out the link has written.
	sent int
	// offer, if the link has one, writes what the socket will take of some bytes, and never waits.
	offer func(parts [3][]byte) (taken int)
	// spliced is the bytes of rows that have been written from outside out since it was empty.
	spliced int
	// w is where a RESP reply goes: out, or behind the last of the queue.
	w     *resp.Writer
	queue replyQueue
	// waiting counts the waiters that have not been written out, answered or not.
	waiting int
	mailbox mailbox

	name         string
	authFailures int
	// frames is set once the connection has upgraded to the Go client's protocol.
	frames *frameState

	authBy, sendBy, closeBy deadline
}

// workspace is the memory that a session needs only while it is busy. Sharing it keeps idle
// connections small, and busy ones in the processor's cache.
type workspace struct {
	out      []byte
	args     [][]byte
	requests []request
	gets     [prefetchBatch]wire.Get
	// ends holds the offset in the input at which each get of a batch ends.
	ends   [prefetchBatch]int
	keys   [][]byte
	read   cache.Read
	answer cache.Answer
	tally  cache.Tally
	batch  cache.Batch
}

var workspaces = sync.Pool{New: func() any {
	w := new(workspace)
	w.read.Borrows, w.read.Tally = true, &w.tally
	return w
}}

func newSession(server *Server, now clock.Instant) *session {
	s := &session{server: server, id: int(server.counters.accepted.Add(1)), right: server.secrets.anonymous}
	s.mailbox.server = server
	s.out.Version = resp.RESP2
	s.w = &s.out
	if s.right == mayGreet {
		s.authBy.set(now, authTimeout)
	}
	return s
}

// step collects the answers that have come, and runs the backlog and then input, which may be
// empty, as far as the limits allow. It keeps no reference to input.
func (s *session) step(now clock.Instant, input []byte) {
	s.now = now
	s.borrow()
	s.collect()
	if len(input) > 0 {
		s.server.counters.batches.Add(1)
	}
	if len(s.backlog) == 0 {
		s.backlog = append(s.backlog, s.run(input)...)
	} else {
		s.backlog = append(s.backlog, input...)
		s.backlog = s.run(s.backlog)
	}
	s.work.tally.Flush()
	if after := s.server.options.AfterBatch; after != nil {
		after()
	}
	// The cache may have answered before Await returned.
	s.collect()

	noMoreRequests := s.inputEnded && !s.paused
	if noMoreRequests || s.server.in(finishing) && (s.frames == nil || s.waiting == 0) {
		s.ending = true
	}
	if s.ending || len(s.backlog) == 0 {
		s.backlog, s.paused = nil, false
	}
}

// run returns the input that it did not use.
func (s *session) run(input []byte) []byte {
	s.paused = false
	for len(input) > 0 && !s.ending && !s.paused {
		var used int
		if s.frames != nil {
			used = s.runFrames(input)
		} else if used = s.runPlainGets(input); used == 0 {
			used = s.runCommands(input)
		}
		if used == 0 {
			break
		}
		input = input[used:]
	}
	return input
}

// full reports whether a limit keeps the next request from being run.
func (s *session) full() bool {
	if len(s.out.Buf)+s.spliced >= maxUnsentBytes {
		return true
	}
	if len(s.queue.replies) == 0 {
		return false
	}
	return s.waiting >= maxWaitingReads || s.queue.bytes+len(s.w.Buf) >= maxHeldBytes
}

// canResume reports whether a step would run requests that a limit held back.
func (s *session) canResume() bool { return s.paused && !s.full() }

func (s *session) wantsInput() bool { return !s.paused && !s.ending && !s.inputEnded }

// endInput notes the end of the client's stream. A shell pipeline still expects its replies,
// but a Go client has gone, and others may be waiting for its leases.
func (s *session) endInput() {
	s.inputEnded = true
	if s.frames != nil {
		s.ending = true
	}
}

// finished reports whether the connection has nothing more to send, now or later.
func (s *session) finished() bool {
	return s.ending && len(s.queue.replies) == 0 && len(s.output()) == 0
}

// output returns the bytes to send, which are valid until the next call of another method.
func (s *session) output() []byte { return s.out.Buf[s.sent:] }

// markSent notes that n more bytes of the output have been written. A link calls it at least once
// after each step.
func (s *session) markSent(n int) {
	if s.sent += n; s.sent < len(s.out.Buf) || s.work == nil {
		return
	}
	s.work.out = s.out.Buf[:0]
	workspaces.Put(s.work)
	s.work, s.out.Buf, s.sent, s.spliced = nil, nil, 0, 0
}

func (s *session) borrow() {
	if s.work == nil {
		s.work = workspaces.Get().(*workspace)
		s.out.Buf = s.work.out
	}
}

// fail ends a RESP connection with an error as its last reply.
func (s *session) fail(text string) {
	s.borrow()
	s.w.Error(text)
	s.ending = true
}

// release gives up the session's part in the cache. It may be called more than once.
func (s *session) release() {
	s.mailbox.close()
	if s.frames != nil {
		s.failLeases()
	}
}

// close is the link's last call.
func (s *session) close() {
	s.release()
	s.server.forget(s)
}

var (
	keyTooLong   = fmt.Sprintf("the key is longer than %d bytes", keyspace.MaxKeyBytes)
	tokenTooLong = token.ErrTooLong.Error()
)

// try answers a read at once if it can. The caller writes the answer out and Returns it before it
// does anything else. If there is none, the caller passes a waiter to await.
func (s *session) try(key, sessionToken []byte, mode cache.Mode) *cache.Answer {
	switch {
	case len(key) > keyspace.MaxKeyBytes:
		return &cache.Answer{Status: cache.Invalid, Reason: keyTooLong}
	case len(sessionToken) > token.MaxBytes:
		return &cache.Answer{Status: cache.Invalid, Reason: tokenTooLong}
	}
	read := &s.work.read
	read.Key, read.Token, read.Mode, read.Arrived = key, sessionToken, mode, s.now
	if s.server.options.Cache.Try(read, &s.work.answer) {
		return &s.work.answer
	}
	return nil
}

// await hands the read that try could not answer to the cache.
func (s *session) await(w *waiter, wait time.Duration) {
	read := &s.work.read
	if s.enlist(w, len(read.Key)+len(read.Token)) {
		s.server.options.Cache.Await(s.now, read, s.now.Add(wait), w)
	}
}

// collect moves what has come to the mailbox into the output.
func (s *session) collect() {
	if s.frames != nil {
		s.announce()
	}
	if !s.mailbox.flagged.Load() {
		return
	}
	answered, leases := s.mailbox.take()
	if s.frames != nil {
		s.sendFrames(answered, leases)
	} else {
		s.sendReplies(answered)
	}
}

// overdue reports whether the connection has outlasted a deadline.
func (s *session) overdue(now clock.Instant) bool {
	if s.authBy.passed(now) || s.sendBy.passed(now) {
		s.server.counters.timedOut.Add(1)
		return true
	}
	return s.closeBy.passed(now)
}

// deadline is an instant that the server's housekeeping watches. The zero value never passes.
type deadline struct{ at atomic.Int64 }

func (d *deadline) set(now clock.Instant, after time.Duration) { d.at.Store(int64(now.Add(after))) }

func (d *deadline) clear() { d.at.Store(0) }

func (d *deadline) isSet() bool { return d.at.Load() != 0 }

func (d *deadline) passed(now clock.Instant) bool {
	at := d.at.Load()
	return at != 0 && clock.Instant(at) < now
}
