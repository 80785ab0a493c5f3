package bench_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/freshet/freshet/internal/lab/bench"
	"github.com/freshet/freshet/internal/lab/bench/fleet"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/watch"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
)

// partVar makes the test binary play the part that it describes.
const partVar = "FRESHET_TEST_PART"

// part is a host or one of two generators. Each has a process and a session, as in a real run. Linux may share out
// the processors by session, and the hosts' relays must not use up the generators' share.
type part struct {
	Cluster, Workload, Binary, Dir string
	Start                          time.Time
	// Host is empty for a generator.
	Host      string
	Generator int
	// stall is how long the process is paused, 3 s after the start.
	stall time.Duration
}

func (p part) recordPath() string { return filepath.Join(p.Dir, "record.json") }

// run has another process play the part.
func (p part) run(ctx context.Context) (*report.Record, error) {
	text, err := json.Marshal(p)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), partVar+"="+string(text))
	process, err := proc.Start(cmd, filepath.Join(p.Dir, "part.log"))
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { process.Signal(syscall.SIGTERM) })()
	if p.stall > 0 && watch.Until(ctx, p.Start.Add(3*time.Second)) {
		process.Pause()
		time.Sleep(p.stall)
		process.Resume()
	}
	if err := process.Err(); err != nil {
		return nil, err
	}
	return report.LoadRecord(p.recordPath())
}

func playPart(text string) error {
	var p part
	if err := json.Unmarshal([]byte(text), &p); err != nil {
		return err
	}
	cluster, err := fleet.Load(p.Cluster)
	if err != nil {
		return err
	}
	plan, err := cluster.Plan(p.Workload, 1, p.Start)
	if err != nil {
		return err
	}
	plan.Run.Local = runtime.GOOS == "linux"
	play := bench.Remote{Plan: plan, Generator: p.Generator, Generators: 2, Driving: bench.Driving{Apps: 2}}.Run
	if p.Host != "" {
		play = (&fleet.Host{Plan: plan, Name: p.Host, Dir: p.Dir, Binary: p.Binary, Log: slog.New(slog.DiscardHandler)}).Serve
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	record, err := play(ctx)
	if err != nil {
		return err
	}
	return record.Save(p.recordPath())
}
