package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

// publishUnder leaves a write open from before its table was published.
func (w *World) publishUnder(primary *pgmodel.Member) (open *pgmodel.Transaction) {
	for open = primary.Begin(); open == nil; open = primary.Begin() {
		w.Run(ms)
	}
	for !primary.Straddled() {
		primary.Alter(func(pgmodel.Receipt) {})
		w.pass(50 * ms)
	}
	return open
}

// The promotion ends the old writer only on that replica, whose slot then starts.
func TestASlotOnAReplicaThatIsPromotedOnTheSideDoesNotEndOldWriters(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"a slot on the side", busy(pgmodel.Async), func(w *World) {
		shard, primary, a, b := w.firstShard()
		w.pass(second)
		w.setup.Writes = 0
		open := w.publishUnder(primary)
		w.breakStreams(a, b)
		for len(a.Streams())+len(b.Streams()) == 0 {
			w.Run(ms)
		}
		source, _ := w.streamedReplica()
		// Only the slot's word gets out before the replica is rewound.
		for _, n := range w.nodes {
			w.slowQueries(n, source, 2*second, 30*ms)
		}
		w.Run(20 * ms)
		if !shard.PromoteBeside(source) {
			t.Error("the replica was not promoted")
		}
		source.ForceRecord()
		w.Run(3 * ms)
		shard.Rejoin(source)
		w.pass(6 * second)
		for !open.Commit(w.store.Keys, func(pgmodel.Receipt) {}) {
			w.Run(ms)
		}
		w.pass(3 * second)
	}}, 10)
}
