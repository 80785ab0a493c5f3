//go:build linux && (amd64 || arm64)

package main

import (
	"bytes"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/freshet/freshet/internal/model/prefetch"
	"github.com/freshet/freshet/internal/reactor"
)

// serveFloor is the least server that we know for these GETs. It has each reply ready in huge pages, finds it by the
// key's number, and checks nothing. It relies on loopback to bring a batch whole.
func serveFloor(addr string, rows int) {
	ends := unsafe.Slice((*int)(unsafe.Pointer(&hugePages(8 * (rows + 1))[0])), rows+1)
	replies := hugePages(1<<20 + 700*rows)[:0]
	var row []byte
	for id := range rowID(rows) {
		row = (id + 1).appendRow(row[:0])
		replies = appendBulk(replies, row)
		ends[id+1] = len(replies)
	}

	listener, epoll := must(net.Listen("tcp", addr)), must(unix.EpollCreate1(0))
	go func() {
		for {
			fd := must(reactor.Steal(must(listener.Accept())))
			check(unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
		}
	}()
	var events [128]unix.EpollEvent
	var out []byte
	var batch []int
	for in := make([]byte, 64<<10); ; {
		ready, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events)), uintptr(len(events)), 1000, 0, 0)
		for _, event := range events[:max(int(ready), 0)] {
			n, _ := reactor.Receive(int(event.Fd), in)
			if n == 0 {
				_ = unix.Close(int(event.Fd))
				continue
			}
			batch, out = batch[:0], out[:0]
			for rest := in[:n]; len(rest) > 0; rest = rest[len("\r\n"):] {
				id := 0
				for rest = rest[bytes.IndexByte(rest, ':')+1:]; rest[0] != '\r'; rest = rest[1:] {
					id = 10*id + int(rest[0]-'0')
				}
				batch = append(batch, id)
				prefetch.Lines(unsafe.Pointer(&ends[id-1]), 1)
			}
			for _, id := range batch {
				prefetch.Lines(unsafe.Pointer(&replies[ends[id-1]]), min((ends[id]-ends[id-1])/64+2, 24))
			}
			for _, id := range batch {
				out = append(out, replies[ends[id-1]:ends[id]]...)
			}
			_ = sendAll(int(event.Fd), out) // The next read finds that the client has gone.
		}
	}
}

func hugePages(size int) []byte {
	memory := must(unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	return memory
}
