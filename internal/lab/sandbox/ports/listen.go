package ports

import (
	"net"
	"syscall"
)

// Listen is net.Listen for a TCP port that is free again as soon as the listener is closed.
func Listen(addr string) (net.Listener, error) {
	inner, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	return listener{inner.(*net.TCPListener)}, nil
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
