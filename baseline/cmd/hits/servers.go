//go:build linux && (amd64 || arm64)

package main

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/freshet/freshet/baseline/deployment"
	"github.com/freshet/freshet/internal/lab/sandbox/cpus"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// server is a process that holds all the rows, and one way to ask it.
type server struct {
	name, addr, protocol string
	pid                  int
	// tokens are those of two sessions that have seen a write. Reads take them in turn, so that none has the last one's.
	tokens [2][]byte
	// cluster is nil for a peer.
	cluster *cluster
}

// site is what the servers of one comparison share.
type site struct {
	dir  string
	rows int
	// cpus are the servers' own.
	cpus   cpus.Set
	claims ports.Claims
	// nodePorts counts the ports past ports.Allowed that nodes have been given.
	nodePorts atomic.Int32
}

// megabytes has room for all the rows, and half as many again.
func (s *site) megabytes() int { return 64 + s.rows/1000 }

func (s *site) start(log string, command *exec.Cmd) (p *proc.Process) {
	check(s.cpus.Confine(func() (err error) {
		p, err = proc.Start(command, filepath.Join(s.dir, log))
		return err
	}))
	return p
}

// awaitUp polls until a process is ready.
func awaitUp(p *proc.Process, ready func() bool) {
	for ; !ready(); time.Sleep(50 * time.Millisecond) {
		if !p.Alive() {
			check(fmt.Errorf("a server ended as it started: %w", p.Err()))
		}
	}
}

func (s *site) startFloor() (_ *server, stop func()) {
	addr := must(s.claims.Free("127.0.0.1"))
	command := exec.Command(must(os.Executable()), "--serve-floor", addr, "--rows", strconv.Itoa(s.rows))
	// The second processor accepts connections while the first sleeps.
	command.Env = append(os.Environ(), "GOMAXPROCS=2", "GOGC=off", "GODEBUG=asyncpreemptoff=1")
	p := s.start("floor.log", command)
	awaitUp(p, func() bool {
		conn, err := net.Dial("tcp", addr)
		return err == nil && conn.Close() == nil
	})
	return &server{name: "floor", addr: addr, protocol: "get", pid: p.PID()}, p.KillAlone
}

// startPeer runs Valkey or memcached, and stores the rows.
func (s *site) startPeer(name string) (_ *server, stop func()) {
	peer := &server{name: name, addr: must(s.claims.Free("127.0.0.1")), protocol: "get"}
	var more []string
	if name == "memcached" {
		peer.protocol = "meta"
	} else {
		more = []string{"--maxmemory", "0"} // Valkey then keeps no counts for eviction.
	}
	var p *proc.Process
	check(s.cpus.Confine(func() (err error) {
		p, err = deployment.Servers[name].Start(context.Background(), peer.addr, s.megabytes(), filepath.Join(s.dir, name+".log"), more...)
		return err
	}))
	peer.pid = p.PID()
	s.store(peer)
	return peer, p.KillAlone
}

func (s *site) store(peer *server) {
	conn := must(net.Dial("tcp", peer.addr))
	defer conn.Close()
	replies := bufio.NewReader(conn)
	var out, row []byte
	for first := 1; first <= s.rows; first += loadBatch {
		out = out[:0]
		count := min(loadBatch, s.rows-first+1)
		for id := rowID(first); id < rowID(first+count); id++ {
			row = id.appendRow(row[:0])
			out = protocols[peer.protocol].set(out, id.appendKey(nil), row)
		}
		must(conn.Write(out))
		for range count {
			must(replies.ReadSlice('\n'))
		}
	}
}

// confineSelf moves all threads of this process, and so those that they start.
func confineSelf(to cpus.Set) {
	var set unix.CPUSet
	for _, cpu := range to {
		set.Set(cpu)
	}
	for _, thread := range must(os.ReadDir("/proc/self/task")) {
		_ = unix.SchedSetaffinity(must(strconv.Atoi(thread.Name())), &set) // The thread may have ended.
	}
}
