package edge

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/edge/wire"
)

func TestEachSecretGivesItsRight(t *testing.T) {
	for _, c := range []struct {
		auth     Auth
		password string
		want     bool
	}{
		{config.Auth{}, "", true},
		{config.Auth{Read: config.Secrets{"r"}}, "", false},
		{config.Auth{Read: config.Secrets{"r"}}, "r", true},
		{config.Auth{Fill: config.Secrets{"f"}}, "", true},
		{config.Auth{Fill: config.Secrets{"f"}}, "f", true},
		{config.Auth{Read: config.Secrets{"r"}, Fill: config.Secrets{"f"}}, "r", true},
		{config.Auth{Read: config.Secrets{"r"}, Fill: config.Secrets{"f"}}, "f", true},
		{config.Auth{Read: config.Secrets{"r"}, Fill: config.Secrets{"f"}}, "rf", false},
	} {
		if mayRead(c.auth, c.password) != c.want {
			t.Errorf("with %+v, %q does not give right %t", c.auth, c.password, c.want)
		}
	}
}

func TestANodeWithoutAuthAcceptsNoPassword(t *testing.T) {
	onBothLinks(t, Options{}, func(_ *testing.T, h *harness) {
		c := h.dial()
		for _, command := range []string{"AUTH guess", "AUTH default guess", "HELLO 3 AUTH default guess"} {
			c.check(command, "-WRONGPASS this node has no auth...")
		}
		// Its client means another cluster, and may have sent reads behind the password.
		c.check("GET hit:1", "-NOAUTH...")
		c = h.dial()
		c.send("AUTH guess", "GET hit:1", "MGET hit:1")
		c.expect("-WRONGPASS...", "-NOAUTH...", "-NOAUTH...")
		h.dial().check("GET none:1", "$-1")
	})
}

func TestNothingIsServedBeforeAuthentication(t *testing.T) {
	onBothLinks(t, withSecrets, func(_ *testing.T, h *harness) {
		c := h.dial()
		for _, command := range []string{"GET hit:1", "CLUSTER SLOTS", "HELLO 3", "FRESHET 1", "NOPE"} {
			c.check(command, "-NOAUTH...")
		}
		c.check("HELLO 3 AUTH default wrong", "-WRONGPASS...")
		c.send("AUTH reader", "GET none:1", "EXISTS"+strings.Repeat(" hit:1", 1000))
		c.expect("+OK", "$-1", ":1000")

		guesser := h.dial()
		for range maxAuthFailures {
			guesser.check("AUTH wrong", "-WRONGPASS...")
		}
		guesser.expectEnd()

		stranger := h.dial()
		stranger.write([]byte("*1\r\n$5000\r\n"))
		stranger.expect("-ERR Protocol error: the request is too large...")
		stranger.expectEnd()
	})
}

func TestAnHTTPRequestRunsNothing(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dial()
		c.write([]byte("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nGET hit:1\r\n"))
		c.expect("-ERR Protocol error: this port speaks the Redis protocol...")
		c.expectEnd()
		if h.tries.Load() > 0 {
			t.Error("the body was run")
		}
	})
}

func TestRepliesThatAreOwedPrecedeAProtocolError(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dial()
		c.write(append(encode("GET miss:1"), "*x\r\n"...))
		receive(t, h.awaited).found()
		c.expect("miss:1", "-ERR Protocol error...")
		c.expectEnd()
	})
}

func TestAClientThatHasShutDownItsSideStillGetsItsReplies(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dial()
		c.send("GET big:1", "GET big:2", "GET miss:1")
		_ = c.Conn.(interface{ CloseWrite() error }).CloseWrite()
		c.expect("xxx...", "xxx...")
		receive(t, h.awaited).found()
		c.expect("miss:1")
		c.expectEnd()
	})
}

func TestAClientThatTakesNoRepliesIsPausedAndThenClosed(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		h.dial().send(slices.Repeat([]string{"GET big:1"}, 1000)...)
		h.dial().check("PING", "+PONG")
		h.eventually("the client dropped", func(s Stats) bool { return s.TimedOut > 0 && s.Connections == 1 })
		if ran := h.tries.Load(); ran > 64 {
			t.Errorf("%d replies of 1 MiB were made for it", ran)
		}
	})
}

