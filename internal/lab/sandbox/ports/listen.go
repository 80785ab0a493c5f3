package ports

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// Listen is net.Listen for a TCP port that is free again as soon as the listener is closed.
func Listen(addr string) (net.Listener, error) {
	inner, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	return listener{inner.(*net.TCPListener)}, nil
}

// AwaitFree is for a listener that a library has made and closed. A child that is being forked holds a copy until it runs its program.
func AwaitFree(addr string) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		if l, err := Listen(addr); err == nil {
			return l.Close()
		} else if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return err
		}
	}
}

type listener struct{ *net.TCPListener }

// Close also shuts the socket down, since a child that is being forked holds a copy, which would go on listening.
// It does so last, through a copy of its own, so that a waiting Accept gets net.ErrClosed.
func (l listener) Close() error {
	if socket, err := l.File(); err == nil {
		defer socket.Close()
		if raw, err := socket.SyscallConn(); err == nil {
			defer func() { _ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RDWR) }) }()
		}
	}
	return l.TCPListener.Close()
}
