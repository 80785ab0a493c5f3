//go:build !linux

package proc

import (
	"os/exec"
	"strconv"
)

// children lists the direct children of a process.
func children(parent int) []int {
	out, _ := exec.Command("pgrep", "-P", strconv.Itoa(parent)).Output() // fails when there are none
	return parsePIDs(out)
}

// adoptOrphans leaves orphans to the system, which reaps them.
func adoptOrphans() {}

// awaitStop relies on the time that children takes to start pgrep.
func awaitStop(int) {}
