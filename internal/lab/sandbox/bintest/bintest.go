// Package bintest builds the freshet command for the tests that run it.
package bintest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
)

// Binary is built when a test first asks for it.
type Binary struct {
	// Tags are the build tags, separated by commas.
	Tags string
	// Overlay, if set, is a file for go build's flag of that name, which replaces some of the source.
	Overlay string
	// Race builds it with the race detector if the tests have that. Remove then panics after a race.
	Race bool

	once sync.Once
	dir  string
	err  error
}

// Path returns where the binary is.
func (b *Binary) Path(t testing.TB) string {
	t.Helper()
	b.once.Do(func() { b.err = b.build() })
	if b.err != nil {
		t.Fatal(b.err)
	}
	return filepath.Join(b.dir, "freshet")
}

// RaceDetector reports whether the tests were built with it.
func RaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func (b *Binary) build() (err error) {
	if b.dir, err = os.MkdirTemp("", "freshet-build-"); err != nil {
		return err
	}
	race := b.Race && RaceDetector()
	if race {
		// By default the detector holds up each exit for a second, even that of a command that only prints.
		if err := os.Setenv("GORACE", "atexit_sleep_ms=0 log_path="+filepath.Join(b.dir, "race")); err != nil {
			return err
		}
	}
	cmd := exec.Command("go", "build", fmt.Sprint("-race=", race), "-tags", b.Tags, "-overlay", b.Overlay, "-o", b.dir, "github.com/freshet/freshet/cmd/freshet")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("build freshet: %w: %s", err, out)
	}
	return nil
}

// Remove deletes the binary. TestMain calls it once the tests have ended.
func (b *Binary) Remove() {
	defer os.RemoveAll(b.dir)
	if reports, _ := filepath.Glob(filepath.Join(b.dir, "race.*")); b.dir != "" && len(reports) > 0 {
		report, _ := os.ReadFile(reports[0])
		panic(fmt.Sprintf("%d freshet processes had a data race:\n%s", len(reports), report))
	}
}
