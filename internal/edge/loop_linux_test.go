package edge

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/reactor"
)

func TestRepliesStayInOrderWhileConnectionsMoveBetweenLoops(t *testing.T) {
	h := newHarness(t, Options{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = h.Serve(listener) }()

	var clients sync.WaitGroup
	for range 5 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		clients.Go(func() {
			replies := bufio.NewReader(conn)
			for i := range 2000 {
				key := fmt.Sprint("hit:", i)
				fmt.Fprintf(conn, "*2\r\n$3\r\nGET\r\n$%d\r\n%s\r\n", len(key), key)
				got := make([]byte, len(fmt.Sprintf("$%d\r\n%s\r\n", len(key), key)))
				if _, err := io.ReadFull(replies, got); err != nil || !strings.HasSuffix(string(got), key+"\r\n") {
					t.Errorf("GET %s gave %q: %v", key, got, err)
					return
				}
			}
		})
	}
	done := make(chan struct{})
	go func() { clients.Wait(); close(done) }()
	for turn := 0; ; turn++ {
		h.mu.Lock()
		if err := h.loops.activate(1 + turn%3); err != nil {
			t.Error(err)
		}
		h.loops.deal(h.links)
		h.mu.Unlock()
		select {
		case <-done:
			return
		case <-time.After(200 * time.Microsecond):
		}
	}
}

func TestABusyLoopGetsCompanyUntilItIsCalmAgain(t *testing.T) {
	home, err := reactor.Start()
	if err != nil {
		t.Fatal(err)
	}
	defer home.Close()
	p, links := newLoops(home, 4), map[*connection]link{new(connection): new(netLink), new(connection): new(netLink), new(connection): new(netLink)}
	if err := p.activate(1); err != nil {
		t.Fatal(err)
	}
	defer p.close()
	// The loop's work is real, and the clock is not: a share of one is whatever time it took.
	now := clock.Now()
	p.balance(now, links)
	busySpell := func(busy ...*loop) {
		for _, l := range append(slices.Clone(p.started), p.home) {
			if !slices.Contains(busy, l) {
				l.wasBusy = time.Minute // or a pause of the machine would count as its work
				continue
			}
			l.wasBusy = l.Busy()
			l.Post(func() { time.Sleep(10 * time.Millisecond) })
			for l.Busy()-l.wasBusy < 10*time.Millisecond {
				time.Sleep(time.Millisecond)
			}
		}
		now = now.Add(10 * time.Millisecond)
		p.balance(now, links)
	}
	if busySpell(p.started[0]); p.active != 2 {
		t.Fatalf("%d loops after a busy spell", p.active)
	}
	if busySpell(p.started[1]); p.active != 3 {
		t.Fatalf("%d loops for three clients, after another", p.active)
	}
	if busySpell(p.started[1], p.home); p.active != 2 {
		t.Fatalf("%d loops on four processors, though the node's own is busy", p.active)
	}
	if p.balance(now.Add(time.Hour), links); p.active != 1 {
		t.Fatalf("%d loops after a calm one", p.active)
	}
}

func TestAClientThatTakesItsRepliesSlowlyIsNotClosed(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		if !strings.Contains(t.Name(), "/loop") {
			return // the net package does not write until Linux reports room
		}
		c, piece := h.dial(), make([]byte, 16<<10)
		c.send(slices.Repeat([]string{"GET big:1"}, 20)...)
		for began := time.Now(); time.Since(began) < stallTimeout+2*time.Second; time.Sleep(100 * time.Millisecond) {
			if _, err := io.ReadFull(c, piece); err != nil {
				t.Fatal(err)
			}
		}
		if h.Stats().TimedOut > 0 {
			t.Error("it was taken for stalled")
		}
	})
}
