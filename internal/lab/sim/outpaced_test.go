package sim

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// slowDown makes all that a node sends and hears late, as on a machine with too little CPU time. It never falls silent.
func (w *World) slowDown(n *node, by time.Duration) {
	w.network.slow[path{from: n}] = by
	for _, m := range w.store.Shards[0].Members {
		w.network.slow[path{from: n, member: m}] = by / 2
	}
}

func TestAStarvedKeeperLeavesTheWholeLimitToItsPartner(t *testing.T) {
	t.Parallel()
	calls := &crowd{clients: 10, keys: 1, perSecond: 3400}
	scarce(t, 1, 4000, func(w *World) {
		w.slowDown(w.keeper(0), 150*ms)
		w.pass(2 * second)
	}, calls)
	if calls.failed > 0 || calls.share(calls.late) > 0.05 {
		t.Error("the slow keeper held reads up")
	}
}

func TestAKeeperThatStoodAsideReturnsWhenItHasMendedOrIsNeeded(t *testing.T) {
	t.Parallel()
	play(t, quietCopies(10, 100), func(w *World) {
		w.pass(3 * second)
		slow, partner := w.keeper(0), w.keeper(1)
		rates := map[placement.NodeID]int{}
		w.network.watch = func(from, _ placement.NodeID, message protocol.Message) {
			if message.Report != nil {
				rates[from] = message.Report.Budget.Rate
			}
		}
		expect := func(when string, n *node, want int) {
			t.Helper()
			if got := rates[n.id]; got != want {
				t.Fatalf("%s, %s spends %d and not %d", when, n.id, got, want)
			}
		}
		w.pauseNode(slow, 300*ms)
		w.pass(3 * second)
		expect("after one pause", slow, 2000)

		w.slowDown(slow, 150*ms)
		w.pass(3 * second)
		w.slowDown(slow, 0)
		for range 100 {
			expect("with no offer to waste a share on", partner, 4000)
			w.pass(100 * ms)
		}
		w.pass(8 * second)
		expect("once mended", slow, 2000)

		w.slowDown(slow, 150*ms)
		w.pass(3 * second)
		expect("after a relapse", partner, 4000)
		w.cutFromMembers([]*node{partner}, w.store.Shards[0].Members, 4*second)
		w.pass(3 * second)
		expect("without its partner", slow, 4000)
		w.pass(6 * second)
		expect("with a partner that began with no share", partner, 4000)
		w.slowDown(slow, 0)
	})
}

// Such a keeper answers every poll at once, so no node finds it slow.
func TestAGuardThatIsSlowToReachItsMembersLosesItsWantsToTheOther(t *testing.T) {
	t.Parallel()
	calls := &crowd{clients: 10, keys: 1, perSecond: 1800}
	scarce(t, 1, 4000, func(w *World) {
		for _, m := range w.store.Shards[0].Members {
			w.network.slow[path{from: w.keeper(0), member: m}] = 90 * ms
		}
		w.pass(2 * second)
	}, calls)
	if calls.failed > 0 {
		t.Error("reads were refused, with permits to spare")
	}
}

func TestWantsStayWithTheirGuardWhileBothLackPermits(t *testing.T) {
	t.Parallel()
	calls, moved := &crowd{clients: 10, keys: 1, perSecond: 800}, 0
	scarce(t, 1, 400, func(w *World) {
		guards := map[string]placement.NodeID{}
		w.network.watch = func(_, to placement.NodeID, message protocol.Message) {
			if want := message.Want; want != nil && want.Wait > 0 {
				if last, asked := guards[want.Key]; asked && last != to {
					moved++
				}
				guards[want.Key] = to
			}
		}
	}, calls)
	if moved > calls.calls/10 {
		t.Errorf("%d wants moved, of %d calls", moved, calls.calls)
	}
}