func TestASlowServerDoesNotTakeItsClientForStalled(t *testing.T) {
	onBothLinks(t, Options{}, func(_ *testing.T, h *harness) {
		c := h.dial()
		c.send("GET slow:1")
		_, _ = c.replies.Peek(1) // expect reports any error
		time.Sleep(3 * housekeepingInterval)
		c.expect("xxx...")
	})
}

func TestRepliesBehindAWaitingReadAreBounded(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dial()
		c.send(append([]string{"GET miss:1"}, slices.Repeat([]string{"GET big:1"}, 40)...)...)
		read := receive(t, h.awaited)
		h.eventually("the batch run", func(s Stats) bool { return s.Requests > 0 })
		if ran := h.tries.Load(); ran > 1+maxHeldBytes>>20 {
			t.Errorf("%d requests ran", ran)
		}
		read.found()
		c.expect(append([]string{"miss:1"}, slices.Repeat([]string{"xxx..."}, 40)...)...)
	})
}

func TestRowsThatCannotBeSentYetAreBounded(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		c := h.dial()
		c.send(slices.Repeat([]string{"GET miss:1"}, 17)...)
		// All must have begun before any is answered, since a connection that holds many rows runs no further request.
		var reads []awaited
		for range 17 {
			reads = append(reads, receive(t, h.awaited))
		}
		for _, read := range reads[1:] {
			read.Answer(cache.Answer{Row: bigRow})
		}
		reads[0].found()
		c.expect(slices.Concat([]string{"miss:1"}, slices.Repeat([]string{"xxx..."}, 15), []string{"-TRYAGAIN too many rows..."})...)
	})
}

func TestAConnectionPastTheLimitIsToldWhy(t *testing.T) {
	onBothLinks(t, Options{MaxConnections: 1}, func(_ *testing.T, h *harness) {
		first := h.dial()
		first.check("PING", "+PONG")
		second := h.dial()
		second.check("PING", "-ERR max number of clients reached...")
		second.expectEnd()
		_ = first.Close()
		h.eventually("both gone", func(s Stats) bool { return s.Connections == 0 })
		h.dial().check("PING", "+PONG")
	})
}

func TestDrainLetsWaitingReadsFinish(t *testing.T) {
	onBothLinks(t, Options{}, func(t *testing.T, h *harness) {
		idle, stock, native := h.dial(), h.dial(), h.dialFrames("", wire.Reply)
		stock.send("GET miss:1")
		native.write(getFrame(1, "miss:2"))
		native.frame(wire.KindPending)
		reads := []awaited{receive(t, h.awaited), receive(t, h.awaited)}

		drained := make(chan Stats)
		go func() {
			h.Drain(t.Context())
			drained <- h.Stats()
		}()
		native.frame(wire.KindDrain)
		idle.expectEnd()
		for _, read := range reads {
			read.found()
		}
		stock.expect("miss:1")
		stock.expectEnd()
		if got := native.answer(); got.Status != cache.Found {
			t.Errorf("the Go client got %+v", got)
		}
		native.expectEnd()
		if stats := receive(t, drained); stats.Connections > 0 || stats.Waiting > 0 {
			t.Errorf("after the drain: %+v", stats)
		}
	})
}

func TestAnsweredReadsBehindAWaitingOneAreBounded(t *testing.T) {
	h := newHarness(t, Options{})
	s, misses := h.detached(), encode(slices.Repeat([]string{"GET miss:2"}, 1000)...)
	s.step(1, encode("GET miss:1"))
	first := receive(t, h.awaited)
	for sent := 0; s.wantsInput(); sent += 1000 {
		if sent > 2*maxWaitingReads {
			t.Fatalf("%d replies are queued, and the pipeline goes on", len(s.queue.replies))
		}
		for s.stepThrough(misses); len(h.awaited) > 0; {
			(<-h.awaited).Answer(cache.Answer{Status: cache.Absent})
		}
	}
	first.found()
	if s.stepThrough(nil); !s.wantsInput() {
		t.Error("the pipeline did not resume")
	}
}
