package e2e

import (
	"slices"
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

// neverRefuses fails if a strict read is refused within the bound. If the machine has stalled, the bound begins again.
func (c *tier) neverRefuses(key, want string) {
	c.Helper()
	eventually(c.T, func() error {
		refusal := c.firstRefusal(key, want)
		if refusal != nil && !machineStalled() {
			c.Fatal(refusal)
		} else if refusal != nil {
			c.Logf("after a stall of this machine: %v", refusal)
		}
		return refusal
	})
}
