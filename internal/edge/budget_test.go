package edge

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
)

var smallPool = Options{buffersBytes: 8 << 20}

// buffersAreFreed waits until the connections that were closed have given back all that they held.
func (h *harness) buffersAreFreed(clients []*client) {
	h.t.Helper()
	for _, c := range clients {
		_ = c.Close()
	}
	h.eventually("the buffers freed", func(Stats) bool { return h.buffers.used.Load() < lightBytes })
}

// getsALargeRow asks until the row is no longer refused, which the connection's deadline bounds.
func (c *client) getsALargeRow() {
	c.t.Helper()
	for reply := ""; !strings.HasPrefix(reply, "xxx"); time.Sleep(housekeepingInterval) {
		var err error
		c.send("GET big:1")
		if reply, err = readReply(c.replies); err != nil {
			c.t.Fatal(err)
		}
	}
}

// Sockets take megabytes or nothing, as they please, so these connections have none.
func TestUnsentRepliesShareOneBudget(t *testing.T) {
	h := newHarness(t, smallPool)
	for range 8 {
		s := h.detached()
		s.step(1, encode("MGET big:1 big:2"))
		s.account(0)
	}
	if used, stats := h.buffers.used.Load(), h.Stats(); used > h.buffers.limit || used < 2<<20 || stats.Shed == 0 {
		t.Errorf("replies of 16 MiB hold %d bytes: %+v", used, stats)
	}
}

func TestClientsThatNeverReadLeaveOthersServed(t *testing.T) {
	onBothLinks(t, smallPool, func(_ *testing.T, h *harness) {
		modest := h.dial()
		var greedy []*client
		for range 8 {
			greedy = append(greedy, h.dial())
			greedy[len(greedy)-1].send("MGET" + strings.Repeat(" big:1", 2))
			modest.check("GET hit:1", "hit:1")
		}
		h.eventually("all of them run", func(s Stats) bool { return s.Requests == 16 })
		modest.getsALargeRow()
		h.buffersAreFreed(greedy)
	})
}

func TestUnfinishedRequestsShareOneBudget(t *testing.T) {
	onBothLinks(t, smallPool, func(_ *testing.T, h *harness) {
		modest, unfinished := h.dial(), append([]byte("*1\r\n$2000000\r\n"), bytes.Repeat([]byte("x"), 500_000)...)
		var silent []*client
		for range 20 {
			silent = append(silent, h.dial())
			_, _ = silent[len(silent)-1].Write(unfinished) // it may be closed meanwhile
			modest.check("GET hit:1", "hit:1")
		}
		h.eventually("those that do not fit closed", func(s Stats) bool { return s.Evicted >= 4 })
		modest.getsALargeRow()
		h.buffersAreFreed(silent)
	})
}

func TestGreedyConnectionsLeaveRoomForOthersToWait(t *testing.T) {
	h := newHarness(t, Options{})
	h.awaited = make(chan awaited, waitingBytes/waiterBytes)
	misses := encode(slices.Repeat([]string{"GET miss:1"}, maxWaitingReads)...)
	for range 10 {
		h.detached().stepThrough(misses)
	}
	before := len(h.awaited)
	if used := h.waits.used.Load(); used > waitingBytes || before == 10*maxWaitingReads {
		t.Fatalf("%d reads wait, in %d bytes", before, used)
	}
	if h.detached().step(1, encode("MGET miss:1 miss:2 miss:3")); len(h.awaited) != before+3 {
		t.Errorf("%d of another connection's 3 reads may wait", len(h.awaited)-before)
	}
	for len(h.awaited) > 0 {
		(<-h.awaited).Answer(cache.Answer{Status: cache.Absent})
	}
	if used := h.waits.used.Load(); used != 0 {
		t.Errorf("%d bytes are still booked", used)
	}
}
