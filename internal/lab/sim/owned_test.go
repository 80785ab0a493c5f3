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
