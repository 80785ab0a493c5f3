package sim

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// unseenRollback has no sessions, since nothing could tell them of their loss.
var unseenRollback = Scenario{"machines are rolled back, and write as much again before any probe", func(l *virtual.Loop) Setup {
	setup := busy(virtual.Pick(l, everyKind...))(l)
	setup.Clients, setup.Nodes, setup.NoScouts = 0, 1+l.IntN(4), l.Chance(0.2)
	return setup
}, func(w *World) {
	w.checker.NodesForget = true // or rather, they never knew
	shard := w.store.Shards[0]
	write := func() {
		shard.Primary.Write([]*pgmodel.Key{virtual.Pick(w.Loop, w.store.Keys...)}, func(pgmodel.Receipt) { w.counts.Writes++ })
	}
	traffic := func(d time.Duration) {
		writes := virtual.Pick(w.Loop, 0, 0.03, 0.3)
		for range d / (20 * ms) {
			if w.Chance(writes) {
				write()
			} else if w.Chance(0.1) {
				shard.Primary.WriteElsewhere()
			}
			key := virtual.Pick(w.Loop, w.store.Keys...)
			w.readOnce(w.pickNode(key), key, cache.Bounded, func(*request, cache.Answer) {})
			w.pass(w.Between(ms, 39*ms))
		}
	}
	traffic(second)
	var spared []*pgmodel.Member
	lost := w.Between(20*ms, 3*second)
	if len(shard.Members) > 1 && w.Chance(0.3) {
		// It has none of the lost log, and so follows the new one.
		spared = append(spared, shard.Members[1+w.IntN(2)])
		w.separateMember(spared[0], lost+second)
	}
	if w.Chance(0.4) {
		spared, w.membersDiffer = shard.Members[1:], true // Any that has the lost log is stuck with it.
	}
	rollBack := shard.SnapshotMachines(spared...)
	traffic(lost)
	for _, n := range w.nodes {
		w.pauseNode(n, w.Between(300*ms, 2*second))
	}
	w.pass(50 * ms)
	rollBack()
	for range 400 {
		if shard.Primary.WriteElsewhere(); w.Chance(0.01) {
			write()
		}
	}
	write()
	for _, n := range w.nodes[1:] {
		if w.Chance(0.3) {
			w.killNode(n, w.Between(0, 3*second))
		}
	}
	traffic(6 * second)
	for _, m := range spared {
		shard.Rejoin(m)
	}
	traffic(4 * second)
}}

func TestRandomRollbacksLeaveNoStaleRow(t *testing.T) {
	t.Parallel()
	keepsPromises(t, unseenRollback, 200)
}
