package edge

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/reactor"
)

// linkState is where a loopLink is in its life.
type linkState uint8

const (
	open linkState = iota
	// blocked links wait for the client to take their output, and run no request.
	blocked
	// lingering links have sent everything, and discard input until it ends.
	lingering
	closed
)

// loopLink is a connection in a loop. Only that loop touches it, apart from wake, abort, moveTo and deliver.
type loopLink struct {
	// mu is held by whoever steps the connection.
	mu sync.Mutex
	// turnedAway counts the rounds in a row in which the link's loop found mu taken.
	turnedAway int
	// loop is changed only by the loop that it names, to go to destination.
	loop, destination atomic.Pointer[loop]
	fd                int
	connection        *connection
	state             linkState
	// tls is nil for a plain connection.
	tls *tlsLayer
	// interest is the events that the link waits for, and watched says that its loop knows.
	interest reactor.Events
	watched  bool
	// movedAt is when a blocked link last sent anything.
	movedAt clock.Instant
	// held says that input waits among the loop's shorts, which have the lock meanwhile.
	held    bool
	aborted atomic.Bool
}

func startLoopLink(on *loop, fd int, tls *tlsLayer, s *connection) *loopLink {
	l := &loopLink{fd: fd, tls: tls, connection: s, interest: reactor.Readable}
	s.mailbox.wake = l.mailArrived
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, socketBytes)
	l.loop.Store(on)
	l.moveTo(on)
	return l
}

func (l *loopLink) wake() {
	on := l.loop.Load()
	on.Post(func() { l.handleWake(on) })
}

func (l *loopLink) abort() {
	l.aborted.Store(true)
	l.wake()
}

func (l *loopLink) moveTo(to *loop) {
	l.destination.Store(to)
	l.wake()
}

// claim takes the lock for the link's loop, or has that serve others and come back. A write takes a few rounds. After
// many more its thread must have lost the processor, and to go on polling would only keep that from it.
func (l *loopLink) claim() bool {
	const mostRounds = 32
	if !l.mu.TryLock() {
		if l.turnedAway++; l.turnedAway < mostRounds {
			return false
		}
		l.mu.Lock()
	}
	l.turnedAway = 0
	return true
}

func (l *loopLink) handleWake(on *loop) {
	if l.loop.Load() != on {
		l.wake() // it has moved since
		return
	}
	if l.catchUp(); !l.claim() {
		l.wake()
		return
	}
	defer l.mu.Unlock()
	if l.state == closed {
		return
	}
	if to := l.destination.Load(); to != on {
		on.Forget(l.fd)
		l.watched = false
		l.loop.Store(to)
		l.wake()
		return
	}
	if !l.watched {
		if l.watched = true; on.Watch(l.fd, l.interest, l.handle) != nil {
			l.close()
		}
	}
	if l.aborted.Load() {
		l.close()
	}
	l.proceed()
}

// proceed steps the connection without new input, once the socket has taken the last step's output.
func (l *loopLink) proceed() {
	if l.state == open || l.state == blocked && l.flush() {
		l.step(nil)
	}
}

func (l *loopLink) handle(events reactor.Events) {
	if l.catchUp(); !l.claim() {
		return // epoll reports the events again
	}
	switch {
	case l.state == closed:
	case events&reactor.Broken != 0 || l.aborted.Load():
		l.close()
	case l.state == blocked && events&reactor.Writable != 0:
		l.proceed()
	case l.state == blocked:
		l.readAhead()
	case l.interest == reactor.Readable:
		l.read()
	}
	if !l.held {
		l.mu.Unlock()
	}
}

func (l *loopLink) read() {
	on := l.loop.Load()
	input := on.input
	n, errno := reactor.Receive(l.fd, input)
	switch {
	case errno == unix.EAGAIN || errno == unix.EINTR:
	case errno != 0 || n == 0 && l.state == lingering:
		l.close()
	case l.state == lingering:
	case n == 0:
		l.connection.endInput()
		l.step(nil)
	case l.tls != nil:
		l.tls.open(l.connection, input[:n], l.step)
	case n <= shortBytes:
		on.hold(l, input[:n])
	default:
		l.step(input[:n])
	}
}

