package deafen

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

const (
	acceptPatience = 2 * time.Second
	passGap        = 5 * time.Millisecond
)

var dropAll = unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 0}}

// Available reports whether Set can work here. It tries both halves: filtering a socket of our
// own, and borrowing the descriptors of a child.
func Available() bool { return available() }

var available = sync.OnceValue(func() bool { return canFilter() && canBorrow() })

func canFilter() bool {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll) == nil
}

func canBorrow() bool {
	child, err := proc.Start(exec.Command("sleep", "10"), os.DevNull)
	if err != nil {
		return false
	}
	defer child.Kill()
	return Set(child, 0, false) == nil
}

// Set makes the child's listener on an IPv4 port, and the connections it accepted, deaf or not.
// A paused child needs another call once it runs.
func Set(child *proc.Process, port uint16, deaf bool) error {
	pidfd, err := unix.PidfdOpen(child.PID(), 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(pidfd)
	// A new connection copies the listener's filter, but one that was already queued can be reached
	// only once the child has accepted it. So the last pass follows one that found the queue empty.
	for queued, start := !child.Paused(), time.Now(); queued && time.Since(start) < acceptPatience; time.Sleep(passGap) {
		if queued, err = setAll(child.PID(), pidfd, port, deaf); err != nil {
			return err
		}
	}
	_, err = setAll(child.PID(), pidfd, port, deaf)
	return err
}

// setAll reports whether the listener has connections waiting.
func setAll(pid, pidfd int, port uint16, deaf bool) (queued bool, _ error) {
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return false, err
	}
	for _, descriptor := range descriptors {
		number, _ := strconv.Atoi(descriptor.Name())
		waiting, err := setOne(pidfd, number, port, deaf)
		if err != nil {
			return false, err
		}
		queued = queued || waiting
	}
	return queued, nil
}

// setOne reports whether the descriptor is a listener with connections waiting.
func setOne(pidfd, number int, port uint16, deaf bool) (queued bool, _ error) {
	// The copy is closed at once: holding it would keep the socket open after the child closes it.
	fd, err := unix.PidfdGetfd(pidfd, number, 0)
	if errors.Is(err, unix.EBADF) {
		return false, nil // closed since it was listed
	} else if err != nil {
		return false, os.NewSyscallError("pidfd_getfd", err)
	}
	defer unix.Close(fd)

	local, _ := unix.Getsockname(fd) // nil for anything but a socket
	if addr, ok := local.(*unix.SockaddrInet4); !ok || addr.Port != int(port) {
		return false, nil
	}
	if deaf {
		err = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	} else if err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0); errors.Is(err, unix.ENOENT) {
		err = nil // it had none
	}
	if err != nil {
		return false, os.NewSyscallError("setsockopt", err)
	}
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	// For a listener, Unacked is the length of its queue.
	return err == nil && info.State == unix.BPF_TCP_LISTEN && info.Unacked > 0, nil
}
