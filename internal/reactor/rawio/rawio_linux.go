package rawio

import (
	"io"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// File reads and writes a descriptor that is in non-blocking mode.
type File struct {
	raw syscall.RawConn
	// ready and waited are the state of Await, kept here so that it does not allocate.
	ready  func(fd uintptr) bool
	waited bool
	// One goroutine may read while another writes.
	reading, writing transfer
}

// New returns the File of a socket, or of an os.File that Go polls.
func New(conn Conn) *File {
	f := new(File)
	f.raw, _ = conn.SyscallConn() // fails only for a nil connection
	f.reading.init(unix.SYS_READ)
	f.writing.init(unix.SYS_WRITE)
	f.ready = func(fd uintptr) bool {
		woken := f.waited
		f.waited = true
		return woken || readable(fd)
	}
	return f
}

// Await waits until TryRead probably has something to return. Only one goroutine may call it.
func (f *File) Await() error {
	f.waited = false
	return f.raw.Read(f.ready)
}

// Watch calls arrived at once, and again whenever more may have come, until that returns false or the file is closed.
// It spares the system call with which each Await starts. Closing the file waits for arrived to return.
func (f *File) Watch(arrived func() (more bool)) error {
	return f.raw.Read(func(uintptr) bool { return !arrived() })
}

// Readable reports whether Await would return at once.
func (f *File) Readable() (ready bool) {
	_ = f.raw.Control(func(fd uintptr) { ready = readable(fd) })
	return ready
}

// Ended reports whether a socket's other end has closed it, and all that it sent has been read.
func (f *File) Ended() (ended bool) {
	_ = f.raw.Control(func(fd uintptr) {
		if closed, errno := polled(fd, unix.POLLRDHUP); closed && errno == 0 {
			unread, err := unix.IoctlGetInt(int(fd), unix.TIOCINQ)
			ended = err == nil && unread == 0
		}
	})
	return ended
}

func readable(fd uintptr) bool {
	ready, errno := polled(fd, unix.POLLIN)
	return ready || errno != 0
}

func polled(fd uintptr, events int16) (ready bool, _ syscall.Errno) {
	poll, noWait := unix.PollFd{Fd: int32(fd), Events: events}, unix.Timespec{}
	n, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
	return n > 0, errno
}

// TryRead returns ErrWouldBlock if there is nothing to read.
func (f *File) TryRead(p []byte) (int, error) {
	n, err := f.reading.do(f.raw, p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

// TryWrite returns how many bytes the kernel took without waiting.
func (f *File) TryWrite(p []byte) int {
	n, _ := f.writing.do(f.raw, p)
	return n
}

// transfer holds a system call's arguments and results, for which a closure would allocate.
type transfer struct {
	call  func(fd uintptr)
	bytes []byte
	n     uintptr
	errno syscall.Errno
}

func (t *transfer) init(trap uintptr) {
	t.call = func(fd uintptr) {
		for t.errno = unix.EINTR; t.errno == unix.EINTR; {
			t.n, _, t.errno = unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(t.bytes))), uintptr(len(t.bytes)))
		}
	}
}

func (t *transfer) do(raw syscall.RawConn, p []byte) (int, error) {
	t.bytes = p
	err := raw.Control(t.call)
	switch t.bytes = nil; {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, t.errno
	}
	return int(t.n), nil
}
