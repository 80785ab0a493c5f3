package edge

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/edge/meter"
	"github.com/freshet/freshet/internal/edge/resp"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/striped"
	"github.com/freshet/freshet/internal/model/token"
)

// connection is one client's protocol state. It does no I/O. Its link calls
// step, sends the output, and reads more only while wantsInput. Only the mailbox, the deadlines and
// the share of the buffers may be used by two goroutines at once.
type connection struct {
	server *Server
	id     int
	// Until mayRead is set, it may only greet and log in.
	mayRead bool
	// now is the time of the current step, and so is after all input arrived.
	now clock.Instant
	// work is borrowed from the start of a step until the output has been sent.
	work *workspace
	// stripe is that of its loop, in the counters that all loops share.
	stripe striped.Stripe
	// sharedBatch, if set, already expects the step's keys, among those of other connections.
	sharedBatch *cache.Batch

	backlog backlog
	paused  bool
	// misses counts the step's reads that had to wait, and worked what it has used of workPerTurn.
	// No request is run while the connection awaitsTurn.
	misses, worked int
	awaitsTurn     atomic.Bool
	// Until losingUntil the client is known to be losing reads. If turns are slow meanwhile, the link sets
	// shedsExcess: misses past a turn's share are then refused, so that the hits behind them need not wait.
	losingUntil clock.Instant
	shedsExcess bool
	// inputEnded says that the client has shut down its side, and ending that no more requests
	// will be run. Replies that are owed are still sent.
	inputEnded, ending bool

	out resp.Writer
	// sent is how much of out the link has written.
	sent int
	// w is where a RESP reply goes: out, or behind the last of the queue.
	w     *resp.Writer
	queue replyQueue
	// waiting counts the waiters that have not been written out, answered or not.
	// background counts those of them that are background reads.
	waiting, background int
	mailbox             mailbox
	refused             refusedReads
	// rowBytes is the size of the largest recent row, which the next answers are expected to have.
	rowBytes int
	// forwards is the context of the reads that other nodes make for it, from the first one on.
	forwards    context.Context
	endForwards context.CancelFunc

	// inClusterMode says that the client has sent a command which only those that follow MOVED do.
	inClusterMode bool

	name         string
	authFailures int
	bar          bar
	// frames is set once the connection has upgraded to the Go client's protocol.
	frames *frameState
	// behalf is that of the get that is being run, or follows from a RESP connection's name.
	behalf read.Behalf

	// buffers is what the connection holds of the server's pool. It is evicted for holding too much,
	// for still holding more than a little at shrinkBy, or for not having finished a request by finishBy.
	buffers            share
	shrinkBy, finishBy deadline
	// doomed is what it held when it was evicted. The server's evicting lock guards it.
	doomed int64

	authBy, sendBy, closeBy deadline
}

// workspace is the memory that a connection needs only while it is busy. Sharing it keeps idle
// connections small, and busy ones in the processor's cache.
type workspace struct {
	out      []byte
	args     [][]byte
	requests []request
	gets     [prefetchBatch]wire.Get
	// ends holds the offset in the input at which each get of a batch ends.
	ends     [prefetchBatch]int
	keys     [][]byte
	read     cache.Read
	answer   cache.Answer
	hits     cache.Hits
	metered  meter.Batch
	batch    cache.Batch
	snapshot quickSnapshot
}

var workspaces = sync.Pool{New: func() any {
	w := new(workspace)
	w.read.Borrows = true
	return w
}}

func newConnection(server *Server, now clock.Instant) *connection {
	s := &connection{server: server, id: int(server.counters.accepted.Add(1)), mayRead: mayRead(server.options.Auth, "")}
	s.buffers.pool = &server.buffers
	s.mailbox.server, s.mailbox.buffers, s.mailbox.waits.pool = server, &s.buffers, &server.waits
	s.out.Version = resp.RESP2
	s.w = &s.out
	if !s.mayRead {
		s.authBy.set(now, authTimeout)
	}
	return s
}

