package sim

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
)

// stallMigration rewrites every row, by a commit that shows long after its flush.
func (w *World) stallMigration(shard *pgmodel.Shard, stall time.Duration) {
	c := virtual.Pick(w.Loop, w.clients...)
	if shard.Primary.AlterAndStall(stall, func(receipt pgmodel.Receipt) { c.committed(receipt, false) }) {
		w.begin("shard %d's table is rewritten, and that stalls for %v", shard.Number, stall)()
	}
}

// glancing has clients that fill a lot, mostly for snapshots, and write so seldom that the log mostly ends at a migration.
func glancing(kind pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		s := together(evicting(kind))(l)
		s.Writes, s.OriginLimit = 0.005, 2000
		return s
	}
}

// listAlone leaves only the primary among a shard's members, and listAll puts the others back.
func listAlone(shard *pgmodel.Shard) change {
	return func(spec *config.Shard) { spec.Members = []config.Member{shard.Primary.Spec()} }
}

func listAll(shard *pgmodel.Shard) change {
	return func(spec *config.Shard) {
		spec.Members = nil
		for _, m := range shard.Members {
			spec.Members = append(spec.Members, m.Spec())
		}
	}
}

// migrateWhileListsDiffer changes the members, of which one keeper hears late.
func (w *World) migrateWhileListsDiffer(shard *pgmodel.Shard, edit change) {
	slow := w.keeper(w.IntN(2))
	slow.watchDelay = 4 * second
	w.insist(shard, edit, func() { slow.watchDelay = 0 })
	w.pass(1500 * ms)
	for range 5 {
		w.stallMigration(shard, 300*ms)
		w.pass(50 * ms)
		shard.Primary.WriteBesideDDL()
		w.pass(500 * ms)
	}
}

// movingToALateStandby has a lone address move to one that was cut off for long. The primary does not list a hidden one.
func movingToALateStandby(hidden bool) Scenario {
	return Scenario{"an address moves to a standby that was cut off for long", func(l *virtual.Loop) Setup {
		setup := busy(pgmodel.Async)(l)
		setup.Endpoint, setup.Keys, setup.Writes = true, 4, 0.1
		return setup
	}, func(w *World) {
		shard, primary, a, b := w.firstShard()
		a.Hidden, b.Hidden = hidden, hidden
		w.pass(second)
		cutOff := virtual.Pick(w.Loop, w.separateMember, w.stallMember)
		cutOff(a, 5*second)
		cutOff(b, 5*second)
		w.pass(second)
		w.setup.Writes = 0
		w.pass(3500 * ms)
		w.crashMember(primary, 3*second)
		w.failOver(shard, false, 10*ms, second)
		w.pass(3 * second)
	}}
}

// stallingAStraddler has a write from before its table was published show long after its flush, with no other write after it.
func stallingAStraddler(kind pgmodel.Kind) Scenario {
	return Scenario{"a commit that the stream lacks stalls", reading(kind), func(w *World) {
		shard := w.store.Shards[0]
		w.pass(second)
		w.setup.Writes = 0
		w.pass(100 * ms)
		open := shard.Primary.Begin()
		if open == nil {
			return
		}
		for !shard.Primary.Straddled() {
			w.rewriteTable(shard, false)
			w.pass(100 * ms)
		}
		w.pass(second)
		c := virtual.Pick(w.Loop, w.clients...)
		open.CommitAndStall(w.store.Keys, 1500*ms, func(receipt pgmodel.Receipt) { c.committed(receipt, false) })
		if kind != pgmodel.Solo {
			// The replicas are seen to show it, and then only the primary is left to read.
			w.pass(500 * ms)
			w.cutFromMembers(w.nodes, shard.Members[1:], 3*second)
		}
		w.pass(4 * second)
		w.setup.Writes = 0.05
		w.pass(second)
	}}
}

var (
	backwards     = []check.Promise{check.ReadYourWrites, check.StrictReads}
	tornOrBack    = append([]check.Promise{check.Snapshots, check.CausalReads}, backwards...)
	loneHistories = []history{
		{rule: flaw.FillCatalog, breaks: torn, Scenario: Scenario{"another table is written while a migration stalls", glancing(pgmodel.Solo), func(w *World) {
			shard := w.store.Shards[0]
			for range 8 {
				w.stallMigration(shard, 200*ms)
				w.pass(50 * ms)
				shard.Primary.WriteBesideDDL()
				w.pass(400 * ms)
			}
		}}},
		{rule: flaw.SettleHidden, breaks: backwards, Scenario: Scenario{"a migration stalls for longer than the staleness bound", reading(pgmodel.Solo), func(w *World) {
			w.pass(second)
			w.stallMigration(w.store.Shards[0], 3*second)
			w.pass(3*second - 20*ms)
			w.cutFromNodes(virtual.Pick(w.Loop, w.nodes...), true, false, second)
			w.pass(2 * second)
		}}},
		{rule: flaw.FormerReplicas, breaks: tornOrBack, Scenario: Scenario{"one keeper still reads the removed replicas", glancing(pgmodel.Async), func(w *World) {
			shard := w.store.Shards[0]
			w.pass(second)
			w.migrateWhileListsDiffer(shard, listAlone(shard))
		}}},
		{rule: flaw.FormerLone, breaks: tornOrBack, Scenario: Scenario{"one keeper has yet to hear of the first replicas", glancing(pgmodel.Async), func(w *World) {
			shard := w.store.Shards[0]
			w.insist(shard, listAlone(shard), func() {})
			w.pass(7 * second)
			w.migrateWhileListsDiffer(shard, listAll(shard))
		}}},
		{rule: flaw.AheadOfLone, breaks: tornOrBack, Scenario: Scenario{"commits stall while one keeper has yet to hear of the first replicas", evicting(pgmodel.Async), func(w *World) {
			shard := w.store.Shards[0]
			w.insist(shard, listAlone(shard), func() {})
			w.pass(10 * second)
			slow := w.keeper(1)
			slow.watchDelay = virtual.Pick(w.Loop, 0, 2*second)
			w.insist(shard, listAll(shard), func() { slow.watchDelay = 0 })
			w.pass(second)
			w.delay("showing", &shard.ShowDelay, 600*ms, 4*second)
			w.pass(5 * second)
		}}},
		{rule: flaw.HiddenStraddle, breaks: stale, Scenario: stallingAStraddler(pgmodel.Solo)},
		{rule: flaw.UnseenStandby, breaks: ownWrites, Scenario: movingToALateStandby(false)},
	}
)

func TestHistoriesOfALonePrimary(t *testing.T) {
	t.Parallel()
	for _, h := range loneHistories {
		t.Run(h.Name, func(t *testing.T) { keepsPromises(t, h.Scenario, 12) })
	}
}

func TestAPrimaryIsNotTakenToShowAnUnstreamedCommitThatItsReplicasDo(t *testing.T) {
	t.Parallel()
	keepsPromises(t, stallingAStraddler(pgmodel.Async), 12)
}

func TestAFailoverToAStandbyThatThePrimaryNeverShowedIsReported(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "unseen-standby", brokenBy(t, movingToALateStandby(true), silentLoss))
}
