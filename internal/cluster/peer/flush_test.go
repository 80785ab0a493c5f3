package peer

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/reactor/socket"
)

// idleLink adds a link that has no goroutine and no timer, so that only the test flushes it.
func idleLink(n *testNode, to placement.NodeID, out *outlet[message]) *link[message] {
	l := n.newLink(placement.Node{ID: to})
	l.late.Store(true)
	l.setOutlet(out)
	(*n.links.Load())[to] = l
	return l
}

// recorder is an outlet that notes the numbers in each write.
type recorder struct {
	outlet[message]
	writes [][]int
}

func newRecorder() *recorder {
	r := new(recorder)
	r.open = func() bool { return true }
	r.write = func(b batch[message]) {
		var numbers []int
		for _, m := range b.messages {
			numbers = append(numbers, m.N)
		}
		r.writes = append(r.writes, numbers)
	}
	return r
}

func (r *recorder) expect(t *testing.T, writes ...[]int) {
	t.Helper()
	if !slices.EqualFunc(r.writes, writes, slices.Equal) {
		t.Fatalf("wrote %v, want %v", r.writes, writes)
	}
}

// manual returns a node whose goroutines have ended, so that none of them calls Flush.
func manual(t *testing.T, changes ...func(*Options[message])) *testNode {
	n := start(t, "a", changes...)
	n.Close()
	n.lateTimer.Stop()
	return n
}

func negativesCanWait(o *Options[message]) {
	o.Patience = func(m message) time.Duration { return time.Duration(max(-m.N, 0)) * time.Millisecond }
}

func TestFlushWritesWhatIsQueuedInOnePiece(t *testing.T) {
	a, wire := manual(t), newRecorder()
	idleLink(a, "b", &wire.outlet)
	a.Send("b", message{N: 1})
	a.Send("b", message{N: 2})
	wire.expect(t)
	a.Flush()
	a.Flush()
	wire.expect(t, []int{1, 2})
}

func TestMessageThatCanWaitLeavesWithTheNextThatCannot(t *testing.T) {
	a, wire := manual(t, negativesCanWait), newRecorder()
	idleLink(a, "b", &wire.outlet)
	a.Send("b", message{N: -1})
	a.Flush()
	wire.expect(t)
	a.Send("b", message{N: 2})
	a.Flush()
	wire.expect(t, []int{-1, 2})
}

func TestMessageThatCanWaitLeavesAloneInTheEnd(t *testing.T) {
	// A node's link to itself has no heartbeat that could carry the message instead.
	a := start(t, "a", negativesCanWait)
	for n := -1; n >= -3; n-- {
		a.Send("a", message{N: n})
		eventually(t, "the message arrives", func() bool { return len(a.inbox) == -n })
	}
}

func TestMessageSentDuringAWriteNeedsNoFurtherFlush(t *testing.T) {
	a, wire := manual(t), newRecorder()
	record := wire.write
	wire.write = func(b batch[message]) {
		if record(b); len(wire.writes) == 1 {
			a.Send("b", message{N: 2})
			a.Flush() // finds the link taken
		}
	}
	idleLink(a, "b", &wire.outlet)
	a.Send("b", message{N: 1})
	a.Flush()
	wire.expect(t, []int{1}, []int{2})
}

func TestSocketThatDrainsDuringAFlushIsNotLeftIdle(t *testing.T) {
	a, wire := manual(t), newRecorder()
	l := idleLink(a, "b", &wire.outlet)
	drained := false
	wire.open = func() bool {
		if drained {
			return true
		}
		drained = true
		l.flush() // as the link's goroutine does when the backlog ends, only to find the link taken
		return false
	}
	a.Send("b", message{N: 1})
	a.Flush()
	wire.expect(t, []int{1})
}

func TestReceiveMaySendAndFlushUntilClose(t *testing.T) {
	var (
		mesh     atomic.Pointer[Mesh[message]]
		received atomic.Int64
		closed   atomic.Bool
	)
	a := start(t, "a", func(o *Options[message]) {
		o.Receive = func(from placement.NodeID, batch []message) {
			received.Add(1)
			mesh.Load().Send(from, batch[0])
			mesh.Load().Flush()
			if closed.Load() {
				t.Error("Receive ran after Close returned")
			}
		}
	})
	mesh.Store(a.Mesh)
	var (
		senders sync.WaitGroup
		stop    atomic.Bool
	)
	defer senders.Wait()
	defer stop.Store(true)
	for range 3 {
		senders.Go(func() {
			for !stop.Load() {
				a.Send("a", message{})
				a.Flush()
				time.Sleep(10 * time.Microsecond)
			}
		})
	}
	eventually(t, "the echo has gone round", func() bool { return received.Load() > 2000 })
	a.Close()
	closed.Store(true)
	a.Send("a", message{})
	a.Flush()
}

