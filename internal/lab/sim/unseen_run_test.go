package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// With no interlock, a primary takes writes and is replaced before any node has reached it. Its writers' tokens that
// have no record then look like those of a run whose older copy was restored and promoted.
var unseenRun = Scenario{"a primary comes and goes out of reach", func(l *virtual.Loop) Setup {
	setup := busy(pgmodel.Quorum)(l)
	setup.InterlockOff, setup.Writes = true, 0.2
	return setup
}, func(w *World) {
	shard, _, first, next := w.firstShard()
	w.pass(second)
	w.hide(first, 4*second)
	if !shard.Promote(first, false) {
		return
	}
	w.promoted(first, 0)
	for range 1500 {
		first.WriteElsewhere() // A commit that is not the log's last gets no record.
		w.pass(ms)
	}
	w.quiet = true
	w.pass(second)
	if shard.Promote(next, false) {
		w.promoted(next, 0)
	}
	w.rouseClients()
	w.pass(3 * second)
}}

func TestARunThatNoNodeReachedLosesNothing(t *testing.T) {
	t.Parallel()
	expectBroken(t, "U302", unseenRun, falseLoss)
}
