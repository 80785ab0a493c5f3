package edge

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
)

func (h *harness) detached() *connection {
	s := newConnection(h.Server, 1)
	s.id, s.mailbox.wake = 1, func() {}
	return s
}

// stepThrough gives a connection as many turns as it can use.
func (s *connection) stepThrough(input []byte) {
	for s.step(1, input); s.canResume(); {
		s.step(1, nil)
	}
}

func TestAPipelineOfMissesLeavesOthersTheirTurn(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.detached()
	if s.step(1, encode(slices.Repeat([]string{"GET miss:1"}, 1000)...)); len(h.awaited) != missesPerTurn || !s.canResume() {
		t.Fatalf("one turn ran %d misses, and can resume: %v", len(h.awaited), s.canResume())
	}
	s.awaitsTurn.Store(true)
	if s.step(1, nil); len(h.awaited) != missesPerTurn {
		t.Errorf("an answer's arrival let %d more run", len(h.awaited)-missesPerTurn)
	}
}

func TestOnlyAClientThatLosesReadsHasItsExcessMissesShedForTheHitsBehindThem(t *testing.T) {
	h := newHarness(t, Options{})
	s := h.detached()
	s.step(1, wire.AppendUpgrade(nil, ""))
	if s.step(1, wire.AppendPing(nil, 0)); s.losingUntil != 0 {
		t.Error("a client that has shed nothing counts as losing reads")
	}
	if s.step(1, wire.AppendPing(nil, 1)); s.losingUntil <= 1 {
		t.Error("a client that has shed a read does not count as losing reads")
	}
	s.shedsExcess = true
	s.step(2, append(bytes.Repeat(getFrame(1, "miss:1"), 100), getFrame(2, "hit:1")...))
	if shed := h.Stats().Shed; len(h.awaited) != missesPerTurn || h.tries.Load() != 101 || shed != 1+100-missesPerTurn {
		t.Errorf("of 100 misses and a hit, %d were tried, %d wait and %d were shed", h.tries.Load(), len(h.awaited), shed-1)
	}
}

// converse is a link without a socket. Misses are answered when the input has ended.
func (h *harness) converse(input []byte, piece int) (output []byte) {
	h.converseOn(h.detached(), input, piece, &output)
	return output
}

func (h *harness) converseOn(s *connection, input []byte, piece int, output *[]byte) {
	step := func(input []byte) {
		for again := true; again; again, input = s.canResume(), nil {
			s.step(1, input)
			*output = append(*output, s.output()...)
			s.markSent(len(s.output()))
		}
	}
	for chunk := range slices.Chunk(input, piece) {
		step(chunk)
	}
	for len(h.awaited) > 0 {
		(<-h.awaited).found()
	}
	step(nil)
}

// FuzzConnection checks that replies are well formed, and do not depend on where packets end.
func FuzzConnection(f *testing.F) {
	f.Add(encode("GET hit:1", "MGET miss:1 hit:2", "HELLO 3 AUTH a b SETNAME c", "FCALL_RO get 1 miss:2 t", "EXISTS none:1 away:1"))
	f.Add([]byte("client tracking on optin\ncluster keyslot a\ncommand info get\nconfig get save\nping 'a b'\n\nquit\nping\n"))
	f.Add(slices.Concat(wire.AppendUpgrade(nil, ""), getFrame(1, "hit:1"), getFrame(2, "miss:1"),
		wire.AppendEmpty(nil, wire.KindPing)))
	h := newHarness(f, Options{})
	h.wallClock = func() time.Time { return time.Unix(1, 0) }
	f.Fuzz(func(t *testing.T, input []byte) {
		lower := bytes.ToLower(input)
		if len(input) > 1000 || bytes.Contains(lower, []byte("big")) || bytes.Contains(lower, []byte("wide")) {
			t.Skip("too slow to cut into bytes")
		}
		whole, pieces := h.converse(input, 1000), h.converse(input, 1)
		if !bytes.Equal(whole, pieces) && !bytes.Contains(whole, []byte("total_commands_processed")) {
			t.Fatalf("at once: %q\nbyte by byte: %q", whole, pieces)
		}
		replies := bufio.NewReader(bytes.NewReader(whole))
		for last := ""; last+"\r\n" != wire.Reply; {
			_, err := replies.Peek(1)
			if err != nil {
				break
			}
			if last, err = readReply(replies); err != nil {
				t.Fatalf("%q: %v", whole, err)
			}
		}
	})
}

func TestOnlyAnAuthenticatedConnectionMayStayIdle(t *testing.T) {
	s := newHarness(t, withSecrets).detached()
	later := clock.Instant(2).Add(authTimeout)
	if s.overdue(2) || !s.overdue(later) {
		t.Error("a stranger is not given exactly the timeout")
	}
	if s.step(2, encode("AUTH reader")); s.overdue(later) {
		t.Error("a reader is timed out")
	}
}

// hitBatches returns, for each kind of read, a function that runs a batch of hits.
func hitBatches(h *harness, depth int) map[string]func() {
	batch := func(greeting, request []byte) func() {
		s, input := h.detached(), bytes.Repeat(request, depth)
		s.step(1, greeting)
		return func() {
			s.step(clock.Instant(2), input)
			// markSent would use the pool, which the race detector makes forgetful.
			s.out.Buf = s.out.Buf[:0]
		}
	}
	return map[string]func(){
		"GET":      batch(nil, encode("GET hit:123456")),
		"MGET":     batch(nil, encode("MGET hit:123456 none:1")),
		"FCALL_RO": batch(nil, encode("FCALL_RO get 1 hit:123456 token")),
		"frame":    batch(wire.AppendUpgrade(nil, ""), getFrame(1, "hit:123456")),
	}
}

func TestAHitAllocatesNothing(t *testing.T) {
	for name, run := range hitBatches(newHarness(t, Options{}), 100) {
		if allocations := testing.AllocsPerRun(100, run); allocations > 0 {
			t.Errorf("%s: %v allocations for a batch", name, allocations)
		}
	}
}

func BenchmarkBatchOfHits(b *testing.B) {
	for _, depth := range []int{1, 64} {
		for name, run := range hitBatches(newHarness(b, Options{}), depth) {
			b.Run(fmt.Sprint(name, "/", depth), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					run()
				}
			})
		}
	}
}

func TestClientsThatDoNotPipelineEachGetTheirOwnReplies(t *testing.T) {
	onBothLinks(t, Options{}, func(_ *testing.T, h *harness) {
		clients := make([]*client, 20)
		for i := range clients {
			clients[i] = h.dial()
		}
		for round := range 50 {
			for i, c := range clients {
				c.send(fmt.Sprint("GET hit:", i))
				c.send(fmt.Sprint("ECHO ", round))
			}
			h.wakeAll()
			for i, c := range clients {
				c.expect(fmt.Sprint("hit:", i), fmt.Sprint(round))
			}
		}
	})
}
