package dispatch

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/freshet/freshet/internal/edge/wire"
)

func TestANodeThatEndsWithItsLastFrameAndOwesAPongIsDialledAgain(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_ = listener.SetDeadline(time.Now().Add(20 * time.Second))
	empty := wire.AppendTopology(nil, wire.Topology{Self: "node0"})
	redialled := make(chan error, 1)
	go func() {
		conn, err := listener.AcceptTCP()
		if err == nil {
			_, _ = io.ReadFull(conn, wire.AppendUpgrade(nil, ""))
			_, _ = conn.Write(append([]byte(wire.Reply), empty...))
			_, _ = io.ReadFull(conn, wire.AppendPing(nil, 0))
			// The cork makes one packet of the frame and the connection's end.
			raw, _ := conn.SyscallConn()
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) })
			_, _ = conn.Write(empty)
			_ = conn.Close()
			if conn, err = listener.AcceptTCP(); err == nil {
				_ = conn.Close()
			}
		}
		redialled <- err
	}()
	d, err := Start(t.Context(), Options{Seeds: []string{listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if err := <-redialled; err != nil {
		t.Fatalf("the client did not dial again: %v", err)
	}
}
