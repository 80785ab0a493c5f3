package peer

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsent keeps a backlog in the link's queue, where a feed can overtake it. The kernel would take megabytes.
// A kernel that refuses leaves the link as good in all other ways.
func limitUnsent(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, batchBytes)
	})
}
