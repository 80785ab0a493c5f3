package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

func TestReplicasBringNoLogOfARestartThatNoKeeperHasSeen(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"a restart out of sight", writing(pgmodel.Async, pgmodel.Quorum), func(w *World) {
		shard, primary, _, _ := w.firstShard()
		w.cutFromMembers(w.nodes, []*pgmodel.Member{primary}, second)
		w.pass(w.Between(0, 100*ms))
		w.crashMember(primary, 10*ms)
		w.stampede(shard, 200*ms)
		w.pass(5 * second)
	}}, 40)
}

func TestRestartsGiveNoAlarmEvenToTokensWithNoRecord(t *testing.T) {
	t.Parallel()
	// About three seeds in 100 show the bug.
	rarity{first: 1, seeds: 100, limit: 12}.check(t, "U302", Scenario{"runs last only moments", writing(pgmodel.Async), func(w *World) {
		_, primary, _, _ := w.firstShard()
		w.cutFromMembers(w.nodes, []*pgmodel.Member{primary}, second)
		for range 10 {
			w.crashMember(primary, 40*ms)
			w.pass(50 * ms)
		}
		w.pass(5 * second)
	}}, falseLoss)
}
