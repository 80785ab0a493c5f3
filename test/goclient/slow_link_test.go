package goclient_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
)

// relayTo returns an address whose connections lead to another. It passes requests on at once, and leaves the replies to a function.
func relayTo(t testing.TB, addr string, passReplies func(client, server net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	relay := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", addr)
		if err != nil {
			return
		}
		go func() { _, _ = io.Copy(server, client); _ = server.Close() }()
		passReplies(client, server)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	return listener.Addr().String()
}

// overSlowLink returns a client of one node whose replies come at 800 kB a second at most, and counts its connections.
func overSlowLink(t *testing.T, row []byte) (*freshet.Client, *atomic.Int64) {
	c := newCluster(t, 1)
	n := c.nodes[0]
	n.behave(func(_ *cache.Read, answer *cache.Answer) bool { answer.Row = row; return true })
	dials := new(atomic.Int64)
	shown := &node{Node: n.Node}
	shown.Addr = relayTo(t, n.Addr, func(client, server net.Conn) {
		dials.Add(1)
		var err error
		for piece := make([]byte, 8000); err == nil; time.Sleep(10 * time.Millisecond) {
			var size int
			size, err = server.Read(piece)
			_, _ = client.Write(piece[:size])
		}
	})
	c.announce(shown)
	client, err := freshet.Connect(t.Context(), freshet.Options{Addrs: []string{shown.Addr}, Timeout: 20 * time.Second})
	check(t, err)
	t.Cleanup(client.Close)
	return client, dials
}

func TestARowThatTakesSecondsToArriveIsRead(t *testing.T) {
	t.Parallel()
	want := bytes.Repeat([]byte("x"), 1_500_000)
	client, _ := overSlowLink(t, want)
	if row, err := client.Get(t.Context(), "t:1"); !bytes.Equal(row, want) {
		t.Errorf("got %d bytes, %v", len(row), err)
	}
}

func TestABigRowMovesToTheSecondConnectionThoughItsReadsEndFirst(t *testing.T) {
	t.Parallel()
	client, dials := overSlowLink(t, bytes.Repeat([]byte("x"), 100_000))
	await(t, "a second connection", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		_, _ = client.Get(ctx, "t:1")
		time.Sleep(200 * time.Millisecond)
		return dials.Load() > 1
	})
}
