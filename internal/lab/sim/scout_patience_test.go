package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

func TestAShardRecoversInTimeFromAFrozenSourceAndASilentScout(t *testing.T) {
	t.Parallel()
	expectBroken(t, "scout-patience", Scenario{"one node", func(l *virtual.Loop) Setup {
		setup := writing(pgmodel.Async)(l)
		setup.Nodes, setup.NoScouts, setup.SteadyScouts, setup.ScoutDelay = 1, false, true, 20*second
		return setup
	}, func(w *World) {
		w.pass(2 * second)
		source, _ := w.streamedReplica()
		source.Pause()
		defer source.Resume()
		w.pass(2 * second)
		w.await(recoveryTime-2*second, w.unhealthy)
	}}, symptom{check.Recovery, "no fresh horizon"})
}
