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

// overSlowLink returns a client of one node whose replies come at 800 kB a second at most, and counts its connections.
func overSlowLink(t *testing.T, row []byte) (*freshet.Client, *atomic.Int64) {
	c := newCluster(t, 1)
	n := c.nodes[0]
	n.behave(func(_ *cache.Read, answer *cache.Answer) bool { answer.Row = row; return true })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	dials := new(atomic.Int64)
	relay := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", n.Addr)
		if err != nil {
			return
		}
		go func() { _, _ = io.Copy(server, client); _ = server.Close() }()
		for piece := make([]byte, 8000); err == nil; time.Sleep(10 * time.Millisecond) {
			var size int
			size, err = server.Read(piece)
			_, _ = client.Write(piece[:size])
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			dials.Add(1)
			go relay(client)
		}
	}()
	shown := &node{Node: n.Node}
	shown.Addr = listener.Addr().String()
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
