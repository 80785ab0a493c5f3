// Package rawio makes system calls without telling Go's scheduler.
//
// An ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs in
// case the call blocks. In a process that is idle between batches, that costs more than the calls
// do. These calls cannot block: they wait in Go's poller, as any other read does.
package rawio

import (
	"errors"
	"io"
	"syscall"
)

// Conn is a socket or a file.
type Conn interface {
	io.Reader
	syscall.Conn
}

// ErrWouldBlock says that there is nothing to read yet. It is a temporary net.Error, after which
// crypto/tls can go on reading.
const ErrWouldBlock = syscall.EAGAIN

// Read waits for something to read.
func (f *File) Read(p []byte) (int, error) {
	for {
		if err := f.Await(); err != nil {
			return 0, err
		}
		if n, err := f.TryRead(p); !errors.Is(err, ErrWouldBlock) {
			return n, err
		}
	}
}
