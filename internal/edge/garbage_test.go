package edge

import (
	"runtime/debug"
	"strings"
	"testing"
)

func TestNoLargeBufferIsMadeWhileTheCollectorIsBehindOnAFlood(t *testing.T) {
	h := newHarness(t, Options{})
	refused := func() bool {
		s := h.detached()
		defer s.close()
		s.borrow()
		s.out.Buf = nil
		s.step(1, encode("GET big:1"))
		return strings.HasPrefix(string(s.output()), "-TRYAGAIN")
	}
	h.buffers.used.Add(buffersBytes / 2)
	if refused() {
		t.Error("a row is refused within the limit")
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1))
	if !refused() {
		t.Error("a row is sent past the limit")
	}
	if h.buffers.used.Add(-buffersBytes / 2); refused() {
		t.Error("a row is refused for memory that no client has taken")
	}
}
