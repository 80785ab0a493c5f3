package edge

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/read"
)

func TestIdleTLSConnectionsHoldNothing(t *testing.T) {
	withTLS(t, func(t *testing.T, h *harness, c *client, _ *heldConn) {
		long := strings.Repeat("y", 200_000)
		c.check("ECHO "+long, long)
		h.eventually("nothing booked", func(Stats) bool { return h.buffers.used.Load() == 0 })
		c.check("ECHO "+long, long)
		c.check("GET hit:2", "hit:2")
	})
}

// stallInMidRequest fills so much of the pool with requests that are each too small to count as a hoard.
func (h *harness) stallInMidRequest(total int64) {
	unfinished := append([]byte("*1\r\n$2000000\r\n"), bytes.Repeat([]byte("x"), 12_000)...)
	for h.buffers.used.Load() < total && h.Stats().Evicted == 0 {
		c := h.dial()
		c.check("PING", "+PONG")
		c.write(unfinished)
	}
}

func TestSmallStalledRequestsGiveWayToALargeReply(t *testing.T) {
	onBothLinks(t, Options{buffersBytes: 3 << 20}, func(_ *testing.T, h *harness) {
		idle := h.dial()
		idle.check("GET hit:1", "hit:1")
		h.stallInMidRequest(3 << 19)
		h.dial().getsALargeRow()
		idle.renew()
		idle.check("GET hit:1", "hit:1")
	})
}

// Such a reply could overdraw the pool, and its reader would be the first to be evicted.
func TestASpareBufferWinsNoReplyThatThePoolWouldRefuse(t *testing.T) {
	for _, size := range []int{0, 2 * maxUnsentBytes, 2 << 20} {
		h := newHarness(t, Options{buffersBytes: 3 << 20})
		h.detached().account(3 << 19)
		s, spare := h.detached(), workspaces.Get().(*workspace)
		spare.out = make([]byte, 0, size)
		workspaces.Put(spare)
		if s.step(1, encode("GET big:1")); h.Stats().Shed != 1 {
			t.Errorf("with a spare of %d bytes, the reply has %d", size, len(s.output()))
		}
	}
}

func TestStalledRequestsGiveWayToReadingAhead(t *testing.T) {
	onBothLinks(t, Options{buffersBytes: 1 << 20}, func(_ *testing.T, h *harness) {
		h.stallInMidRequest(1 << 19)
		s := h.detached()
		h.eventually("room to read ahead", func(Stats) bool { return s.mayReadAhead() })
	})
}

func TestCommandsThatLeaveLittleOutputStillEndTheTurn(t *testing.T) {
	for _, command := range []string{"MGET big:1 big:2 bad:1", "EXISTS big:1 big:2"} {
		h := newHarness(t, Options{})
		s := h.detached()
		if s.step(1, encode(slices.Repeat([]string{command}, 20)...)); h.Stats().Requests != 1 || !s.canResume() {
			t.Errorf("%s: one turn ran %d, and can resume: %v", command, h.Stats().Requests, s.canResume())
		}
		if s.stepThrough(nil); h.Stats().Requests != 20 {
			t.Errorf("%s: %d of 20 ran in the end", command, h.Stats().Requests)
		}
	}
}

func TestALonePipelineOfForwardedReadsIsSlowedAndNotRefused(t *testing.T) {
	for _, test := range []struct {
		command string
		count   int
		row     []byte
	}{
		{"MGET hit:1 away:1", 3000, []byte("row")},
		{"MGET wide:1 wide:2 away:1", 40, bigRow[:400_000]},
	} {
		// The other nodes answer only once the pipeline has stopped.
		asked := make(chan chan struct{}, test.count)
		h := newHarness(t, Options{Forward: func(context.Context, []string, string, cache.Mode, read.Behalf, func(int, int) bool) []cache.Answer {
			answer := make(chan struct{})
			asked <- answer
			<-answer
			return []cache.Answer{{Row: test.row}}
		}})
		s := h.detached()
		input := encode(slices.Repeat([]string{test.command}, test.count)...)
		for again := true; again; again, input = s.waiting > 0 || s.paused, nil {
			s.stepThrough(input)
			s.markSent(len(s.output()))
			s.account(0)
			for range h.Stats().Waiting {
				close(receive(t, asked))
			}
			for h.Stats().Waiting > 0 {
				runtime.Gosched()
			}
		}
		if stats := h.Stats(); stats.Shed > 0 || int(stats.Requests) != test.count {
			t.Errorf("%s: of %d, %d ran and %d were refused", test.command, test.count, stats.Requests, stats.Shed)
		}
	}
}
