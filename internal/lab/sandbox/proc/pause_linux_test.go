package proc

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// A signal does not cut short a fork that has begun. This parent is large, so it spends much of its time in one.
const forker = `$pad = "x" x 2e8; while (1) { $child = fork or sleep 1000; kill 9, $child; wait }`

func TestNoChildEscapesAPause(t *testing.T) {
	p, err := Start(exec.Command("perl", "-e", forker), filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Kill()
	for paused := 0; paused < 20; p.Resume() {
		children(p.PID()) // It runs on meanwhile.
		p.Pause()
		if err := unix.Waitid(unix.P_PID, p.PID(), new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT, nil); err != nil {
			t.Fatal(err)
		}
		for _, child := range children(p.PID()) {
			if paused++; !slices.Contains(p.frozen, child) {
				t.Fatalf("process %d was left running", child)
			}
		}
	}
}
