package peer

import (
	"testing"
	"time"
)

func TestMessagesOnACongestedLinkShareAPacketUntilItIsCalm(t *testing.T) {
	a, wire := manual(t), newRecorder()
	l := idleLink(a, "b", &wire.outlet)
	a.lateTimer.setFor.Store(1) // It stays stopped.
	a.NoteCongestion("b")
	for n := range 3 {
		a.Send("b", message{N: n})
		a.Flush()
	}
	wire.expect(t)
	l.flush()
	for range congestedBeats {
		l.calm()
	}
	a.Send("b", message{N: 3})
	a.Flush()
	wire.expect(t, []int{0, 1, 2}, []int{3})
}

func TestAMessageThatWouldComeTooLateDoesNotJoinABacklog(t *testing.T) {
	a, wire := manual(t, func(o *Options[message]) {
		o.Size = func(m message) int { return len(m.Body) }
		o.LongestBacklog = func(m message) time.Duration { return time.Duration(max(m.N, 0)) * time.Hour }
	}), newRecorder()
	l := idleLink(a, "b", &wire.outlet)
	a.Send("b", message{N: 1, Body: make([]byte, othersBytes)})
	a.Send("b", message{N: 1})
	first := &l.queue.batches[0]
	first.begun = first.begun.Add(-90 * time.Minute)
	for _, hours := range []int{1, 2, 0} {
		a.Send("b", message{N: hours})
	}
	a.Flush()
	if wire.expect(t, []int{1}, []int{1, 2, 0}); a.Dropped() != 1 {
		t.Errorf("it counts %d as dropped", a.Dropped())
	}
}
