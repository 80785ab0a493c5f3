//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/reactor"
)

const (
	// mostOut bounds a thread's unanswered reads. One that would pass it counts as refused.
	mostOut = 1 << 17
	// A thread spins while its batches are this close, so that its own waking is no part of their latency.
	spinWithin = 2 * time.Millisecond
	// A thread that spins was held up if one turn took heldUp. It then sends a burst, which is over within catchUp.
	heldUp, catchUp = 500 * time.Microsecond, 2 * time.Millisecond
)

// thread plays some clients. Its batches come at random moments, whether or not earlier ones have been answered.
type thread struct {
	cluster *cluster
	clients *clients
	index   int
	random  *rand.Rand
	poller  int
	conns   []conn
	began   time.Time
	// It last looked at the clock at looked, and last found that it had been held up at resumed.
	looked, resumed time.Duration

	out      []outstanding
	free     []wire.ID
	nextCold coldRead
	// These are buffers.
	key, token, received, opened []byte

	mu    sync.Mutex
	tally tally
}

type conn struct {
	socket int
	// unsent waits for room in the socket, and unread for the rest of its frame.
	unsent, unread []byte
	// tls is nil without TLS. With it, the first sealed bytes of unsent are records.
	tls    *records
	sealed int
}

// outstanding is a read that has been sent.
type outstanding struct {
	id rowID
	// least is the last commit that its answer must reflect.
	least  commit
	due    time.Duration
	waited bool
}

func newThread(c *cluster, cs *clients, index int, conns []conn) (*thread, error) {
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	t := &thread{
		cluster: c, clients: cs, index: index, random: rand.New(rand.NewPCG(rand.Uint64(), 0)), poller: poller, began: time.Now(),
		out: make([]outstanding, mostOut), received: make([]byte, 256<<10), tally: newTally(),
	}
	for id := range wire.ID(mostOut) {
		t.free = append(t.free, id)
	}
	t.conns = conns
	for i, c := range conns {
		if err := unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, c.socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(i)}); err != nil {
			return nil, os.NewSyscallError("epoll_ctl", err)
		}
	}
	return t, nil
}

