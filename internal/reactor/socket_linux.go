package reactor

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	beneath "github.com/freshet/freshet/internal/reactor/socket"
)

const (
	// A task that has read backlogBytes without waiting works off the rest on its own goroutine.
	backlogBytes = 64 << 10
	// deadlineCheck is how soon a blocked call notices that its deadline was changed.
	deadlineCheck = 50 * time.Millisecond
)

// Steal closes a connection, and returns a descriptor for its socket that the runtime's poller
// does not watch. After an error the connection is as it was.
func Steal(conn net.Conn) (fd int, err error) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0, errors.New("the connection is not a socket")
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, fmt.Errorf("get the socket: %w", err)
	}
	var dupErr error
	err = raw.Control(func(original uintptr) { fd, dupErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, dupErr); err != nil {
		return 0, fmt.Errorf("duplicate the socket: %w", err)
	}
	_ = conn.Close()
	return fd, nil
}

// Adopt takes a connection over, for use beneath any TLS. The result is an ordinary connection,
// except while the task attends to it. After an error the connection is closed.
func (t *Task) Adopt(conn net.Conn) (net.Conn, error) {
	s := &socket{task: t, local: conn.LocalAddr(), remote: conn.RemoteAddr()}
	var err error
	if s.fd, err = Steal(conn); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	s.pending.Store(true)
	return s, nil
}

// Attend says whether the task waits on its loop when a read of an adopted connection finds
// nothing. While it does, no other goroutine may read or write.
func (t *Task) Attend(conn net.Conn, attend bool) {
	if s, ok := beneath.Beneath(conn).(*socket); ok && s.task == t {
		s.attended.Store(attend)
	}
}

// socket is a net.Conn that the runtime's poller does not know while it is served on the loop, and so wakes no thread for.
type socket struct {
	task          *Task
	local, remote net.Addr
	attended      atomic.Bool
	// pending says that a read may find something, and awaited that the task is waiting for that.
	pending, awaited atomic.Bool
	// unrested counts the bytes read since the task last waited.
	unrested        int
	readBy, writeBy deadline

	// use is held shared around each use of fd, which is -1 once closed.
	use     sync.RWMutex
	fd      int
	closing atomic.Bool
	// watchMu guards watched, which says that the loop's epoll has the socket.
	watchMu sync.Mutex
	watched bool
	// twin is a second descriptor, by which the runtime's poller knows the socket while the task waits off the loop.
	twin atomic.Pointer[os.File]
}

func (s *socket) Read(p []byte) (int, error) {
	attended := s.attended.Load()
	for {
		left, err := s.allowance(&s.readBy)
		if err != nil {
			return 0, err
		}
		if s.pending.Swap(false) || !attended {
			switch n, errno := s.transfer(Receive, p); {
			case errno == unix.EAGAIN || errno == unix.EINTR:
			case errno != 0:
				return 0, os.NewSyscallError("read", errno)
			case n == 0 && len(p) > 0:
				s.pending.Store(true)
				return 0, io.EOF
			case attended:
				s.received(n, n == len(p))
				return n, nil
			default:
				return n, nil
			}
		}
		if !attended {
			s.block(unix.POLLIN, left)
		} else if s.task.loop.Swamped() {
			s.task.Leave()
			s.block(unix.POLLIN, left)
			s.pending.Store(true)
		} else if err := s.await(left); err != nil {
			return 0, err
		}
	}
}

// received spares the next Read a call that would find nothing.
func (s *socket) received(n int, full bool) {
	if full {
		s.pending.Store(true)
	}
	if s.unrested += n; s.unrested >= backlogBytes {
		s.pending.Store(true)
		s.task.Leave()
	}
}

func (s *socket) await(timeout time.Duration) error {
	s.dropTwin()
	s.awaited.Store(true)
	defer s.awaited.Store(false)
	if err := s.watch(true); err != nil || s.pending.Load() {
		return err
	}
	s.unrested = 0
	s.task.Wait(timeout)
	return nil
}

// readable is the loop's word that there is something to read.
func (s *socket) readable() {
	s.pending.Store(true)
	if s.awaited.Load() {
		s.task.wakeOnLoop()
		return
	}
	// Nobody is going to read it now, and until then the event would come again and again.
	_ = s.watch(false)
	if s.awaited.Load() {
		s.task.wakeOnLoop()
	}
}

