package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/bintest"
)

const (
	// bound is the promised limit on staleness.
	bound = 2 * time.Second
	// patience is how long a test waits for something that has no promised time.
	patience = time.Minute
	checkout = "../.."
)

var built, plain = bintest.Binary{Race: true}, bintest.Binary{}

func TestMain(m *testing.M) {
	defer built.Remove()
	defer plain.Remove()
	go stalls.Run(context.Background())
	m.Run()
}

func binary(t *testing.T) string { return built.Path(t) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually repeats an attempt until it has no complaint.
func eventually(t *testing.T, attempt func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		if err := attempt(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", patience, err)
		}
	}
}

// complain returns an error unless ok.
func complain(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// output runs a command that must succeed, and returns what it printed.
func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
	return string(out)
}

// optional finds a program that not every developer has. CI installs them all, and says so.
func optional(t *testing.T, name string) string {
	t.Helper()
	for _, candidate := range []string{name, "/usr/sbin/" + name} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path
		}
	}
	if os.Getenv("FRESHET_TEST_ALL") != "" {
		t.Fatalf("%s is not installed", name)
	}
	t.Skipf("%s is not installed", name)
	return ""
}

// variants runs a test once for each named value, in parallel.
func variants[T any](t *testing.T, values map[string]T, test func(*testing.T, T)) {
	t.Parallel()
	for name, value := range values {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, value)
		})
	}
}