func (t *thread) run() error {
	runtime.LockOSThread()
	defer func() {
		for _, c := range t.conns {
			_ = unix.Close(c.socket)
		}
		_ = unix.Close(t.poller)
	}()
	events := make([]unix.EpollEvent, 64)
	var due time.Duration
	for !t.clients.stopped.Load() {
		now, rate := t.now(), math.Float64frombits(t.clients.rate.Load())
		if rate == 0 {
			due = now
		}
		if due <= now {
			t.mu.Lock()
			record(t.tally.late, now-due)
			t.mu.Unlock()
			if err := t.send(due, rate > 0); err != nil {
				return err
			}
			if rate > 0 {
				due += time.Duration(t.random.ExpFloat64() * float64(t.cluster.Batch*t.cluster.Threads) / rate * float64(time.Second))
			}
		}
		timeout := 0
		if rate == 0 || due-now > spinWithin {
			timeout = 1
		}
		ready, err := unix.EpollWait(t.poller, events, timeout)
		if err != nil && !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("epoll_wait", err)
		}
		for _, event := range events[:max(ready, 0)] {
			if err := t.receive(&t.conns[event.Fd]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *thread) now() time.Duration {
	now := time.Since(t.began)
	if now-t.looked > heldUp {
		t.resumed = now
	}
	t.looked = now
	return now
}

// send gives one client the cold reads that are due, and a batch of the others if it is to have one.
func (t *thread) send(due time.Duration, batch bool) error {
	c, s, w := &t.conns[t.random.IntN(len(t.conns))], t.cluster.store, t.cluster.world
	head, bounded := w.latest(), commit(t.cluster.writers.bounded.Load())
	anyShard := func() keyspace.Shard { return keyspace.Shard(t.random.Int64N(s.shards)) }
	for last := coldRead(w.coldReads.Load()); t.nextCold < last; t.nextCold++ {
		if int(t.nextCold)%t.cluster.Threads == t.index {
			if node, id, _ := s.cold(&t.cluster.Options, t.nextCold); node == 0 {
				t.ask(c, outstanding{id: id, due: due}, nil)
			}
		}
	}
	// A session has written some row a while ago.
	var session []byte
	if batch && bounded > s.loaded && t.random.Float64() < t.cluster.Tokens {
		session = t.tokenOf(anyShard(), bounded)
	}
	for asked := 0; batch && asked < t.cluster.Batch; {
		r, tok := outstanding{id: s.id(anyShard(), s.reads.rank(t.random.Int64())), least: bounded, due: due}, session
		if head > s.loaded && t.random.Float64() < t.cluster.OwnWrites {
			shard := anyShard()
			r.id, r.least = s.written(shard, head), head
			tok, session = t.tokenOf(shard, head), nil
		}
		if t.ask(c, r, tok) {
			asked++
		}
	}
	return c.flush()
}

// tokenOf returns the token of a commit, which is valid until the next call.
func (t *thread) tokenOf(shard keyspace.Shard, c commit) []byte {
	var key, encoded [64]byte
	part := token.Part{Shard: shard, Epoch: 1, Position: wal.Position{Timeline: 1, LSN: c.end()}, Incarnation: token.IncarnationOf(bootOf(shard, 0)), Exact: true}
	part.Key, _ = token.EncodeKey(encoded[:0], t.cluster.store.written(shard, c).appendKey(key[:0]))
	t.token = token.Append(t.token[:0], []token.Part{part})
	return t.token
}

// ask queues a read, and reports whether its key is one of the whole node's.
func (t *thread) ask(c *conn, r outstanding, tok []byte) bool {
	t.key = r.id.appendKey(t.key[:0])
	if !t.cluster.world.holds(t.key) {
		return false
	}
	if len(t.free) == 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.tally.refused++
		return true
	}
	get := wire.Get{ID: t.free[len(t.free)-1], Mode: read.Bounded, Wait: time.Second, Key: t.key, Token: tok}
	if tok != nil {
		get.Mode = read.Session
	}
	t.out[get.ID], t.free = r, t.free[:len(t.free)-1]
	c.unsent = wire.AppendGet(c.unsent, &get)
	return true
}

func (c *conn) flush() error {
	if len(c.unsent) == 0 {
		return nil
	}
	if c.tls != nil && len(c.unsent) > c.sealed {
		var err error
		if c.unsent, err = c.tls.seal(c.unsent[:c.sealed], slices.Clone(c.unsent[c.sealed:])); err != nil {
			return err
		}
	}
	n, errno := reactor.Send(c.socket, c.unsent)
	if errno != 0 && errno != unix.EAGAIN {
		return os.NewSyscallError("send", errno)
	}
	c.unsent = slices.Delete(c.unsent, 0, max(n, 0))
	c.sealed = len(c.unsent)
	return nil
}

func (t *thread) receive(c *conn) error {
	n, errno := reactor.Receive(c.socket, t.received)
	switch {
	case errno == unix.EAGAIN:
		return nil
	case errno != 0:
		return os.NewSyscallError("recv", errno)
	case n == 0:
		return io.EOF
	}
	now, input := t.now(), t.received[:n]
	if c.tls != nil {
		var err error
		if t.opened, err = c.tls.open(append(t.opened[:0], c.unread...), input); err != nil {
			return err
		}
		input = t.opened
	} else if len(c.unread) > 0 {
		input = append(c.unread, input...)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for {
		frame, size, err := wire.Next(input)
		if err != nil {
			return err
		}
		if size > len(input) {
			c.unread = append(c.unread[:0], input...)
			return c.flush()
		}
		if err := t.take(now, frame); err != nil {
			return err
		}
		input = input[size:]
	}
}

func (t *thread) take(now time.Duration, frame wire.Frame) error {
	switch frame.Kind {
	case wire.KindPending:
		id, err := wire.ParsePending(frame.Body)
		t.out[id%mostOut].waited = true
		return err
	case wire.KindAnswer:
		var answer wire.Answer
		if err := wire.ParseAnswer(frame.Body, &answer); err != nil {
			return err
		}
		t.judge(now, &t.out[answer.ID%mostOut], &answer)
		t.free = append(t.free, answer.ID)
	}
	return nil
}

func (t *thread) judge(now time.Duration, r *outstanding, answer *wire.Answer) {
	if answer.Status == read.Refused || (answer.Status == read.Elsewhere && t.clients.nodeStops.Load()) {
		t.tally.refused++
		return
	}
	t.tally.answered++
	latencies := t.tally.hits
	if r.waited {
		t.tally.waited++
		latencies = t.tally.waits
	}
	record(latencies, now-r.due)
	if !r.waited && r.due > t.resumed+catchUp {
		record(t.tally.clearHits, now-r.due)
	}
	var fault string
	if answer.Status == read.Found {
		fault = t.cluster.store.fault(r.id, answer.Row, r.least, t.cluster.world.latest())
	} else {
		fault = fmt.Sprint("its status is ", answer.Status, ": ", answer.Reason)
	}
	if fault != "" {
		t.tally.wrong++
		t.clients.wrong.CompareAndSwap(nil, new(fmt.Sprintf("%s: %s", r.id.appendKey(nil), fault)))
	}
}