func (s *socket) watch(watch bool) error {
	s.watchMu.Lock()
	defer s.watchMu.Unlock()
	if watch && s.closing.Load() {
		return net.ErrClosed
	} else if watch == s.watched {
		return nil
	}
	l := s.task.loop
	l.socketsMu.Lock()
	defer l.socketsMu.Unlock()
	if s.watched = watch; !watch {
		delete(l.sockets, int32(s.fd))
		return l.tasks.control(unix.EPOLL_CTL_DEL, s.fd, 0)
	}
	l.sockets[int32(s.fd)] = s
	return l.tasks.control(unix.EPOLL_CTL_ADD, s.fd, Readable)
}

func (s *socket) Write(p []byte) (written int, err error) {
	for written < len(p) {
		left, err := s.allowance(&s.writeBy)
		if err != nil {
			return written, err
		}
		n, errno := s.transfer(Send, p[written:])
		if written += n; errno == unix.EAGAIN {
			if s.attended.Load() {
				s.task.Leave()
			}
			s.block(unix.POLLOUT, left)
		} else if errno != 0 && errno != unix.EINTR {
			return written, os.NewSyscallError("write", errno)
		}
	}
	return written, nil
}

func (s *socket) transfer(call func(int, []byte) (int, syscall.Errno), p []byte) (int, syscall.Errno) {
	s.use.RLock()
	defer s.use.RUnlock()
	return call(s.fd, p)
}

// block waits on this goroutine. The caller's next transfer finds out how it went.
//
// It waits in the runtime's poller. A system call would keep its processor until the runtime's monitor took it away.
func (s *socket) block(events int16, timeout time.Duration) {
	s.use.RLock()
	defer s.use.RUnlock()
	if s.closing.Load() {
		return
	}
	timeout = min(timeout, deadlineCheck)
	wanted := unix.PollFd{Fd: int32(s.fd), Events: events}
	twin, err := s.twinUntil(time.Now().Add(timeout))
	if err != nil { // such as having no descriptor left
		_, _ = unix.Poll([]unix.PollFd{wanted}, int(timeout.Milliseconds())+1)
		return
	}
	wait, looks := twin.Read, 0
	if events == unix.POLLOUT {
		wait = twin.Write
	}
	_ = wait(func(uintptr) bool {
		looks++
		return looks > 1 || hasEvent(wanted) // The poller tells only of what happens after the first look.
	})
}

func hasEvent(wanted unix.PollFd) bool {
	var atOnce unix.Timespec
	n, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&wanted)), 1, uintptr(unsafe.Pointer(&atOnce)), 0, 0, 0)
	return n != 0
}

// twinUntil returns the twin, whose waits end at a deadline. The caller holds use.
func (s *socket) twinUntil(deadline time.Time) (syscall.RawConn, error) {
	if s.twin.Load() == nil {
		fd, err := unix.FcntlInt(uintptr(s.fd), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return nil, err
		}
		made := os.NewFile(uintptr(fd), "socket")
		if !s.twin.CompareAndSwap(nil, made) {
			_ = made.Close()
		}
	}
	twin := s.twin.Load()
	if err := twin.SetDeadline(deadline); err != nil {
		return nil, err
	}
	return twin.SyscallConn()
}

func (s *socket) dropTwin() {
	if twin := s.twin.Swap(nil); twin != nil {
		_ = twin.Close()
	}
}

// allowance returns how long a call may still wait.
func (s *socket) allowance(by *deadline) (time.Duration, error) {
	if s.closing.Load() {
		return 0, net.ErrClosed
	}
	at := instant(by.Load())
	if at == 0 {
		return time.Hour, nil
	}
	if left := at - readClock(); left > 0 {
		return left, nil
	}
	return 0, os.ErrDeadlineExceeded
}

func (s *socket) Close() error {
	if s.closing.Swap(true) {
		return net.ErrClosed
	}
	_ = s.watch(false)
	_ = unix.Shutdown(s.fd, unix.SHUT_RDWR) // ends the calls that block
	s.task.Wake()
	s.use.Lock()
	defer s.use.Unlock()
	s.dropTwin()
	fd := s.fd
	s.fd = -1
	return unix.Close(fd)
}

func (s *socket) LocalAddr() net.Addr  { return s.local }
func (s *socket) RemoteAddr() net.Addr { return s.remote }

func (s *socket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

func (s *socket) SetReadDeadline(t time.Time) error  { return s.readBy.set(t) }
func (s *socket) SetWriteDeadline(t time.Time) error { return s.writeBy.set(t) }

// deadline holds an instant, or zero for none.
type deadline struct{ atomic.Int64 }

func (d *deadline) set(t time.Time) error {
	at := instant(0)
	if !t.IsZero() {
		at = max(readClock()+time.Until(t), 1)
	}
	d.Store(int64(at))
	return nil
}
