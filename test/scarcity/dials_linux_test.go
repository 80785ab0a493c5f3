package scarcity

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config/tlstest"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/cpus"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/lab/workload"
)

// cpuTime is what a process has used, in the kernel's ticks of 10 ms.
func cpuTime(b *testing.B, pid int) (used time.Duration) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	shardtest.Must(b, err)
	for _, field := range strings.Fields(string(stat))[13:15] {
		ticks, err := strconv.Atoi(field)
		shardtest.Must(b, err)
		used += time.Duration(ticks) * 10 * time.Millisecond
	}
	return used
}

// BenchmarkDials has 5,000 clients dial a node of two processors and an RSA certificate. Patient ones wait
// 10 s for the handshake, as the Go client does. Hasty ones give up after 1 s, and dial again at once.
func BenchmarkDials(b *testing.B) {
	const clients, processors = 5000, 2
	box, files := up(b, sandbox.Options{Shards: 1, Nodes: 1}), tlstest.RSA(b)
	node := box.Info().Nodes[0]
	shardtest.Must(b, box.Fault(b.Context(), workload.Fault{Do: workload.NodeKill}))
	settings, err := os.ReadFile(node.Config)
	shardtest.Must(b, err)
	shardtest.Must(b, os.WriteFile(node.Config, append(settings, "tls: "+files.YAML()...), 0o600))
	mine, err := cpus.Mine()
	shardtest.Must(b, err)
	command := exec.Command(binary.Path(b), "node", "--config", node.Config)
	var process *proc.Process
	shardtest.Must(b, mine[:processors].Confine(func() (err error) {
		process, err = proc.Start(command, node.Config+".log")
		return err
	}))
	defer process.Stop(syscall.SIGKILL, time.Second)

	dialer := tls.Dialer{Config: files.Config(b)}
	// storm connects some callers so many times each, and returns what that took.
	storm := func(callers, each int, patience time.Duration) (took, used time.Duration, redials int64) {
		conns := make(chan net.Conn, callers*each)
		began, before := time.Now(), cpuTime(b, command.Process.Pid)
		var failures atomic.Int64
		var dials sync.WaitGroup
		for range callers {
			dials.Go(func() {
				for left := each; left > 0 && process.Alive(); {
					ctx, cancel := context.WithTimeout(b.Context(), patience)
					conn, err := dialer.DialContext(ctx, "tcp", node.Addr)
					if cancel(); err != nil {
						failures.Add(1)
						continue
					}
					conns <- conn
					left--
				}
			})
		}
		dials.Wait()
		took, used = time.Since(began), cpuTime(b, command.Process.Pid)-before
		if close(conns); !process.Alive() {
			b.Error(process.LogTail())
		}
		for conn := range conns {
			_ = conn.Close()
		}
		time.Sleep(time.Second) // for the node to see them go
		return took, used, failures.Load()
	}
	storm(1, 1, time.Second)
	for name, patience := range map[string]time.Duration{"patient": 10 * time.Second, "hasty": time.Second} {
		b.Run(name, func(b *testing.B) {
			// Four at a time hardly wait, which shows what the handshakes themselves cost.
			const part = 5
			_, own, _ := storm(4, clients/4/part, time.Minute)
			took, used, redials := storm(clients, 1, patience)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(part*own.Seconds(), "own-cpu-s")
			b.ReportMetric(used.Seconds(), "cpu-s")
			b.ReportMetric(took.Seconds(), "s")
			b.ReportMetric(float64(redials), "redials")
		})
	}
}
