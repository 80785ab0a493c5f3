package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
)

// hideACopy puts a copy of the running shard in its place, while the nodes run and reach no member. The sessions' tokens have
// no record. The copy takes no cached write, passes them, and then ends its run as it is told.
func (w *World) hideACopy(end func(*pgmodel.Shard)) {
	shard := w.store.Shards[0]
	w.pass(w.Between(0, 2*second))
	w.setup.Writes = 0
	w.pass(100 * ms)
	restore := shard.Snapshot()
	w.readPastTheRecords()
	w.cutFromMembers(w.nodes, shard.Members, w.Between(300*ms, 3*second))
	restore()
	for _, m := range shard.Members {
		m.Start()
	}
	for range virtual.Pick(w.Loop, 20, 1000) {
		shard.Primary.WriteElsewhere()
	}
	w.pass(100 * ms)
	end(shard)
	// Sessions may return in the very moment in which the nodes hear of the new run.
	w.pass(virtual.Pick(w.Loop, 0, 4*second))
	w.resumeSessions()
	w.pass(3 * second)
}

// lookbacks are losses that only the physical log shows.
var lookbacks = []history{
	{rule: flaw.Lookback, breaks: ownWrites, Scenario: Scenario{"a copy passes the tokens out of reach and crashes", writing(everyKind...), func(w *World) {
		w.hideACopy(func(shard *pgmodel.Shard) { w.crashMember(shard.Primary, 10*ms) })
	}}},
	{rule: flaw.Lookback, breaks: ownWrites, Scenario: Scenario{"a copy passes the tokens out of reach and fails over", writing(pgmodel.Async, pgmodel.Quorum), func(w *World) {
		w.hideACopy(func(shard *pgmodel.Shard) {
			w.crashMember(shard.Primary, second)
			w.failOver(shard, true, 0, second)
		})
	}}},
}

func TestLookbacks(t *testing.T) {
	t.Parallel()
	for _, h := range lookbacks {
		t.Run(h.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, h.Scenario, 50)
		})
	}
}
