package etcd

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/ports"
)

func TestAClosedServersPortIsFreeThoughAChildHeldACopy(t *testing.T) {
	server, err := Start(t.Context(), "127.0.0.1", "stderr")
	if err != nil {
		t.Fatal(err)
	}
	childs := copyOfListener(t, server.Addr)
	time.AfterFunc(time.Second, func() { syscall.Close(childs) }) // The child is slow to run its program.
	if err := server.Close(); err != nil {
		t.Fatal(err)
	}
	next, err := ports.Listen(server.Addr)
	if err != nil {
		t.Fatal(err)
	}
	next.Close()
}

func copyOfListener(t *testing.T, addr string) (fd int) {
	for fd := range 1024 {
		name, _ := syscall.Getsockname(fd)
		listens, _ := syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_ACCEPTCONN)
		if at, ok := name.(*syscall.SockaddrInet4); ok && listens != 0 && strings.HasSuffix(addr, fmt.Sprint(":", at.Port)) {
			copied, err := syscall.Dup(fd)
			if err != nil {
				t.Fatal(err)
			}
			return copied
		}
	}
	t.Fatal("found no listener on", addr)
	return -1
}
