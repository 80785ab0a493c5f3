package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

func managed(kind pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := busy(kind)(l)
		setup.Registered = true
		return setup
	}
}

func TestRandomFaultsBesideAPromotionThatNoNodeSees(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{Name: "unseen", Setup: func(l *virtual.Loop) Setup {
		setup := randomSetup(l)
		for i := range setup.Shards {
			setup.Shards[i] = virtual.Pick(l, pgmodel.Async, pgmodel.Async, pgmodel.Undeclared, pgmodel.Wildcard, pgmodel.Quorum)
		}
		return setup
	}, Play: func(w *World) {
		kinds := slices.Concat(memberFaults, nodeFaults, networkFaults)
		w.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		kinds = append(kinds[:6], func(w *World, t target) {
			w.cutFromMembers(w.nodes, []*pgmodel.Member{t.member}, second+t.d)
			w.failOver(t.shard, false, w.Between(0, second), w.span())
		})
		w.playFaults(kinds, virtual.Pick(w.Loop, 300*ms, second), 5*second)
	}}, 200)
}

// promoteAlone fails over as Patroni's strict mode does, and has the other replica follow only after a while.
func (w *World) promoteAlone(d time.Duration) (successor *pgmodel.Member) {
	shard, primary, _, _ := w.firstShard()
	w.crashMember(primary, d+2*second)
	w.pass(500 * ms)
	shard.AcceptAnyStandby()
	for successor == nil || !shard.Promote(successor, true) {
		successor = virtual.Pick(w.Loop, shard.Members...)
	}
	w.last(d, func() { w.promoted(successor, 0) }, "%s is promoted, and no replica follows it", successor.Name)
	w.After(d+second, shard.NameMembers)
	return successor
}

func TestUnchangedKeysStayHitsUntilAReplicaFollowsTheNewPrimary(t *testing.T) {
	t.Parallel()
	const seeds, reads = 20, 12
	var hits int
	for seed := range uint64(seeds) {
		result := Scenario{Setup: func(l *virtual.Loop) Setup {
			setup := managed(pgmodel.Quorum)(l)
			setup.Clients = 0
			return setup
		}, Play: func(w *World) {
			quiet, written := w.store.Keys[0], w.store.Keys[1]
			w.readOnce(w.pickNode(quiet), quiet, cache.Bounded, ignore)
			w.pass(second)
			w.promoteAlone(15*second).Write([]*pgmodel.Key{written}, func(pgmodel.Receipt) {})
			if seed%2 == 0 {
				w.breakStreams(w.store.Shards[0].Members...)
			}
			w.pass(2 * second)
			for range reads {
				w.pass(second)
				if n := w.pickNode(quiet); n.process.cache.Try(&cache.Read{Key: []byte(quiet.Name), Arrived: n.process.now()}, new(cache.Answer)) {
					hits++
				}
			}
			w.pass(4 * second)
		}}.Run(seed, nil)
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
	// Without a scout there would be none. Some of the model's are refused, break, or are too slow.
	if hits < seeds*reads*2/3 {
		t.Errorf("%d of %d reads were hits", hits, seeds*reads)
	}
}

// crashUneven kills the primary when its last write has reached only the replica that is not streamed from.
func (w *World) crashUneven(d time.Duration) {
	_, primary, source, other := w.firstShard()
	if len(source.Streams()) == 0 {
		source = other
	}
	w.pauseMember(source, 60*ms)
	primary.Write([]*pgmodel.Key{w.store.Keys[1]}, func(pgmodel.Receipt) {})
	w.pass(50 * ms)
	w.crashMember(primary, d)
}

func TestUnchangedKeysStayHitsWhenTheOtherReplicaHasTheLastCommit(t *testing.T) {
	t.Parallel()
	const seeds = 20
	var hits int
	for seed := range uint64(seeds) {
		result := Scenario{Setup: func(l *virtual.Loop) Setup {
			setup := busy(pgmodel.Quorum)(l)
			setup.Clients = 0
			return setup
		}, Play: func(w *World) {
			quiet := w.store.Keys[0]
			w.readOnce(w.pickNode(quiet), quiet, cache.Bounded, ignore)
			w.pass(2 * second)
			w.crashUneven(5 * second)
			if seed%2 == 0 {
				w.breakStreams(w.store.Shards[0].Members...)
			}
			w.pass(4 * second)
			if n := w.pickNode(quiet); n.process.cache.Try(&cache.Read{Key: []byte(quiet.Name), Arrived: n.process.now()}, new(cache.Answer)) {
				hits++
			}
		}}.Run(seed, nil)
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
	if t.Logf("%d of %d reads were hits", hits, seeds); hits < seeds*2/3 {
		t.Fail()
	}
}

var uneven = Scenario{"uneven", busy(pgmodel.Quorum), func(w *World) {
	w.pass(second)
	w.crashUneven(w.Between(second, 4*second))
	w.failOver(w.store.Shards[0], w.Chance(0.5), w.Between(0, 3*second), w.span())
	kinds := slices.Clone(faultKinds)
	w.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	w.playFaults(kinds[:virtual.Pick(w.Loop, 1, 3, 8)], virtual.Pick(w.Loop, 300*ms, 2*second), 4*second)
}}

func TestRandomFaultsAfterAnUnevenCrash(t *testing.T) { keepsPromises(t, uneven, 200) }

// alteredAlone has a replica that only one keeper reaches follow first, and show a change before the primary does.
var alteredAlone = Scenario{"the catalog changes on a primary that seems alone", func(l *virtual.Loop) Setup {
	setup := reading(pgmodel.Quorum)(l)
	setup.Registered = true
	return setup
}, func(w *World) {
	shard, old, a, b := w.firstShard()
	w.pass(second)
	other := a
	if w.promoteAlone(5*second) == a {
		other = b
	}
	// With the old primary out of the quorum and answering, a proof can do without the other replica.
	old.Start()
	shard.Await(a, b)
	w.markOut(old, 7*second)
	w.pass(500 * ms)
	w.cutFromMembers([]*node{w.keeper(w.IntN(2))}, []*pgmodel.Member{other}, 5*second)
	w.pass(w.Between(0, 2*second))
	shard.Repoint(other)
	w.alterSlowly(shard)
}}

func TestTheCatalogChangesOnAPrimaryThatSeemsAlone(t *testing.T) {
	t.Parallel()
	keepsPromises(t, alteredAlone, 100)
}

func TestRandomFaultsWhileThePrimaryIsAlone(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"alone", managed(pgmodel.Quorum), func(w *World) {
		w.pass(second)
		w.promoteAlone(w.Between(second, 4*second))
		kinds := slices.Clone(faultKinds)
		w.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		w.playFaults(kinds[:virtual.Pick(w.Loop, 1, 3, 8)], virtual.Pick(w.Loop, 300*ms, second), 4*second)
	}}, 200)
}
