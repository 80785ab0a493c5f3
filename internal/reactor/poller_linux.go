package reactor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Events is a set of epoll's events.
type Events uint32

// The events that a client's socket can be watched for. Broken is always reported.
const (
	Readable Events = unix.EPOLLIN
	Writable Events = unix.EPOLLOUT
	Broken   Events = unix.EPOLLERR | unix.EPOLLHUP
)

// epoll is an epoll instance. Events are level-triggered, so one read for each is enough, and a
// busy socket cannot starve the others.
type epoll struct {
	fd     int
	events [128]unix.EpollEvent
	ready  []unix.EpollEvent
}

func (e *epoll) control(op, fd int, events Events) error {
	return unix.EpollCtl(e.fd, op, fd, &unix.EpollEvent{Events: uint32(events), Fd: int32(fd)})
}

// poll collects the events that are there already.
func (e *epoll) poll() { e.wait(0) }

// wait is poll after a sleep of whole milliseconds, which an event or a signal cuts short. It keeps
// the processor, and does not tell the scheduler: that would wake the runtime's monitor, which then
// polls sixty times before it rests again. The collector's signals still stop the loop.
func (e *epoll) wait(timeout time.Duration) {
	milliseconds := (timeout + time.Millisecond - 1) / time.Millisecond
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e.fd), uintptr(unsafe.Pointer(&e.events)), uintptr(len(e.events)), uintptr(milliseconds), 0, 0)
	if errno != 0 {
		n = 0
	}
	e.ready = e.events[:n]
}

// poller is a loop's dealings with the kernel. Three epoll instances nest: the runtime's poller
// watches gate, which watches clients while the loop is parked, which watches tasks. The gate is nested once
// and then muted, because nesting makes the kernel visit every socket within.
type poller struct {
	gate, clients, tasks epoll
	// bell is an eventfd among the clients, by which other goroutines end a sleep.
	bell     int
	gateFile *os.File
	handlers map[int32]func(Events)

	socketsMu sync.Mutex
	sockets   map[int32]*socket
}

func newPoller() (*poller, error) {
	p := &poller{handlers: map[int32]func(Events){}, sockets: map[int32]*socket{}}
	var errs [4]error
	p.gate.fd, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.clients.fd, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.tasks.fd, errs[2] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.bell, errs[3] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	err := errors.Join(errs[:]...)
	if err == nil {
		err = errors.Join(p.clients.control(unix.EPOLL_CTL_ADD, p.bell, Readable),
			p.clients.control(unix.EPOLL_CTL_ADD, p.tasks.fd, Readable), p.gate.control(unix.EPOLL_CTL_ADD, p.clients.fd, 0),
			unix.SetNonblock(p.gate.fd, true))
	}
	p.gateFile = os.NewFile(uintptr(p.gate.fd), "epoll")
	if err != nil {
		p.close()
		return nil, fmt.Errorf("set up an epoll loop: %w", err)
	}
	return p, nil
}

func (p *poller) close() {
	_ = p.gateFile.Close()
	for _, fd := range []int{p.clients.fd, p.tasks.fd, p.bell} {
		_ = unix.Close(fd)
	}
}

// Watch has the loop call ready whenever a client's socket has one of the events. Like Change and
// Forget, it may be called only on the loop.
func (p *poller) Watch(fd int, events Events, ready func(Events)) error {
	p.handlers[int32(fd)] = ready
	return p.clients.control(unix.EPOLL_CTL_ADD, fd, events)
}

// Change sets the events that a socket is watched for.
func (p *poller) Change(fd int, events Events) error {
	return p.clients.control(unix.EPOLL_CTL_MOD, fd, events)
}

// Forget ends a Watch. Closing the socket would not, while a forked child still has it.
func (p *poller) Forget(fd int) {
	delete(p.handlers, int32(fd))
	_ = p.clients.control(unix.EPOLL_CTL_DEL, fd, 0)
}

func (p *poller) ring() {
	var one [8]byte
	binary.NativeEndian.PutUint64(one[:], 1)
	_, _ = transfer(unix.SYS_WRITE, p.bell, one[:], 0)
}

// park waits in the runtime's poller. That is dearer than a sleep, but frees the processor.
func (p *poller) park(timeout time.Duration) {
	must(p.gate.control(unix.EPOLL_CTL_MOD, p.clients.fd, Readable))
	must(p.gateFile.SetReadDeadline(time.Now().Add(min(timeout, time.Hour))))
	raw, err := p.gateFile.SyscallConn()
	must(err)
	_ = raw.Read(func(uintptr) bool { // it can fail only by the deadline
		p.gate.poll()
		return len(p.gate.ready) > 0
	})
	must(p.gate.control(unix.EPOLL_CTL_MOD, p.clients.fd, 0))
}

// readiness says which kinds of socket have events.
type readiness struct{ clients, tasks bool }

// sleep waits in the kernel.
func (p *poller) sleep(timeout time.Duration) (ready readiness) {
	p.clients.wait(timeout)
	// Tasks do not queue behind a crowd of clients.
	ready.tasks = len(p.clients.ready) == len(p.clients.events)
	for _, event := range p.clients.ready {
		switch int(event.Fd) {
		case p.bell:
			var count [8]byte
			_, _ = transfer(unix.SYS_READ, p.bell, count[:], 0)
		case p.tasks.fd:
			ready.tasks = true
		default:
			ready.clients = true
		}
	}
	return ready
}

func (p *poller) serveClients() {
	for _, event := range p.clients.ready {
		if ready := p.handlers[event.Fd]; ready != nil {
			ready(Events(event.Events))
		}
	}
}

func (p *poller) serveTasks() {
	p.tasks.poll()
	for _, event := range p.tasks.ready {
		p.socketsMu.Lock()
		s := p.sockets[event.Fd]
		p.socketsMu.Unlock()
		if s != nil {
			s.readable()
		}
	}
}

// must takes the results of calls that fail only on descriptors which this package has closed.
func must(err error) {
	if err != nil {
		panic("epoll: " + err.Error())
	}
}

// Receive reads what a socket has, without waiting.
func Receive(fd int, buffer []byte) (int, syscall.Errno) {
	return transfer(unix.SYS_RECVFROM, fd, buffer, unix.MSG_DONTWAIT)
}

// Send writes what a socket will take, without waiting.
func Send(fd int, buffer []byte) (int, syscall.Errno) {
	return transfer(unix.SYS_SENDTO, fd, buffer, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

// transfer does not tell the scheduler, which would prepare to run other goroutines meanwhile.
func transfer(call uintptr, fd int, buffer []byte, flags uintptr) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	return max(int(n), 0), errno
}