// step collects the answers that have come, and runs the backlog and then input, which may be
// empty, as far as the limits allow. It keeps no reference to input.
func (s *connection) step(now clock.Instant, input []byte) {
	s.now, s.misses, s.worked = now, 0, 0
	s.borrow()
	s.work.hits.Stripe, s.work.metered.Stripe = s.stripe, s.stripe
	s.collect()
	if s.backlog.len() == 0 {
		s.backlog.add(s.run(input))
	} else {
		s.backlog.add(input)
		s.backlog.keep(s.run(s.backlog.bytes()))
	}
	s.work.hits.Flush()
	s.server.options.Meter.Flush(&s.work.metered, now)
	// The cache may have answered before Await returned.
	s.collect()

	noMoreRequests := s.inputEnded && !s.paused
	if noMoreRequests || s.server.in(finishing) && (s.frames == nil || s.waiting == 0) || s.server.referral.dismisses(s) {
		s.ending = true
	}
	if s.ending || s.backlog.len() == 0 {
		s.backlog, s.paused = backlog{}, false
	}
}

// run returns the input that it did not use.
func (s *connection) run(input []byte) []byte {
	s.paused = s.awaitsTurn.Load()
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
		s.finishBy.clear()
	}
	return input
}

// full reports whether a limit keeps the next request from being run.
func (s *connection) full() bool {
	return s.misses >= missesPerTurn && !s.shedsExcess || s.worked >= workPerTurn || s.backedUp()
}

// backedUp reports whether too many replies have yet to be sent.
func (s *connection) backedUp() bool {
	if len(s.out.Buf) >= maxUnsentBytes || s.mustSendFirst() {
		return true
	}
	if len(s.queue.replies) == 0 {
		return false
	}
	return s.waiting >= maxWaitingReads || (s.waiting+1)*s.rowBytes > maxExpectedBytes || s.queue.bytes+len(s.w.Buf) >= maxHeldBytes ||
		s.mustCollectFirst()
}

func (s *connection) noteAnswer(answer *cache.Answer) {
	if answer.Status == cache.Found {
		s.noteRow(len(answer.Row))
	} else {
		s.noteRow(0)
	}
}

func (s *connection) noteRow(bytes int) { s.rowBytes = max(s.rowBytes-s.rowBytes/4, bytes) }

// canResume reports whether a step would run requests that a limit held back.
func (s *connection) canResume() bool { return s.paused && !s.backedUp() }

func (s *connection) wantsInput() bool { return !s.paused && !s.ending && !s.inputEnded }

// endInput notes the end of the client's stream. A shell pipeline still expects its replies,
// but a Go client has gone.
func (s *connection) endInput() {
	s.inputEnded = true
	if s.frames != nil {
		s.ending = true
	}
}

// finished reports whether the connection has nothing more to send, now or later.
func (s *connection) finished() bool {
	return s.ending && len(s.queue.replies) == 0 && len(s.output()) == 0
}

// output returns the bytes to send, which are valid until the next call of another method.
func (s *connection) output() []byte { return s.out.Buf[s.sent:] }

// markSent notes that n more bytes of the output have been written. A link calls it at least once
// after each step.
func (s *connection) markSent(n int) {
	if s.sent += n; s.sent >= len(s.out.Buf) {
		s.giveBack(nil)
	}
}

// giveBack returns the workspace with the output's buffer, and keeps only unsent.
func (s *connection) giveBack(unsent []byte) {
	if s.work != nil {
		if s.mayReuse(s.out.Buf) {
			s.work.out = s.out.Buf[:0] // nobody is charged for it
		}
		workspaces.Put(s.work)
	}
	s.work, s.out.Buf, s.sent = nil, unsent, 0
}

// mayReuse reports whether a buffer may pass between connections. A reply that fits it asks the pool for
// nothing, so a large one could overdraw a busy pool and have its reader evicted.
func (s *connection) mayReuse(buffer []byte) bool {
	return cap(buffer) <= 2*maxUnsentBytes || !s.buffers.pool.busy()
}

func (s *connection) borrow() {
	if s.work == nil {
		s.work = workspaces.Get().(*workspace)
		if !s.mayReuse(s.work.out) {
			s.work.out = nil
		}
		s.out.Buf, s.sent, s.work.out = append(s.work.out, s.output()...), 0, nil
	}
}

// fail ends a RESP connection with an error as its last reply.
func (s *connection) fail(text string) {
	s.borrow()
	s.w.Error(text)
	s.ending = true
}

// release gives up the connection's part in the cache. It may be called more than once.
func (s *connection) release() {
	s.mailbox.close()
	if s.endForwards != nil {
		s.endForwards()
	}
}

// close is the link's last call.
func (s *connection) close() {
	s.release()
	s.endWatches()
	s.server.forget(s)
	s.freeBuffers()
}

