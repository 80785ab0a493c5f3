package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

func TestAWriteOnATwinIsLostThoughThePrimaryHasRestarted(t *testing.T) {
	t.Parallel()
	keepsPromises(t, restartBesideATwin(func(*World, *pgmodel.Member) {}), 30)
}

// A token names no fork, so to its reader that server is a twin too.
func TestAWriteOnALaterForkWithTheSameNumberIsLostThoughThePrimaryHasRestarted(t *testing.T) {
	t.Parallel()
	keepsPromises(t, restartBesideATwin(func(w *World, twin *pgmodel.Member) {
		w.separateMember(twin, 3*second)
		twin.WriteElsewhere()
	}), 30)
}

func restartBesideATwin(beforeItsCrash func(w *World, twin *pgmodel.Member)) Scenario {
	return Scenario{"twins, and then a restart", watched, func(w *World) {
		_, twin, successor, _ := w.firstShard()
		w.pass(second)
		w.quiet = true
		w.pass(200 * ms)
		beforeItsCrash(w, twin)
		w.failOverToTwins(200*ms, 2200*ms)
		w.pass(second)
		// Nodes miss the end of the successor's run, so another of its runs could have written there.
		w.hide(successor, 500*ms)
		w.pass(100 * ms)
		pad := func(m *pgmodel.Member, writes int) {
			for range writes {
				m.Write(w.store.Keys[1:2], func(pgmodel.Receipt) {})
			}
		}
		pad(twin, 5)
		pad(successor, 20)
		twin.Write(w.store.Keys[:1], func(receipt pgmodel.Receipt) { w.clients[0].committed(receipt, true) })
		w.pass(300 * ms)
		w.crashMember(successor, 100*ms)
		w.pass(2 * second)
		c := w.clients[0]
		c.read(c.begin(true), cache.Session, w.store.Keys[0])
		w.pass(second)
		w.rouseClients()
	}}
}

func TestKeepersThatDifferOnAPromotionMakeNoRestoreOfARestart(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"a restart, and then a failover", twoNodes(pgmodel.Quorum), func(w *World) {
		shard, primary, _, _ := w.firstShard()
		w.pass(second)
		w.hide(primary, w.Between(500*ms, 1200*ms))
		w.crashMember(primary, 50*ms)
		w.pass(second)
		w.stopEtcd(w.Between(0, 500*ms))
		w.cutFromMembers(w.nodes[:1], shard.Members[2:], second)
		w.failOver(shard, true, 0, 2*second)
	}}, 100)
}
