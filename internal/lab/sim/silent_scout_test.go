package sim

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

func TestAScoutThatNeverStartsDoesNotHoldUpARecoveryFromLateDecoding(t *testing.T) {
	t.Parallel()
	setup := func(l *virtual.Loop) Setup {
		setup := watched(l)
		setup.NoScouts, setup.ScoutDelay = false, time.Minute
		return setup
	}
	keepsPromises(t, Scenario{"a gap under late decoding", setup, func(w *World) {
		shard, _, _, _ := w.firstShard()
		w.pass(2 * second)
		w.delay("decoding", &shard.StreamDelay, 4*second, 5*second)
		w.pass(second)
		w.breakStreams(shard.Members...)
	}}, 20)
}
