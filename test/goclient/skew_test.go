package goclient_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/clock"
)

// hypervisor stands in front of a node, whose clock it shows as having lost some time.
type hypervisor struct {
	addr   string
	hidden atomic.Int64
	// wallAhead is how wrong the node's wall clock was before.
	wallAhead time.Duration
}

func underHypervisor(t *testing.T, n *node, wallAhead time.Duration) *hypervisor {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	h, behind := &hypervisor{addr: listener.Addr().String(), wallAhead: wallAhead}, n.Addr
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go h.relay(client, behind)
		}
	}()
	return h
}

func (h *hypervisor) relay(client net.Conn, addr string) {
	defer client.Close()
	node, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	go func() { _, _ = io.Copy(node, client); _ = node.Close() }()
	replies := bufio.NewReader(node)
	for data, err := replies.ReadBytes('\n'); err == nil; _, err = io.ReadFull(replies, data) {
		if frame, _, _ := wire.Next(data); frame.Kind == wire.KindClock {
			now, _ := wire.ParseClock(frame.Body)
			hidden := time.Duration(h.hidden.Load())
			wall, first := wire.ParseWallClock(frame.Body)
			if data = wire.AppendClock(nil, now.Add(-hidden)); first {
				data = wire.AppendFirstClock(nil, now.Add(-hidden), wall.Add(h.wallAhead-hidden))
			}
		}
		_, _ = client.Write(data)
		header, _ := replies.Peek(wire.HeaderBytes)
		_, size, _ := wire.Next(header)
		data = make([]byte, size)
	}
}

func TestANodeThatLostTimeIsNotBelievedUntilItHasANewProof(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		c := newCluster(t, 1)
		n := c.nodes[0]
		h := underHypervisor(t, n, 0)
		shown := &node{Node: n.Node}
		shown.Addr = h.addr
		c.announce(shown)
		client, err := freshet.Connect(t.Context(), freshet.Options{Addrs: []string{h.addr}, Timeout: 500 * time.Millisecond})
		check(t, err)
		defer client.Close()
		answered := func() bool { _, err := client.Get(t.Context(), "t:1"); return err == nil }
		await(t, "a first answer", answered)

		proved := clock.Now()
		n.behave(func(_ *cache.Read, answer *cache.Answer) bool {
			answer.Row, answer.FreshUntil = []byte("stale"), proved.Add(1900*time.Millisecond)
			return true
		})
		if reconnects {
			n.server.Close()
		}
		h.hidden.Store(int64(time.Minute))
		if reconnects {
			c.start(n)
		}
		await(t, "a refusal", func() bool {
			row, err := client.Get(t.Context(), "t:1")
			if row != nil {
				t.Fatalf("got %s from a node whose proof is a minute old", row)
			}
			return errors.Is(err, freshet.ErrRefused)
		})
		n.script.Store(nil)
		await(t, "an answer", answered)
	}
}

func TestANodeThatIsReplacedByOneWithALaterClockIsStillWatched(t *testing.T) {
	c := newCluster(t, 1)
	n := c.nodes[0]
	h := underHypervisor(t, n, 0)
	shown := &node{Node: n.Node}
	shown.Addr = h.addr
	c.announce(shown)
	client, err := freshet.Connect(t.Context(), freshet.Options{Addrs: []string{h.addr}, Timeout: 500 * time.Millisecond})
	check(t, err)
	defer client.Close()
	answered := func() bool { _, err := client.Get(t.Context(), "t:1"); return err == nil }
	await(t, "a first answer", answered)
	n.server.Close()
	h.hidden.Store(int64(-time.Hour))
	c.start(n)
	await(t, "the new node's answer", answered)

	proved := clock.Now()
	n.behave(func(_ *cache.Read, answer *cache.Answer) bool {
		answer.FreshUntil = proved.Add(1900 * time.Millisecond)
		return true
	})
	if h.hidden.Add(int64(time.Minute)); answered() {
		t.Error("got a row from a node whose proof is a minute old")
	}
}

// readJustAfterAPause is a new client's read of a node that has lost a minute since its last proof.
func readJustAfterAPause(t *testing.T, wallAhead time.Duration) (stale error) {
	c := newCluster(t, 1)
	n := c.nodes[0]
	h := underHypervisor(t, n, wallAhead)
	shown := &node{Node: n.Node}
	shown.Addr = h.addr
	c.announce(shown)
	proved := clock.Now()
	n.behave(func(_ *cache.Read, answer *cache.Answer) bool {
		answer.FreshUntil = proved.Add(1900 * time.Millisecond)
		return true
	})
	h.hidden.Store(int64(time.Minute))
	client, err := freshet.Connect(t.Context(), freshet.Options{Addrs: []string{h.addr}, Timeout: 500 * time.Millisecond})
	check(t, err)
	defer client.Close()
	if row, _ := client.Get(t.Context(), "t:1"); row != nil {
		stale = errors.New("got a row from a node whose proof is a minute old")
	}
	n.script.Store(nil)
	await(t, "an answer under a new proof", func() bool { _, err := client.Get(t.Context(), "t:1"); return err == nil })
	return stale
}

func TestANewClientDoubtsANodeWhoseWallClockIsBehind(t *testing.T) {
	check(t, readJustAfterAPause(t, 0))
}

func TestAPauseIsHiddenFromAClientThatHasNoClockToCompare(t *testing.T) {
	knownbug.Assumed(t, "K7", knownbug.Provoke(t, func(t *testing.T) error {
		return readJustAfterAPause(t, time.Minute)
	}))
}