var (
	keyTooLong   = fmt.Sprintf("the key is longer than %d bytes", keyspace.MaxKeyBytes)
	tokenTooLong = token.ErrTooLong.Error()
)

// try answers a read at once if it can. The caller writes the answer out and Returns it before it
// does anything else. If there is none, the caller passes a waiter to await.
func (s *connection) try(key, sessionToken []byte, mode cache.Mode) *cache.Answer {
	switch {
	case len(key) > keyspace.MaxKeyBytes:
		return &cache.Answer{Status: cache.Invalid, Reason: keyTooLong}
	case len(sessionToken) > token.MaxBytes:
		return &cache.Answer{Status: cache.Invalid, Reason: tokenTooLong}
	}
	read := &s.work.read
	read.Key, read.Token, read.Mode, read.Arrived, read.Ordered = key, sessionToken, mode, s.now, s.frames == nil
	read.Waiting = s.othersWaiting()
	answer := &s.work.answer
	if !s.server.options.Cache.Try(read, answer) {
		return nil
	}
	if s.worked += workPerKey; answer.Status == cache.Found {
		s.worked += len(answer.Row)
		if s.noteAnswer(answer); !s.makeRoom(len(answer.Row)) {
			answer.Return()
			*answer = s.server.shed(wire.NoRoomForRow)
		}
	}
	if m := s.server.options.Meter; succeeded(answer) {
		m.Hit(&s.work.metered, key)
	} else {
		m.End(m.Begin(key, mode, s.now), answer.Status, answer.Cause)
	}
	return answer
}

// othersWaiting counts the waiting reads of the client whose read is being run.
func (s *connection) othersWaiting() int {
	if s.behalf.Client != 0 {
		return int(s.behalf.Waiting)
	}
	return s.waiting - s.background
}

func (s *connection) asker(lot read.Lot) read.Asker {
	return read.Asker{Client: read.Client(s.id).For(s.behalf), Lot: lot, Background: s.behalf.Background()}
}

// await hands the read that try could not answer to the cache.
func (s *connection) await(w *waiter, wait time.Duration, lot read.Lot) {
	s.misses++
	s.work.read.Asker = s.asker(lot)
	read := &s.work.read
	w.metered = s.server.options.Meter.Begin(read.Key, read.Mode, s.now)
	var refusal *cache.Answer
	if s.frames == nil {
		w.attempt = attempt{fingerprintOf(read.Key, read.Token, read.Mode), s.now}
		wait, refusal = s.refused.limit(w.attempt)
		if s.forwardsAll() {
			w.request = keyRead{string(read.Key), string(read.Token), read.Mode}
		}
	}
	switch {
	case !s.enlist(w, len(read.Key)+len(read.Token)+len(w.request.key)+len(w.request.token)):
	case refusal != nil:
		w.Answer(*refusal)
	default:
		read.Room = w
		s.server.options.Cache.Await(s.now, read, s.now.Add(wait), w)
		read.Room = nil
	}
}

// collect moves what has come to the mailbox into the output.
func (s *connection) collect() {
	if s.frames != nil {
		s.announce()
	}
	if !s.mailbox.flagged.Load() {
		return
	}
	answered := s.mailbox.take()
	if s.frames != nil {
		s.sendFrames(answered)
	} else {
		s.sendReplies(answered)
	}
}

// overdue reports whether the connection has outlasted a deadline.
func (s *connection) overdue(now clock.Instant) bool {
	if s.authBy.passed(now) || s.sendBy.passed(now) {
		s.server.counters.timedOut.Add(1)
		return true
	}
	return s.closeBy.passed(now)
}

// deadline is an instant that the server's housekeeping watches. The zero value never passes.
type deadline struct{ at atomic.Int64 }

func (d *deadline) set(now clock.Instant, after time.Duration) { d.at.Store(int64(now.Add(after))) }

// hasten brings a deadline that is set forward, if it is later.
func (d *deadline) hasten(now clock.Instant, after time.Duration) {
	if d.at.Load() > int64(now.Add(after)) {
		d.set(now, after)
	}
}

func (d *deadline) clear() {
	if d.isSet() {
		d.at.Store(0)
	}
}

func (d *deadline) isSet() bool { return d.at.Load() != 0 }

func (d *deadline) passed(now clock.Instant) bool {
	at := d.at.Load()
	return at != 0 && clock.Instant(at) < now
}