func TestBackedUpSocketNeverBlocksAndKeepsTheOrder(t *testing.T) {
	listener := listen(t, "127.0.0.1:0")
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	drained := make(chan struct{}, 1)
	eager := socket.NewEager(conn, func() {
		select {
		case drained <- struct{}{}:
		default:
		}
	})

	// Nobody reads yet, and this is more than the kernel will hold.
	sent := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	for piece := range slices.Chunk(sent, 100_000) {
		if n, err := eager.Write(piece); n != len(piece) || err != nil {
			t.Fatalf("wrote %d of %d bytes: %v", n, len(piece), err)
		}
	}
	if !eager.BackedUp() {
		t.Fatal("the socket is not backed up")
	}

	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("the bytes differ (error: %v)", err)
	}
	<-drained
	eventually(t, "the socket takes writes again", func() bool { return !eager.BackedUp() })
}

func TestBackedUpLinkKeepsMessagesInItsBoundedQueue(t *testing.T) {
	a, wire := manual(t, func(o *Options[message]) { o.QueueBytes = 2 * messageOverhead }), newRecorder()
	BackedUp := true
	wire.open = func() bool { return !BackedUp }
	l := idleLink(a, "b", &wire.outlet)
	for n := range 3 {
		a.Send("b", message{N: n})
		a.Flush()
	}
	BackedUp = false
	l.flush()
	wire.expect(t, []int{2})
	if a.Dropped() != 2 {
		t.Errorf("dropped %d messages, want 2", a.Dropped())
	}
}

func TestAllQueuesShareOneBoundAndTheLongestGoesFirst(t *testing.T) {
	const room = 10
	a, wire := manual(t, func(o *Options[message]) { o.QueueBytes = room * messageOverhead }), newRecorder()
	for _, stuck := range []placement.NodeID{"x", "y", "z"} {
		idleLink(a, stuck, nil)
	}
	idleLink(a, "b", &wire.outlet)
	a.Send("b", message{N: 1})
	for range 100 {
		for _, stuck := range []placement.NodeID{"x", "y", "z"} {
			if a.Send(stuck, message{}); a.queued.Load() > room*messageOverhead {
				t.Fatalf("%d bytes are queued", a.queued.Load())
			}
		}
	}
	a.Flush()
	wire.expect(t, []int{1})
}

func TestMessagesOvertakeOnlyABacklogAndStarveNone(t *testing.T) {
	a, wire := manual(t, func(o *Options[message]) {
		o.Size = func(m message) int { return len(m.Body) }
		o.Overtakes = func(m message) bool { return m.N < 0 }
	}), newRecorder()
	idleLink(a, "b", &wire.outlet)
	a.Send("b", message{N: 1})
	a.Send("b", message{N: -1})
	a.Flush()

	full := make([]byte, batchBytes)
	for _, m := range []message{{N: 2, Body: full}, {N: 3, Body: full}, {N: 4}, {N: -2}, {N: -3, Body: full}, {N: -4}, {N: 5}} {
		a.Send("b", m)
	}
	a.Flush()
	wire.expect(t, []int{1, -1}, []int{2, -2, -3}, []int{3, -4}, []int{4, 5})
}

func TestAFeedWaitsBehindLittleOfABacklogOfFills(t *testing.T) {
	var q queue[message]
	q.total = new(atomic.Int64)
	const fill, piece = 1 << 10, 16 << 10
	for range 4000 {
		q.push(message{N: 1}, fill, 0, nil, false)
	}
	for range 64 {
		q.push(message{N: -1}, piece, 0, nil, true)
	}
	fills := 0
	for pieces := 0; pieces < 64; {
		for _, m := range q.take().messages {
			fills, pieces = fills+max(m.N, 0), pieces+max(-m.N, 0)
		}
	}
	if fills == 0 || fills*fill > 64*piece/8 {
		t.Errorf("%d KB of fills went with %d KB of feed, want some, and an eighth at most", fills*fill>>10, 64*piece>>10)
	}
}

func TestAPayloadThatIsQueuedForManyNodesCountsOnce(t *testing.T) {
	const nodes = 20
	for _, shared := range []bool{false, true} {
		a := manual(t, func(o *Options[message]) {
			o.QueueBytes, o.Size = 4*leastPayload, func(m message) int { return len(m.Body) }
			o.Payload = func(m message) []byte { return m.Body }
		})
		body := make([]byte, leastPayload)
		var links []*link[message]
		for n := range nodes {
			id := placement.NodeID(rune('b' + n))
			if links = append(links, idleLink(a, id, nil)); !shared {
				body = make([]byte, leastPayload)
			}
			a.Send(id, message{Body: body})
		}
		if (a.Dropped() == 0) != shared {
			t.Errorf("shared: %t, and %d messages were dropped", shared, a.Dropped())
		}
		for _, l := range links {
			l.queue.discard()
		}
		if a.queued.Load() != 0 || len(a.payloads.holders) != 0 {
			t.Errorf("empty queues count %d bytes and %d payloads", a.queued.Load(), len(a.payloads.holders))
		}
	}
}
