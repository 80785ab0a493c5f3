package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/stall"
)

const (
	// harmfulStall may cost a shard its guard, whose lock lasts a second. The nodes then refuse misses, as they must.
	harmfulStall = 300 * time.Millisecond
	// stallAftermath is how long such refusals may go on.
	stallAftermath = 12 * time.Second
)

var (
	testsBegan = time.Now()
	// stalls are those of the tests' own process, which no node can cause.
	stalls = stall.NewRecorder(sinceTestsBegan)
)

func sinceTestsBegan() time.Duration { return time.Since(testsBegan) }

// machineStalled reports whether a stall can explain a refusal now.
func machineStalled() bool {
	return slices.ContainsFunc(stalls.Stalls(), func(s stall.Stall) bool {
		return s.To-s.From >= harmfulStall && sinceTestsBegan()-s.To < stallAftermath
	})
}

// refusalCheck fails the test if a strict read is refused within the bound, unless a stall can explain that.
type refusalCheck func(c *tier, key, want string)

// undisturbed passes only if the scenario runs through with no refusal. A refusal after a stall proves nothing either way:
// that try goes on for the sake of its other checks, and then the scenario starts anew. Any other failure ends the test.
func undisturbed(t *testing.T, scenario func(*testing.T, refusalCheck)) {
	t.Helper()
	const tries = 3
	for try := 1; try <= tries; try++ {
		disturbed := false
		neverRefuses := func(c *tier, key, want string) {
			c.Helper()
			eventually(c.T, func() error {
				refusal := c.firstRefusal(key, want)
				if refusal != nil && !machineStalled() {
					c.Fatal(refusal)
				} else if refusal != nil {
					c.Logf("after a stall of this machine: %v", refusal)
					disturbed = true
				}
				return refusal
			})
		}
		if !t.Run(fmt.Sprint("try ", try), func(t *testing.T) { scenario(t, neverRefuses) }) || !disturbed {
			return
		}
	}
	t.Errorf("in each of %d tries, a read was refused after a stall of this machine", tries)
}
