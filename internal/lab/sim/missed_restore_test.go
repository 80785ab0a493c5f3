package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// missedRestore has a failover follow a restore after some time, and keeps a node away until just after both.
// To that node, the fork lies past all that it has applied. Only the others can tell it of the restore.
func missedRestore(between time.Duration, scouts bool) Scenario {
	const pace = 10 * ms
	failover := int(between / pace)
	s := ticketHistory("a restore and a failover, while a node is away", onlyAsync, func(w *World, c *client, a, _, _ *pgmodel.Key) {
		shard, primary, successor, _ := w.firstShard()
		restore := shard.Snapshot()
		w.write(a)
		w.pass(200 * ms)
		c.readNow(a)
		away := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n != w.keeper(0) && n != w.keeper(1) })]
		w.cutFromNodes(away, true, true, w.Between(between+200*ms, between+500*ms))
		restore()
		for _, m := range shard.Members {
			m.Start()
		}
		for range 50 {
			primary.WriteElsewhere()
		}
		for i := range failover + 160 {
			if i == failover {
				w.crashMember(primary, 2*second)
				w.promote(successor, ms)
			}
			c.read(c.aside(), cache.Session, a)
			w.pass(pace)
		}
	})
	return Scenario{s.Name, func(l *virtual.Loop) Setup {
		setup := s.Setup(l)
		setup.NoScouts = !scouts
		return setup
	}, s.Play}
}

// reportsTheRestore returns the needless alarms.
func reportsTheRestore(t *testing.T, s Scenario) check.Alarms {
	t.Helper()
	failures, total := sweep(s, 1, 40, 40)
	for _, f := range failures {
		t.Errorf("seed %d: %v", f.seed, f.Violation)
	}
	if total.Lost == 0 {
		t.Error("no session was told of the restore")
	}
	return total.Needless
}

func TestANodeThatMissedARestoreAndSeesAFailoverGivesNoDiscardedRow(t *testing.T) {
	t.Parallel()
	reportsTheRestore(t, missedRestore(400*ms, false))
}

// The node finds its landmark gone. That is the restore's doing, and no evidence against the restored run.
func TestANodeThatMissedARestoreRaisesNoAlarmAboutTheRestoredRun(t *testing.T) {
	t.Parallel()
	if needless := reportsTheRestore(t, missedRestore(1500*ms, true)); needless.Sum() > 0 {
		t.Errorf("needless alarms: %v", needless)
	}
}
