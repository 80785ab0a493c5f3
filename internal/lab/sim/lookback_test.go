package sim

import (
	"testing"
	"time"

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
	{rule: flaw.Lookback, breaks: ownWrites, Scenario: Scenario{"a primary is rolled back, and its replicas are not", onlyReaders, func(w *World) {
		shard := w.store.Shards[0]
		w.membersDiffer = true
		w.hideARollback(shard.Members[1:]...)
		for _, m := range shard.Members {
			shard.Rejoin(m)
		}
		w.pass(4 * second)
	}}},
	{rule: flaw.Rollback, breaks: ownWrites, Scenario: Scenario{"machines are rolled back twice", onlyReaders, func(w *World) {
		w.hideARollback()
		w.hideARollback()
	}}},
}

// hideARollback rolls all but the spared machines back with their memory, while the nodes cannot reach the primary. Its log passes the sessions' tokens.
func (w *World) hideARollback(spared ...*pgmodel.Member) {
	shard := w.store.Shards[0]
	w.writeUnrecorded(w.Between(100*ms, 2*second))
	rollBack := shard.SnapshotMachines(spared...)
	w.readPastTheRecords()
	w.hide(shard.Primary, w.Between(second, 3*second))
	w.pass(100 * ms)
	rollBack()
	for range 1000 {
		shard.Primary.WriteElsewhere()
	}
	w.pass(virtual.Pick(w.Loop, 900*ms, 4*second))
	w.resumeSessions()
	w.writeUnrecorded(4 * second)
}

// writeUnrecorded has a writer with no session change rows for a while.
func (w *World) writeUnrecorded(d time.Duration) {
	for range d / (50 * ms) {
		w.store.Shards[0].Primary.Write([]*pgmodel.Key{virtual.Pick(w.Loop, w.store.Keys...)}, func(pgmodel.Receipt) { w.counts.Writes++ })
		w.pass(50 * ms)
	}
}

// onlyReaders is for rollbacks, after which a writer gets LOST even for what has survived.
func onlyReaders(l *virtual.Loop) Setup {
	setup := busy(virtual.Pick(l, everyKind...))(l)
	setup.Writes = 0
	return setup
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
