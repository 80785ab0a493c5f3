package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// Few seeds need the rule of landmarks. The search for its flaw gets the same seeds, which shows that they guard it.
const unseenRollbackSeeds = 1000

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
		spared = shard.Members[1:] // Any that has the lost log is stuck with it.
	}
	rollBack := shard.SnapshotMachines(spared...)
	traffic(lost)
	for _, n := range w.nodes {
		w.pauseNode(n, w.Between(300*ms, 2*second))
	}
	w.pass(50 * ms)
	rollBack()
	w.membersDiffer = slices.ContainsFunc(spared, (*pgmodel.Member).HasLostLog)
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
	w.After(2*choreInterval, func() { w.membersDiffer = false })
	traffic(4 * second)
}}

func TestRandomRollbacksLeaveNoStaleRow(t *testing.T) {
	t.Parallel()
	keepsPromises(t, unseenRollback, unseenRollbackSeeds)
}

// rollBackPastReplicas has the nodes apply a write that the spared replicas lack. The others are then rolled back, and write as much again.
func (w *World) rollBackPastReplicas(lag time.Duration, spared ...*pgmodel.Member) {
	shard := w.store.Shards[0]
	rollBack := shard.SnapshotMachines(spared...)
	w.checker.NodesForget = true
	w.write(w.store.Keys[0])
	w.pass(lag)
	rollBack()
	for range 100 {
		shard.Primary.WriteElsewhere()
	}
	w.write(w.store.Keys[1])
}

// streamedReplica returns the replica that a keeper streams from, and the other one.
func (w *World) streamedReplica() (streamed, other *pgmodel.Member) {
	_, _, a, b := w.firstShard()
	if len(a.Streams()) == 0 {
		return b, a
	}
	return a, b
}

func TestARollbackThatIsOverWithinASecondLeavesNoStaleRow(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"a lagging stream brings the new log first", idleQuorum, func(w *World) {
		streamed, _ := w.streamedReplica()
		w.readAround(nil, cache.Bounded, 20*ms, 8*second, func(*request, cache.Answer) {})
		w.pass(second)
		lag := w.Between(500*ms, 900*ms)
		w.separateMember(streamed, lag+ms)
		w.rollBackPastReplicas(lag, streamed)
		w.hide(w.store.Shards[0].Primary, 500*ms)
		w.pass(6 * second)
	}}, 30)
}

func TestASpotCheckFromBeforeARollbackAccusesNoEntry(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"the entry is right, and the check's fill is of the lost log", func(l *virtual.Loop) Setup {
		setup := busy(pgmodel.Undeclared)(l)
		setup.Clients, setup.Nodes, setup.NoScouts = 0, 1, true
		return setup
	}, func(w *World) {
		shard := w.store.Shards[0]
		w.readAround(nil, cache.Bounded, 20*ms, 2*second, ignore)
		w.pass(w.Between(2*second, 3*second))
		streamed, _ := w.streamedReplica()
		w.separateMember(streamed, 801*ms)
		rollBack := shard.SnapshotMachines(streamed)
		shard.Primary.Write(w.store.Keys, func(pgmodel.Receipt) { w.counts.Writes++ })
		w.pass(800 * ms)
		rollBack()
		for range 100 {
			shard.Primary.WriteElsewhere()
		}
		w.pass(3 * second)
	}}, 100)
}

func TestAScoutAheadDoesNotHideARollback(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"only the replica with no stream gets the new log", idleQuorum, func(w *World) {
		shard := w.store.Shards[0]
		streamed, _ := w.streamedReplica()
		w.readAround(nil, cache.Bounded, 20*ms, 10*second, func(*request, cache.Answer) {})
		w.pass(second)
		w.stallMember(streamed, 9*second)
		w.rollBackPastReplicas(w.Between(600*ms, 1500*ms), streamed)
		w.cutFromMembers([]*node{w.keeper(1)}, shard.Members, 7*second)
		w.pass(w.Between(200*ms, 700*ms))
		w.hide(shard.Primary, 6*second)
		w.pass(8 * second)
	}}, 30)
}

func TestAFillAheadOfTheFeedDoesNotOutliveAQuickRollback(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"the feed passes it on the new log", idleQuorum, func(w *World) {
		shard, key := w.store.Shards[0], w.store.Keys[0]
		streamed, _ := w.streamedReplica()
		w.pass(second)
		w.separateMember(streamed, 101*ms)
		w.After(30*ms, func() { w.readOnce(w.pickNode(key), key, cache.Bounded, func(*request, cache.Answer) {}) })
		w.rollBackPastReplicas(100*ms, streamed)
		w.hide(shard.Primary, 300*ms)
		w.readAround(nil, cache.Bounded, 20*ms, 5*second, func(*request, cache.Answer) {})
		w.pass(5 * second)
	}}, 30)
}

func TestAFillFromBeforeARollbackArrivesAfterTheFeedHasPassedIt(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"the primary answers last", func(l *virtual.Loop) Setup {
		setup := busy(pgmodel.Undeclared)(l)
		setup.Clients, setup.Nodes, setup.NoScouts = 0, 1, true
		return setup
	}, func(w *World) {
		shard, primary, source, _ := w.firstShard()
		if len(source.Streams()) == 0 {
			source = shard.Members[2]
		}
		lost := w.store.Keys[1:]
		readAll := func(apart time.Duration) {
			for _, key := range lost {
				w.readOnce(w.nodes[0], key, cache.Bounded, func(*request, cache.Answer) {})
				w.pass(apart)
			}
		}
		w.checker.NodesForget = true
		w.separateMember(source, 3*second)
		rollBack := shard.SnapshotMachines(source)
		primary.Write(lost, func(pgmodel.Receipt) {})
		w.pass(2 * second)
		readAll(w.network.latency / 2)
		w.pauseNode(w.nodes[0], 1500*ms)
		w.hide(primary, 1600*ms)
		w.pass(50 * ms)
		rollBack()
		for range 100 {
			primary.WriteElsewhere()
		}
		w.write(w.store.Keys[0])
		for range 5 {
			readAll(100 * ms)
		}
	}}, 120)
}
