//go:build linux && (amd64 || arm64)

package main

import (
	"math/rand/v2"
	"syscall"
	"time"
	"unsafe"
)

// System calls are made raw, so that Go's scheduler adds nothing to what is measured.

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// transfer reads or writes once. It returns 0 if the socket is not ready, and -1 if it is closed.
func transfer(call uintptr, fd int, b []byte) int {
	for {
		n, _, errno := syscall.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
		switch {
		case errno == syscall.EINTR:
		case errno == syscall.EAGAIN:
			return 0
		case errno != 0 || n == 0:
			return -1
		default:
			return int(n)
		}
	}
}

func read(fd int, b []byte) int { return transfer(syscall.SYS_READ, fd, b) }

func send(fd int, b []byte) {
	for len(b) > 0 {
		n := transfer(syscall.SYS_WRITE, fd, b)
		if n < 0 {
			return
		}
		b = b[n:]
	}
}

func tcpSocket() int {
	fd := must(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0))
	must(0, syscall.SetsockoptInt(fd, syscall.IPPROTO_TCP, syscall.TCP_NODELAY, 1))
	return fd
}

func loopback(port int) *syscall.SockaddrInet4 {
	return &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}
}

// listen takes a free port.
func listen() (fd, port int) {
	fd = tcpSocket()
	must(0, syscall.Bind(fd, loopback(0)))
	must(0, syscall.Listen(fd, 4096))
	return fd, must(syscall.Getsockname(fd)).(*syscall.SockaddrInet4).Port
}

func dial(port int) int {
	fd := tcpSocket()
	must(0, syscall.Connect(fd, loopback(port)))
	return fd
}

func accept(listener int) int {
	fd, _, err := syscall.Accept(listener)
	return must(fd, err)
}

func watch(epoll, fd int) {
	must(0, syscall.EpollCtl(epoll, syscall.EPOLL_CTL_ADD, fd, &syscall.EpollEvent{Events: syscall.EPOLLIN, Fd: int32(fd)}))
}

func ready(epoll int, events []syscall.EpollEvent, timeoutMS int) []syscall.EpollEvent {
	n, _, errno := syscall.RawSyscall6(syscall.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(timeoutMS), 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:n]
}

func clock(id uintptr) time.Duration {
	var ts syscall.Timespec
	_, _, _ = syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, id, uintptr(unsafe.Pointer(&ts)), 0)
	return time.Duration(ts.Nano())
}

const monotonic, threadCPU, bootTime = 1, 3, 7

// ticker sleeps until each multiple of its period, from a random phase.
type ticker struct{ next, period time.Duration }

func newTicker(period time.Duration) *ticker {
	return &ticker{clock(monotonic) + rand.N(period+1), period}
}

func (t *ticker) sleep() {
	t.next += t.period
	ts := syscall.NsecToTimespec(int64(t.next))
	_, _, _ = syscall.RawSyscall6(syscall.SYS_CLOCK_NANOSLEEP, monotonic, 1, uintptr(unsafe.Pointer(&ts)), 0, 0, 0)
}

func allocate(size int, advice int) []byte {
	mem := must(syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE))
	must(0, syscall.Madvise(mem, advice))
	return mem
}
