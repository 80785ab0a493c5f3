package dispatch

import "time"

const (
	// From an interval of pollFrom, the loop collects answers itself, where otherwise each node's
	// batch would wake a thread. It goes on down to half of that, so one quiet turn changes nothing.
	pollFrom = 240 * time.Microsecond
	// A batch of over pollBytes is worth a thread, and still gets one.
	pollBytes = 48 << 10
	// A loop that has slept for under a quarter of loadWindow leaves all answers to the connections'
	// goroutines for overworkedFor.
	loadWindow    = 16 * time.Millisecond
	overworkedFor = 100 * time.Millisecond
	// So it does, for one window, after floodReads that came less than floodGap apart. Finding out
	// that it cannot keep up would delay them, and their wake-ups cost little.
	floodReads = 128
	floodGap   = 3 * time.Microsecond
	// pollEvery keeps a long interval from being added to each step of a fill.
	pollEvery = 500 * time.Microsecond
	// replyStep is how fast the loop's guess of the nodes' reply time moves.
	replyStep = 4 * time.Microsecond
)

// poller is the state of the loop's own collecting.
type poller struct {
	polling bool
	// replyTime is about how long the nodes take to answer a batch.
	replyTime time.Duration
	// The pacer counts its sleep since windowStart.
	windowStart, overworkedUntil instant
}

func (l *looper) choosePolling() {
	now := l.pacer.lastTurn
	if window := now - l.windowStart; window >= loadWindow || !l.polling {
		if l.polling && l.pacer.slept < window/4 {
			l.overworkedUntil = now + overworkedFor
		}
		l.windowStart, l.pacer.slept = now, 0
	}
	l.setPolling(now >= l.overworkedUntil && (l.pacer.interval >= pollFrom || l.polling && l.pacer.interval >= pollFrom/2))
}

// noteFlood also stops polling for a turn of several steps, between which answers would lie unread
// and make the nodes look silent.
func (l *looper) noteFlood(reads int, gatheredIn time.Duration) {
	if reads > maxStep || reads >= floodReads && gatheredIn < time.Duration(reads)*floodGap {
		l.overworkedUntil = max(l.overworkedUntil, l.pacer.lastTurn+loadWindow)
		l.setPolling(false)
	}
}

func (l *looper) setPolling(polling bool) {
	l.polling = polling
	for _, c := range l.all {
		switch {
		case l.polling && !c.polled:
			c.polled = c.WakeAt(pollBytes)
		case !l.polling && c.polled:
			c.polled = false
			c.WakeAt(1)
		}
	}
}

// awaitReplies sleeps until most nodes have answered this turn's writes, and collects from them.
// The rest are collected before the next turn.
func (l *looper) awaitReplies() {
	l.pacer.sleep(max(l.replyTime, minLinger))
	for _, c := range l.flushing {
		// The guess settles where one reply in nine is missed.
		if !c.polled || c.receiver.poll() {
			l.replyTime -= replyStep / 8
		} else {
			l.replyTime += replyStep
		}
	}
	l.replyTime = min(max(l.replyTime, minLinger), l.pacer.interval/2)
}

// linger waits for the next turn, and collects what arrives meanwhile.
func (l *looper) linger() {
	for {
		rest := l.pacer.rest()
		steps := rest/pollEvery + 1
		if rest > 0 {
			l.pacer.sleep(rest / steps)
		}
		if l.pollAll(); steps == 1 {
			return
		}
		select {
		case <-l.wake: // A fill or a retry waits to be sent.
			l.step(nil)
		default:
		}
	}
}

func (l *looper) pollAll() {
	for _, c := range l.all {
		if c.polled {
			c.receiver.poll()
		}
	}
}
