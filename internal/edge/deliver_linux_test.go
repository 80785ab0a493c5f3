package edge

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/reactor"
)

// besideANodesLoop runs a test on servers that have processors to spare, whatever the machine has.
func besideANodesLoop(t *testing.T, test func(*testing.T, *harness, *reactor.Loop)) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		home, err := reactor.Start()
		if err != nil {
			t.Fatal(err)
		}
		defer home.Close()
		defer h.Close()
		h.mu.Lock()
		h.options.Loop, h.loops = home, newLoops(home, 4)
		h.mu.Unlock()
		test(t, h, home)
	})
}

func TestHitsAreAnsweredWhileTheNodesLoopIsBusy(t *testing.T) {
	besideANodesLoop(t, func(_ *testing.T, h *harness, home *reactor.Loop) {
		busy, resume := make(chan struct{}), make(chan struct{})
		defer close(resume)
		home.Post(func() { close(busy); <-resume })
		<-busy
		h.dial().check("GET hit:1", "hit:1")
	})
}

func TestAnswersFromTheNodesLoopKeepTheirPlaceAmongHits(t *testing.T) {
	besideANodesLoop(t, func(t *testing.T, h *harness, home *reactor.Loop) {
		c := h.dial()
		for i := range 300 {
			// Some rows are too long for that loop to write, and some hits arrive while it writes.
			row, hit := strings.Repeat("x", 1<<(i%19)), fmt.Sprint("hit:", i)
			c.send("GET miss:1")
			read := receive(t, h.awaited)
			home.Post(func() { read.Answer(cache.Answer{Row: []byte(row)}) })
			if i%2 == 0 {
				c.send("GET " + hit)
				c.expect(row, hit)
			} else {
				c.expect(row)
			}
		}
	})
}

func TestClientsShareTheNodesLoopIfNoProcessorIsSpare(t *testing.T) {
	home := new(reactor.Loop)
	for processors, want := range map[int]int{1: 1, 2: 1, 3: 1, 8: 6, 64: maxLoops} {
		p := newLoops(home, processors)
		if shares := len(p.started) > 0; p.limit != want || shares != (processors <= 2) {
			t.Errorf("%d processors: up to %d loops, and clients share the node's: %v", processors, p.limit, shares)
		}
	}
}
