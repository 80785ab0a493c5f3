package edge

import "github.com/freshet/freshet/internal/model/clock"

// mailArrived has the answers to the link's waiting reads sent, if it can by a thread that is awake. They mostly come
// on the node's own loop, and to wake the link's would cost more time than the write does.
func (l *loopLink) mailArrived() {
	on, home := l.loop.Load(), l.connection.server.options.Loop
	if home != nil && on.Asleep() && !home.Asleep() && !home.Swamped() {
		home.Post(l.deliver)
	} else {
		l.wake()
	}
}

// deliver runs on the node's loop. It leaves to the link's own loop all but a plain write.
func (l *loopLink) deliver() {
	if !l.mu.TryLock() {
		l.wake()
		return
	}
	delivered := l.onlyAwaitsAnswers() && l.sendMail()
	l.mu.Unlock()
	if !delivered {
		l.wake()
	}
}

// onlyAwaitsAnswers reports whether answers can lead to no more than their own output.
func (l *loopLink) onlyAwaitsAnswers() bool {
	s := l.connection
	ends := s.ending || s.inputEnded || s.server.in(warning)
	return l.state == open && !s.paused && !ends && s.mailbox.bytes.Load() <= lightBytes
}

// sendMail reports whether the socket took all of the answers.
func (l *loopLink) sendMail() bool {
	s := l.connection
	s.now = clock.Now()
	s.borrow()
	s.collect()
	if _, whole, _ := l.send(); !whole {
		return false
	}
	s.account(l.tls.held())
	return true
}
