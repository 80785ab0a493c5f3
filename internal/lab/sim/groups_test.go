package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/placement"
)

// fullCopies has enough nodes for all to differ from two.
func fullCopies(l *virtual.Loop) Setup {
	setup := randomSetup(l)
	setup.Nodes, setup.Copies = virtual.Pick(l, 3, 4, 6), placement.All
	return setup
}

func TestRandomFaultsWithFullCopies(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"full copies", fullCopies, Random.Play}, 300)
}

var changingCopies = Scenario{"changing copies", fullCopies, func(w *World) {
	for range 6 {
		w.After(w.Between(0, 5*second), func() {
			plan := &w.membership.plan
			plan.Now, plan.Target = plan.Target, virtual.Pick(w.Loop, placement.Pair, 3, placement.All)
			w.announce()
		})
	}
	Random.Play(w)
}}

func TestRandomFaultsWhileCopiesChange(t *testing.T) {
	t.Parallel()
	keepsPromises(t, changingCopies, 200)
}
