package sandbox_test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// livingParents maps each process that has not ended to its parent.
func livingParents(t *testing.T) map[int]int {
	out, err := exec.Command("ps", "-A", "-o", "pid=,ppid=,stat=").Output()
	check(t, err)
	parents := map[int]int{}
	for line := range strings.Lines(string(out)) {
		if fields := strings.Fields(line); !strings.HasPrefix(fields[2], "Z") {
			pid, _ := strconv.Atoi(fields[0])
			parents[pid], _ = strconv.Atoi(fields[1])
		}
	}
	return parents
}

func TestNothingOutlivesTheSandbox(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			p, err := proc.Start(exec.Command(binary(t), "sandbox", "up", "--dir", dir, "--shards", "1", "--nodes", "1"), filepath.Join(dir, "up.log"))
			check(t, err)
			t.Cleanup(func() { p.Signal(syscall.SIGKILL) })
			var info sandbox.Info
			read := func() bool {
				if !p.Alive() {
					t.Fatal(p.Err())
				}
				info, err = sandbox.ReadInfo(dir)
				return err == nil
			}
			eventually(t, "the sandbox is up", read)
			for _, fault := range []string{"{do: primary_pause, shard: 0, for_s: 600}", "{do: node_pause, node: 0, for_s: 600}"} {
				go func() { _ = sandbox.SendFault(t.Context(), dir, fault, "") }()
			}
			eventually(t, "a member and a node are paused", func() bool {
				return read() && info.Nodes[0].State == sandbox.Paused && info.Shards[0].Members[0].State == sandbox.Paused
			})

			family, parents := []int{p.PID()}, livingParents(t)
			for i := 0; i < len(family); i++ {
				for pid, parent := range parents {
					if parent == family[i] {
						family = append(family, pid)
					}
				}
			}
			if !slices.Contains(family, info.Nodes[0].PID) {
				t.Fatalf("the node is not among the sandbox's processes, %v", family)
			}
			p.Signal(signal)
			eventually(t, "all its processes have ended", func() bool {
				living := livingParents(t)
				return !slices.ContainsFunc(family, func(pid int) bool { _, alive := living[pid]; return alive })
			})
			if err := p.Err(); signal == syscall.SIGINT && err != nil {
				t.Error(err)
			}
		})
	}
}

func TestSandboxesThatStartTogetherAllFindPorts(t *testing.T) {
	t.Parallel()
	program, started := binary(t), map[string]*proc.Process{}
	// Others claim the usual port and let it go, as they come and go.
	go func() {
		for pace := time.Tick(time.Millisecond); t.Context().Err() == nil; <-pace {
			var other ports.Claims
			_, _ = other.Exact("127.0.0.1", 7400)
			<-pace
			other.Release()
		}
	}()
	for range 4 {
		dir := t.TempDir()
		p, err := proc.Start(exec.Command(program, "sandbox", "up", "--dir", dir, "--shards", "1", "--replicas", "0", "--nodes", "1"), filepath.Join(dir, "up.log"))
		check(t, err)
		t.Cleanup(func() {
			p.Signal(syscall.SIGINT)
			eventually(t, "the sandbox has ended", func() bool { return !p.Alive() })
		})
		started[dir] = p
	}
	for dir, p := range started {
		eventually(t, "the sandbox is up", func() bool {
			if !p.Alive() {
				t.Fatal(p.Err())
			}
			_, err := sandbox.ReadInfo(dir)
			return err == nil
		})
	}
}
