// Package proc runs child processes that never outlive this one.
//
// Every child, and every process frozen with it, is known to a watchdog that ends them when
// this process is gone, however it went. All methods are safe for concurrent use.
package proc

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Process is a child process together with its direct children.
type Process struct {
	cmd     *exec.Cmd
	program string
	log     string
	exited  chan struct{}

	mu     sync.Mutex
	frozen []int // the process and its children, while paused
	// stalled are the children that are paused by themselves, once for each PauseChild.
	stalled []int
}

// Start runs cmd with its output appended to the file log. The child gets a session of its
// own, so a Ctrl-C at the terminal reaches only the parent, which stops things in order.
func Start(cmd *exec.Cmd, log string) (*Process, error) {
	out, err := os.OpenFile(log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	cmd.Stdout, cmd.Stderr = out, out
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.Setsid = true

	p := &Process{cmd: cmd, program: cmd.Path, log: log, exited: make(chan struct{})}
	if err := watchdog.add(p); err != nil {
		return nil, err
	}
	if err := startWatched(cmd, func() { watchdog.watch(p, []int{p.PID()}) }); err != nil {
		watchdog.remove(p)
		return nil, err
	}
	go func() {
		_ = cmd.Wait() // Err reports the outcome
		watchdog.remove(p)
		close(p.exited)
	}()
	return p, nil
}

// PID returns the process id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Exited is closed once the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Alive reports whether the process exists, paused or not. A nil Process is not alive.
func (p *Process) Alive() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Paused reports whether the process is frozen.
func (p *Process) Paused() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.frozen != nil
}

// Err waits for the process to end. Unless it succeeded, the error quotes the end of its log.
func (p *Process) Err() error {
	<-p.exited
	if p.cmd.ProcessState.Success() {
		return nil
	}
	return fmt.Errorf("%s: %s; %s ends with:\n%s", p.program, p.cmd.ProcessState, p.log, p.LogTail())
}

// LogTail returns the last lines of the log, or the first of a Go program's crash.
func (p *Process) LogTail() string {
	const most = 12
	text, err := os.ReadFile(p.log)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	// The cause of a crash is at the top of its trace.
	if crash := slices.IndexFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
	}); crash >= 0 {
		return strings.Join(lines[crash:min(len(lines), crash+4*most)], "\n")
	}
	return strings.Join(lines[max(0, len(lines)-most):], "\n")
}

// Signal sends a signal to the process alone. It does nothing if the process has ended.
func (p *Process) Signal(signal syscall.Signal) { _ = p.cmd.Process.Signal(signal) }

// Pause freezes the process and its children, leaving their connections open.
func (p *Process) Pause() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.freeze()
}

func (p *Process) freeze() {
	if p.frozen != nil || !p.Alive() {
		return
	}
	// The parent stops first, so that it neither forks nor reaps while its children are listed.
	p.Signal(syscall.SIGSTOP)
	awaitStop(p.PID())
	p.frozen = append(children(p.PID()), p.PID())
	watchdog.watch(p, p.frozen)
	signalAll(p.frozen, syscall.SIGSTOP)
}

// Resume wakes a paused process.
func (p *Process) Resume() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.frozen == nil {
		return
	}
	signalAll(slices.DeleteFunc(p.frozen, func(pid int) bool { return slices.Contains(p.stalled, pid) }), syscall.SIGCONT)
	p.frozen = nil
	p.rewatch()
}

func (p *Process) rewatch() { watchdog.watch(p, slices.Concat(p.frozen, p.stalled, []int{p.PID()})) }

// PauseChild freezes one child until it is resumed, or the process is asked to end. It leaves any other process alone.
func (p *Process) PauseChild(pid int) (resume func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.Alive() || !slices.Contains(children(p.PID()), pid) {
		return func() {}
	}
	p.stalled = append(p.stalled, pid)
	p.rewatch()
	signalAll([]int{pid}, syscall.SIGSTOP)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if i := slices.Index(p.stalled, pid); i >= 0 {
			if p.stalled = slices.Delete(p.stalled, i, i+1); p.frozen == nil && !slices.Contains(p.stalled, pid) {
				signalAll([]int{pid}, syscall.SIGCONT)
			}
			p.rewatch()
		}
	}
}

// Ask sends a signal to end, and wakes the process and all its children so that they can.
func (p *Process) Ask(signal syscall.Signal) {
	p.Signal(signal)
	p.mu.Lock()
	signalAll(p.stalled, syscall.SIGCONT)
	p.stalled = nil
	p.mu.Unlock()
	p.Resume()
}

// Kill ends the process and its children at once, as a crash would.
func (p *Process) Kill() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.freeze()
	signalAll(p.frozen, syscall.SIGKILL)
	<-p.exited
	for _, pid := range p.frozen {
		if pid != p.PID() {
			_, _ = syscall.Wait4(pid, nil, 0, nil) // fails unless the orphan was adopted
		}
	}
	p.frozen, p.stalled = nil, nil
}

// KillAlone is Kill for a program that has no children. It spares the moment that the program
// would spend frozen while they are looked for.
func (p *Process) KillAlone() {
	p.Signal(syscall.SIGKILL)
	<-p.exited
}

// Stop asks the process to end with a signal, and kills it if that takes longer than patience.
// It reports whether the process ended by itself.
func (p *Process) Stop(signal syscall.Signal, patience time.Duration) bool {
	p.Ask(signal)
	select {
	case <-p.exited:
		return true
	case <-time.After(patience):
		p.Kill()
		return false
	}
}

func signalAll(pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // fails only for a process that has ended
	}
}

func parsePIDs(text []byte) (pids []int) {
	for field := range strings.FieldsSeq(string(text)) {
		if pid, err := strconv.Atoi(field); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}
