package proc

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// The test runs itself as the parent, which is killed before it has told the watchdog of its child.
func TestAChildEndsIfItsParentDiesWhileStartingIt(t *testing.T) {
	if os.Getenv("FRESHET_DYING_PARENT") != "" {
		child := exec.Command("echo", "the child ran")
		child.Stdout = os.Stdout
		t.Fatal(startWatched(child, func() {
			fmt.Println("started")
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
			select {}
		}))
	}
	parent := exec.Command(os.Args[0], "-test.run", t.Name())
	parent.Env = append(os.Environ(), "FRESHET_DYING_PARENT=1")
	output, _ := parent.Output() // It returns once the child has ended too.
	if string(output) != "started\n" {
		t.Errorf("the output is %q", output)
	}
}
