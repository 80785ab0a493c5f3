package link_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/edge/wire"
)

// dial connects to a server that answers the upgrade with reply, and then reads nothing.
func dial(t *testing.T, reply []byte) (*link.Link, net.Conn, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	accepted := make(chan net.Conn, 1)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			_, _ = io.ReadFull(conn, wire.AppendUpgrade(nil, ""))
			_, _ = conn.Write(reply)
		}
		accepted <- conn
	}()
	l, _, err := link.Dial(t.Context(), listener.Addr().String(), link.Options{})
	server := <-accepted
	t.Cleanup(func() { _ = server.Close() })
	if err == nil {
		t.Cleanup(l.Close)
	}
	return l, server, err
}

var welcome = wire.AppendTopology([]byte(wire.Reply), wire.Topology{Self: "node0"})

func TestWritesToANodeThatIsNotReadingReturnAndKeepTheirOrder(t *testing.T) {
	l, server, err := dial(t, welcome)
	if err != nil {
		t.Fatal(err)
	}
	sent := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	for chunk := range slices.Chunk(sent, 100_000) {
		if err := l.Write(chunk); err != nil {
			t.Fatal(err)
		}
	}
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(server, got); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("the bytes differ, or %v", err)
	}
}

func TestTheBacklogIsBounded(t *testing.T) {
	l, _, err := dial(t, welcome)
	if err != nil {
		t.Fatal(err)
	}
	chunk := make([]byte, 1<<20)
	for range 200 {
		if l.Write(chunk) != nil {
			return
		}
	}
	t.Fatal("200 MiB were accepted")
}

func TestAServerThatIsNotANodeIsRefused(t *testing.T) {
	for _, reply := range []string{
		"-ERR unknown command 'FRESHET'\r\n",
		"HTTP/1.1 400 Bad Request\r\n",
		strings.Repeat("x", 1000),
		wire.Reply + "\xff\xff\xff\xff\x08",
		string(wire.AppendEmpty([]byte(wire.Reply), wire.KindPong)),
	} {
		if _, _, err := dial(t, []byte(reply)); err == nil {
			t.Errorf("%.40q was accepted", reply)
		}
	}
}
