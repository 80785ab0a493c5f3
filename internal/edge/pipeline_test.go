package edge

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
)

func TestTheLongestPipelineMayBeSentBeforeAnyReplyIsRead(t *testing.T) {
	key, sessionToken := "hit:"+strings.Repeat("k", keyspace.MaxKeyBytes-4), strings.Repeat("t", 512)
	requests := encode(slices.Repeat([]string{"FCALL_RO get 1 " + key + " " + sessionToken}, 10_000)...)
	onBothLinks(t, Options{}, func(_ *testing.T, h *harness) {
		c := h.dial()
		for piece := range slices.Chunk(requests, 1<<20) {
			c.renew()
			c.write(piece)
		}
		c.expect(slices.Repeat([]string{"[" + key + " " + sessionToken + "1]"}, 10_000)...)
		h.buffersAreFreed(nil)
	})
}

func TestReadingAheadIsBounded(t *testing.T) {
	for _, options := range []Options{{}, smallPool} {
		h := newHarness(t, options)
		for range 4 {
			s, now := h.detached(), clock.Now()
			s.noteProgress()
			for s.mayReadAhead() {
				s.putAside(make([]byte, readBytes))
			}
			if s.backlog.held() > maxBacklogBytes || s.backlog.held() != int(s.buffers.used.Load()) || h.buffers.used.Load() > h.buffers.limit/2 {
				t.Errorf("a backlog of %d bytes is booked as %d, of %d in all", s.backlog.held(), s.buffers.used.Load(), h.buffers.used.Load())
			}
			if s.overdue(now.Add(stallTimeout)) || !s.overdue(clock.Now().Add(deadlockTimeout+1)) {
				t.Error("a client that can neither send nor read is not given the deadlock's timeout")
			}
		}
	}
}

// To the node, a client that takes a small row now and then looks like this one.
func TestASlowReaderOfSmallRowsGetsThemAll(t *testing.T) {
	key := "hit:" + strings.Repeat("k", 1000)
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dial()
		c.send(slices.Repeat([]string{"GET " + key}, 10_000)...)
		h.eventually("the output blocked", func(Stats) (blocked bool) {
			h.eachLink(func(s *connection, _ link) { blocked = s.sendBy.isSet() })
			return blocked
		})
		time.Sleep(stallTimeout + 5*housekeepingInterval)
		h.eachLink(func(s *connection, _ link) {
			if at := clock.Instant(s.sendBy.at.Load()); at > clock.Now().Add(slowReaderTimeout) {
				t.Error("it would never be closed")
			}
		})
		c.expect(slices.Repeat([]string{key}, 10_000)...)
	})
}

func TestAPipelineOfWaitsForLargeRowsIsSlowedAndNotRefused(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.detached()
	s.step(1, encode("GET big:1"))
	s.markSent(len(s.output()))
	rows := 0
	for s.stepThrough(encode(slices.Repeat([]string{"GET miss:1"}, 100)...)); len(h.awaited) > 0; s.stepThrough(nil) {
		for ; len(h.awaited) > 0; rows++ {
			(<-h.awaited).Answer(cache.Answer{Row: bigRow})
		}
		s.step(1, nil)
		s.markSent(len(s.output()))
		s.account(0)
	}
	if shed := h.Stats().Shed; rows != 100 || shed > 0 {
		t.Errorf("of 100 reads %d ran, and %d were refused", rows, shed)
	}
}

func TestForwardedRowsAreChargedBeforeTheyAreKept(t *testing.T) {
	var kept atomic.Int64
	h := newHarness(t, Options{Forward: func(ctx context.Context, keys []string, _ string, _ cache.Mode, _ read.Behalf, reserve func(int, int) bool) []cache.Answer {
		for i := range keys {
			if reserve(i, len(bigRow)) {
				kept.Add(int64(len(bigRow)))
			}
		}
		<-ctx.Done()
		return slices.Repeat([]cache.Answer{{Status: cache.Refused}}, len(keys))
	}})
	s := h.detached()
	s.stepThrough(encode(slices.Repeat([]string{"MGET away:1 away:2"}, 2000)...))
	if ran := h.Stats().Requests; ran > 100 {
		t.Errorf("%d commands were forwarded before any had an answer", ran)
	}
	h.eventually("them answered", func(s Stats) bool { return s.Waiting == 0 })
	if kept.Load() > maxHeldBytes || kept.Load() == 0 {
		t.Errorf("%d bytes of rows were kept", kept.Load())
	}
	if s.close(); h.buffers.used.Load() != 0 || h.waits.used.Load() != 0 {
		t.Errorf("%d and %d bytes are still booked", h.buffers.used.Load(), h.waits.used.Load())
	}
}

// TRYAGAIN would invite the client to have the rows read again.
func TestAColdMGetOfTooManyBytesIsAnError(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.detached()
	s.stepThrough(encode("MGET" + strings.Repeat(" miss:1", 18)))
	(<-h.awaited).Answer(cache.Answer{Status: cache.Refused})
	for len(h.awaited) > 0 {
		(<-h.awaited).Answer(cache.Answer{Row: bigRow})
	}
	if s.step(1, nil); !strings.HasPrefix(string(s.output()), "-ERR the reply would be over") {
		t.Errorf("got %.100q", s.output())
	}
}

func TestASnapshotTooLargeEvenToHoldIsAnError(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c, keys := h.dial(), 2*maxHeldBytes/len(bigRow)
		c.send("FCALL_RO get_snapshot 0 " + strings.Repeat(" miss:1", keys))
		for range keys {
			receive(t, h.awaited).Answer(cache.Answer{Row: bigRow})
		}
		c.expect("-ERR " + snapshotTooLarge.Reason)
	})
}