// readAhead puts input aside while the output is blocked.
func (l *loopLink) readAhead() {
	s, input := l.connection, l.loop.Load().input
	if !s.mayReadAhead() {
		l.watch(reactor.Writable)
		return
	}
	switch n, errno := reactor.Receive(l.fd, input); {
	case errno == unix.EAGAIN || errno == unix.EINTR:
	case errno != 0:
		l.close()
	case n == 0:
		s.endInput()
	case l.tls != nil:
		l.tls.open(s, input[:n], s.putAside)
	default:
		s.putAside(input[:n])
	}
}

func (l *loopLink) step(input []byte) { l.stepAt(clock.Now(), input) }

func (l *loopLink) stepAt(now clock.Instant, input []byte) {
	s := l.connection
	s.stripe = l.loop.Load().stripe
	s.shedsExcess = now < s.losingUntil && l.turnsAreSlow()
	if s.step(now, input); s.misses > 0 {
		l.loop.Load().sendMisses(s.server)
	}
	switch {
	case !l.flush():
	case s.finished():
		s.release()
		s.closeBy.set(s.now, lingerTimeout)
		_ = unix.Shutdown(l.fd, unix.SHUT_WR)
		l.state = lingering
		l.watch(reactor.Readable)
	case s.wantsInput():
		l.watch(reactor.Readable)
	default:
		l.watch(0)
		if on := l.loop.Load(); s.canResume() && !s.awaitsTurn.Swap(true) {
			// Clients that ask for little come first, and so do proofs and the feed on the node's own loop.
			on.Later(func() {
				s.awaitsTurn.Store(false)
				l.handleWake(on)
			})
		}
	}
}

// turnsAreSlow reports whether the link's loop is swamped, or the one that answers its misses.
func (l *loopLink) turnsAreSlow() bool {
	home := l.connection.server.options.Loop
	return l.loop.Load().Swamped() || (home != nil && home.Swamped())
}

// send offers the output to the socket once. It returns how much that took, and whether it was the whole.
func (l *loopLink) send() (n int, whole bool, errno unix.Errno) {
	s := l.connection
	output, markSent := s.output(), s.markSent
	if l.tls != nil {
		output, markSent = l.tls.seal(s), l.tls.markSent
	}
	if len(output) > 0 {
		n, errno = reactor.Send(l.fd, output)
	}
	markSent(n)
	return n, n == len(output) && len(s.output()) == 0, errno
}

// flush reports whether the socket took all of the output.
func (l *loopLink) flush() bool {
	s := l.connection
	n, whole, errno := l.send()
	if errno != 0 && errno != unix.EAGAIN && errno != unix.EINTR {
		l.close()
		return false
	}
	if !whole {
		s.account(socketBytes + l.tls.held())
		if n > 0 || l.state != blocked {
			s.noteProgress()
			l.movedAt = clock.Now()
		}
		// Housekeeping comes back to a blocked link. Most have moved by then, and need not read ahead.
		if l.state = blocked; clock.Now().Sub(l.movedAt) < readAheadAfter {
			l.watch(reactor.Writable)
		} else {
			l.watch(reactor.Writable | reactor.Readable)
		}
		return false
	}
	s.account(l.tls.held())
	if l.state == blocked {
		s.sendBy.clear()
		l.state = open
	}
	return true
}

func (l *loopLink) watch(events reactor.Events) {
	if events != l.interest {
		l.interest = events
		if l.loop.Load().Change(l.fd, events) != nil {
			l.close()
		}
	}
}

func (l *loopLink) close() {
	if l.state == closed {
		return
	}
	if l.state == blocked { // the kernel would keep what is unsent for minutes
		_ = unix.SetsockoptLinger(l.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
	l.state = closed
	l.loop.Load().Forget(l.fd)
	_ = unix.Close(l.fd)
	l.connection.close()
}
