package sandbox_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/bintest"
	"github.com/freshet/freshet/internal/lab/workload"
)

var built bintest.Binary

func TestMain(m *testing.M) {
	defer built.Remove()
	m.Run()
}

func binary(t *testing.T) string { return built.Path(t) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func up(t *testing.T, opts sandbox.Options) *sandbox.Sandbox {
	t.Helper()
	if opts.Dir == "" {
		opts.Dir = t.TempDir()
	}
	if opts.Nodes > 0 {
		opts.Binary = binary(t)
	}
	box, err := sandbox.Up(t.Context(), opts)
	check(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			logs, _ := filepath.Glob(filepath.Join(opts.Dir, "*.log"))
			for _, log := range logs {
				text, _ := os.ReadFile(log)
				t.Logf("%s ends:\n%s", filepath.Base(log), text[max(0, len(text)-2000):])
			}
		}
		check(t, box.Close())
	})
	return box
}

// together runs faults at once, each from its at_s, and waits for all to end.
func together(t *testing.T, box *sandbox.Sandbox, faults ...string) {
	t.Helper()
	var running sync.WaitGroup
	for _, text := range faults {
		f, err := workload.ParseFault(text)
		check(t, err)
		running.Go(func() {
			time.Sleep(f.At.Duration())
			if err := box.Fault(t.Context(), f); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
	if t.Failed() {
		t.FailNow()
	}
}

// begin starts a fault, which lasts until the returned function is called.
func begin(t *testing.T, box *sandbox.Sandbox, text string) (end func()) {
	t.Helper()
	f, err := workload.ParseFault(text)
	check(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := box.Fault(ctx, f); ctx.Err() == nil {
			t.Errorf("%s ended early: %v", text, err)
		}
	}()
	end = func() {
		cancel()
		<-done
	}
	t.Cleanup(end)
	return end
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until " + what)
		}
	}
}
