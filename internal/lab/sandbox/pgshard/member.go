package pgshard

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

const superuser = "postgres"

// Member is one PostgreSQL server. Its exported fields never change.
type Member struct {
	// Name is its application_name as a replica, and the name of its slot on the primary.
	Name string
	// Addr is the host:port it listens on.
	Addr string
	// DSN is a superuser URL, and TierURL a URL for TierRole.
	DSN, TierURL string
	// DataDir is its data directory, and Log its log file.
	DataDir, Log string

	shard *Shard
	via   string // where replicas connect
	// needsCopy means that pg_rewind cannot be trusted with the member's data.
	needsCopy atomic.Bool

	mu         sync.Mutex
	process    *proc.Process
	standby    bool
	upstream   *Member // nil for a primary, and for a replica during an election
	applyDelay time.Duration
}

// DSNAt returns a superuser URL that reaches the member through addr.
func (m *Member) DSNAt(addr string) string {
	return databaseURL(url.UserPassword(superuser, m.shard.opts.Password), addr)
}

// TierURLAt returns a URL for TierRole at addr.
func TierURLAt(addr string) string { return databaseURL(url.User(TierRole), addr) }

func databaseURL(user *url.Userinfo, addr string) string {
	return (&url.URL{Scheme: "postgres", User: user, Host: addr, Path: "/postgres", RawQuery: "sslmode=disable"}).String()
}

// running returns the server's process, or nil if it is down.
func (m *Member) running() *proc.Process {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.process.Alive() {
		return nil
	}
	return m.process
}

func (m *Member) isStandby() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.standby
}

// PID returns the postmaster's process id, or 0 if the member is down.
func (m *Member) PID() int {
	if p := m.running(); p != nil {
		return p.PID()
	}
	return 0
}

// LastPID returns the process id of the member's last postmaster, running or not.
func (m *Member) LastPID() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.process.PID()
}

// Awake reports whether the member is running and not paused.
func (m *Member) Awake() bool {
	p := m.running()
	return p != nil && !p.Paused()
}

// Start starts the member if it is down, and waits until it accepts queries. A replica follows
// the current primary. A replaced primary comes back believing it is one; see Shard.Rejoin.
func (m *Member) Start(ctx context.Context) error {
	p, err := m.launch()
	if err != nil {
		return fmt.Errorf("start %s: %w", m.Name, err)
	}
	return poll(ctx, m.Name+" to accept queries", func() error {
		if !p.Alive() {
			return fatal{fmt.Errorf("the server stopped: %s", p.LogTail())}
		}
		return m.Exec(ctx, "SELECT")
	})
}

func (m *Member) launch() (*proc.Process, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process.Alive() {
		return m.process, nil
	}
	if err := m.writeSettings(); err != nil {
		return nil, err
	}
	p, err := proc.Start(m.shard.install.Command("postgres", "-D", m.DataDir), m.Log)
	if err != nil {
		return nil, err
	}
	// A reload's signal would kill a server that has yet to set its handlers. It does so before it writes its id.
	for m.process = p; p.Alive() && m.pidFile()[0] != strconv.Itoa(p.PID()); {
		time.Sleep(time.Millisecond)
	}
	return p, nil
}

// pidFile returns the lines of postmaster.pid, or one empty line.
func (m *Member) pidFile() []string {
	text, _ := os.ReadFile(filepath.Join(m.DataDir, "postmaster.pid"))
	return strings.Split(string(text), "\n")
}

// Stop shuts the member down cleanly, which waits for its replication clients to catch up. If
// ctx ends first, the member is killed.
func (m *Member) Stop(ctx context.Context) error {
	p := m.running()
	if p == nil {
		return nil
	}
	p.Ask(syscall.SIGINT)
	select {
	case <-p.Exited():
		return p.Err()
	case <-ctx.Done():
		m.Kill()
		return fmt.Errorf("stop %s: %w", m.Name, ctx.Err())
	}
}

// Kill ends all the member's processes without warning.
func (m *Member) Kill() {
	if p := m.running(); p != nil {
		p.Kill()
		m.freeSharedMemory()
		// A busy machine soon reuses the pid in this file, and the server would then not start.
		_ = os.Remove(filepath.Join(m.DataDir, "postmaster.pid"))
	}
}

// Pause freezes all the member's processes, with their connections open.
func (m *Member) Pause() {
	if p := m.running(); p != nil {
		p.Pause()
	}
}

// Resume undoes Pause.
func (m *Member) Resume() {
	if p := m.running(); p != nil {
		p.Resume()
	}
}

func (m *Member) halt(signal syscall.Signal, patience time.Duration) {
	if p := m.running(); p != nil && !p.Stop(signal, patience) {
		m.freeSharedMemory()
	}
}

// freeSharedMemory removes the System V segment that a killed server leaves behind, of which
// a machine has a limited number. The seventh line of postmaster.pid holds its key and id.
func (m *Member) freeSharedMemory() {
	if lines := m.pidFile(); len(lines) >= 7 {
		if fields := strings.Fields(lines[6]); len(fields) == 2 {
			if id, err := strconv.Atoi(fields[1]); err == nil {
				_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil)
			}
		}
	}
}

// SetApplyDelay makes a replica apply commits late, though it still receives them on time.
func (m *Member) SetApplyDelay(delay time.Duration) error {
	return m.reconfigure(func() { m.applyDelay = delay })
}

// run runs one of PostgreSQL's tools to its end, with its output in the member's log.
func (m *Member) run(ctx context.Context, program string, args ...string) error {
	return m.runCommand(ctx, m.shard.install.Command(program, args...))
}

func (m *Member) runCommand(ctx context.Context, cmd *exec.Cmd) error {
	cmd.Env = append(cmd.Env, "PGPASSWORD="+m.shard.opts.Password)
	p, err := proc.Start(cmd, m.Log)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, p.Kill)()
	if err = p.Err(); ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}
