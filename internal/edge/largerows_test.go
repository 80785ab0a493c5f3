package edge

import (
	"slices"
	"strconv"
	"testing"
)

func TestAFastClientOfLargeRowsLeavesOthersTheirTurn(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.detached()
	s.step(1, encode(slices.Repeat([]string{"GET big:1"}, 10)...))
	if s.markSent(len(s.output())); h.tries.Load() != 1 || !s.canResume() {
		t.Errorf("one step sent %d rows of 1 MiB, and can resume: %v", h.tries.Load(), s.canResume())
	}
}

func TestABlockedConnectionKeepsOnlyWhatIsUnsent(t *testing.T) {
	s := newHarness(t, Options{}).detached()
	s.step(1, encode("GET big:1"))
	rest := string(s.output()[len(s.output())-100:])
	s.markSent(len(s.output()) - 100)
	if s.account(0); s.work != nil || cap(s.out.Buf) > lightBytes {
		t.Errorf("it keeps a buffer of %d bytes, or its workspace", cap(s.out.Buf))
	}
	if s.step(1, encode("PING")); string(s.output()) != rest+"+PONG\r\n" {
		t.Errorf("its output is then %q", s.output())
	}
}

func TestALongReplyStaysInItsBufferUntilOthersNeedMemory(t *testing.T) {
	h := newHarness(t, Options{})
	s, other := h.detached(), h.detached()
	s.step(1, encode("GET big:1"))
	s.markSent(len(s.output()) - 2*lightBytes)
	rest := s.output()
	if s.account(0); &s.output()[0] != &rest[0] || s.buffers.used.Load() < int64(cap(s.out.Buf)) {
		t.Errorf("with memory to spare the reply moved, or only %d bytes were booked", s.buffers.used.Load())
	}
	other.buffers.set(buffersBytes / 8)
	defer other.buffers.set(0)
	if s.account(0); cap(s.out.Buf) > 3*lightBytes || !slices.Equal(s.output(), rest) {
		t.Errorf("it then keeps a buffer of %d bytes, or the reply has changed", cap(s.out.Buf))
	}
}

func TestLargeRowsReachAClientThatFallsBehind(t *testing.T) {
	onBothLinks(t, Options{}, func(_ *testing.T, h *harness) {
		var requests, wants []string
		for i := range 64 { // more than the sockets hold
			key := "wide:" + strconv.Itoa(i)
			requests, wants = append(requests, "GET "+key), append(wants, string(wideRow(nil, []byte(key))))
		}
		c := h.dial()
		c.send(requests...)
		h.eventually("the first run", func(s Stats) bool { return s.Requests > 0 })
		h.dial().check("GET wide:other", string(wideRow(nil, []byte("wide:other"))))
		c.expect(wants...)
	})
}
