package proc

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
)

// The watchdog is a shell that reads lists of process ids from a pipe. The pipe closes when
// this process ends, even by SIGKILL, and the shell then ends the processes on the last list.
// The kernel's parent-death signal would miss the frozen backends of a paused PostgreSQL.
// SIGQUIT is PostgreSQL's immediate shutdown, which also frees its shared memory.
const watchdogScript = `
while read -r line; do pids=$line; done
[ -z "$pids" ] || { kill -s QUIT $pids; kill -s CONT $pids; }`

// The gate is a shell that becomes the program once it has read a line, and ends if its pipe closes first.
const gateScript = `read -r _ <&3 && exec "$@" 3<&-`

// startWatched starts a command, but lets its program run only after watch has returned. Otherwise this
// process could end in between, and leave a child that the watchdog has not heard of.
func startWatched(cmd *exec.Cmd, watch func()) error {
	program, err := exec.LookPath(cmd.Path)
	if err != nil {
		return err
	}
	gate, opener, err := os.Pipe()
	if err != nil {
		return err
	}
	defer gate.Close()
	defer opener.Close()
	cmd.Path, cmd.Args = "/bin/sh", append([]string{"sh", "-c", gateScript, "freshet-gate", program}, cmd.Args[1:]...)
	cmd.ExtraFiles = []*os.File{gate}
	if err := cmd.Start(); err != nil {
		return err
	}
	watch()
	_, err = fmt.Fprintln(opener)
	return err
}

// The pause lets the watchdog's victims stop writing to the directory.
const sweeperScript = `read -r _ || { sleep 0.5; rm -rf -- "$1"; }`

var watchdog = watchlist{pids: map[*Process][]int{}}

// watchlist keeps a watchdog running for as long as there is a child to watch.
type watchlist struct {
	mu    sync.Mutex
	pipe  io.WriteCloser
	shell *exec.Cmd
	pids  map[*Process][]int
}

func (w *watchlist) add(p *Process) (err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.pids) == 0 {
		adoptOrphans()
		if w.pipe, w.shell, err = startShell(watchdogScript, "freshet-watchdog"); err != nil {
			return err
		}
	}
	w.pids[p] = nil
	return nil
}

// watch replaces the process ids that are ended on behalf of p.
func (w *watchlist) watch(p *Process, pids []int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, listed := w.pids[p]; listed {
		w.pids[p] = pids
		w.send()
	}
}

func (w *watchlist) remove(p *Process) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.pids, p)
	w.send()
	if len(w.pids) == 0 {
		w.pipe.Close()
		_ = w.shell.Wait()
	}
}

func (w *watchlist) send() {
	var line []byte
	for _, pids := range w.pids {
		for _, pid := range pids {
			line = append(strconv.AppendInt(line, int64(pid), 10), ' ')
		}
	}
	_, _ = w.pipe.Write(append(line, '\n')) // without a watchdog, an orderly stop still works
}

// TempDir makes a directory under parent that lasts until remove is called or this process ends.
func TempDir(parent, pattern string) (dir string, remove func() error, err error) {
	dir, err = os.MkdirTemp(parent, pattern)
	if err != nil {
		return "", nil, err
	}
	pipe, shell, err := startShell(sweeperScript, "freshet-sweeper", dir)
	if err != nil {
		os.Remove(dir)
		return "", nil, err
	}
	return dir, sync.OnceValue(func() error {
		err := os.RemoveAll(dir)
		fmt.Fprintln(pipe)
		_ = shell.Wait()
		return err
	}), nil
}

func startShell(script string, args ...string) (io.WriteCloser, *exec.Cmd, error) {
	shell := exec.Command("/bin/sh", append([]string{"-c", script}, args...)...)
	shell.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	pipe, err := shell.StdinPipe()
	if err == nil {
		err = shell.Start()
	}
	if err != nil {
		return nil, nil, fmt.Errorf("start %s: %w", args[0], err)
	}
	return pipe, shell, nil
}
