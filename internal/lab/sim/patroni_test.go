package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
)

func managed(kind pgmodel.Kind) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := busy(kind)(l)
		setup.Patroni, setup.Registered = true, true
		return setup
	}
}

// promoteUnseen promotes a replica that no node can reach, and leaves the old primary running.
func (w *World) promoteUnseen(m *pgmodel.Member) {
	w.cutFromMembers(w.nodes, []*pgmodel.Member{m}, 4*second)
	m.Shard().Promote(m, false)
	w.last(4*second, func() { w.promoted(m, 0) }, "%s is promoted unseen", m.Name)
}

var patroniHistories = []history{
	{rule: flaw.Claimant, breaks: stale, Scenario: Scenario{"a member takes the key, loses it, and is promoted after all", managed(pgmodel.Async), func(w *World) {
		shard, primary, a, _ := w.firstShard()
		w.pass(second)
		shard.Patroni.Take(a)
		shard.Patroni.Take(primary)
		w.pass(w.Between(0, 2*second))
		w.promoteUnseen(a)
	}}},
	{rule: flaw.LookBack, breaks: stale, Scenario: Scenario{"every keeper starts after a member took the key and lost it", managed(pgmodel.Async), func(w *World) {
		shard, primary, a, _ := w.firstShard()
		for _, n := range w.nodes {
			w.killNode(n, 100*ms)
		}
		shard.Patroni.Take(a)
		shard.Patroni.Take(primary)
		w.pass(w.Between(second, 3*second))
		w.promoteUnseen(a)
	}}},
	{rule: flaw.Pause, breaks: stale, Scenario: Scenario{"an operator promotes during a short pause", managed(pgmodel.Async), func(w *World) {
		shard, _, a, _ := w.firstShard()
		w.pass(second)
		shard.Patroni.Pause(true)
		w.pass(w.Between(0, virtual.Pick(w.Loop, ms, 2*second)))
		w.promoteUnseen(a)
		shard.Patroni.Pause(false)
	}}},
}

func TestPatroniHistories(t *testing.T) {
	t.Parallel()
	others := []history{
		{Scenario: Scenario{"the old primary retakes the key", managed(pgmodel.Async), func(w *World) {
			shard, primary, a, _ := w.firstShard()
			w.pass(second)
			w.promoteUnseen(a)
			shard.Patroni.Take(primary)
		}}},
		{Scenario: Scenario{"the key cannot be read", managed(pgmodel.Async), func(w *World) {
			_, _, a, _ := w.firstShard()
			w.pass(second)
			for _, n := range w.nodes {
				n.etcd.Shut()
				w.After(4*second, n.etcd.Open)
			}
			w.promoteUnseen(a)
		}}},
		{Scenario: Scenario{"the keepers start after an unseen promotion", managed(pgmodel.Async), func(w *World) {
			shard, primary, a, _ := w.firstShard()
			w.promoteUnseen(a)
			shard.Patroni.Take(primary)
			for _, n := range w.nodes {
				w.killNode(n, 100*ms)
				w.pass(w.Between(0, second))
			}
		}}},
	}
	for _, h := range slices.Concat(patroniHistories, others) {
		t.Run(h.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, h.Scenario, 20)
		})
	}
}

// managedRandom adds the ways in which Patroni's key can mislead to random faults of members.
var managedRandom = Scenario{Name: "managed", Setup: func(l *virtual.Loop) Setup {
	setup := randomSetup(l)
	setup.Patroni, setup.NeverPrimary = l.Chance(0.8), l.Chance(0.3)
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
	if w.setup.Patroni {
		kinds = append(kinds,
			func(_ *World, t target) { t.shard.Patroni.Take(t.member) },
			func(_ *World, t target) { t.shard.Patroni.Expire() },
			func(w *World, t target) {
				t.shard.Patroni.Pause(true)
				w.last(t.d, func() { t.shard.Patroni.Pause(false) }, "shard %d's Patroni is paused", t.shard.Number)
			})
	}
	w.playFaults(kinds, virtual.Pick(w.Loop, 300*ms, second), 5*second)
}}

func TestRandomFaultsUnderPatroni(t *testing.T) {
	t.Parallel()
	keepsPromises(t, managedRandom, 200)
}

// servesFor fails a run in which some node lacks a fresh horizon or a guard at any time in a while.
func (w *World) servesFor(d time.Duration) {
	for end := w.Now() + d; w.Now() < end && w.checker.Violation == nil; w.pass(100 * ms) {
		for _, n := range w.nodes {
			if p := n.process; !p.cache.Serving(p.now()) {
				w.checker.Failf(check.Recovery, "%s does not serve: %q", n.id, p.cache.Status(p.now())[0].Problems)
			}
		}
	}
}

func TestAReplicaThatCannotHaveBeenPromotedIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	for name, patroni := range map[string]bool{"under Patroni": true, "never primary": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, Scenario{"a replica stops", func(l *virtual.Loop) Setup {
				setup := managed(pgmodel.Async)(l)
				setup.Patroni, setup.NeverPrimary = patroni, !patroni
				return setup
			}, func(w *World) {
				_, _, _, b := w.firstShard()
				w.pass(second)
				virtual.Pick(w.Loop, w.crashMember, w.pauseMember)(b, 20*second)
				w.servesFor(4 * second)
				// Keepers that start during the outage never see the replica.
				for _, n := range w.nodes {
					w.killNode(n, 100*ms)
					w.pass(4 * second)
				}
				w.servesFor(3 * second)
			}}, 10)
		})
	}
}

// promoteAlone fails over as Patroni's strict mode does, and has the other replica follow only after a while.
func (w *World) promoteAlone(d time.Duration) (heir *pgmodel.Member) {
	shard, primary, _, _ := w.firstShard()
	w.crashMember(primary, d+2*second)
	w.pass(500 * ms)
	shard.AcceptAnyStandby()
	for heir == nil || !shard.Promote(heir, true) {
		heir = virtual.Pick(w.Loop, shard.Members...)
	}
	w.last(d, func() { w.promoted(heir, 0) }, "%s is promoted, and no replica follows it", heir.Name)
	w.After(d+second, shard.NameMembers)
	return heir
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
	if t.Logf("%d of %d reads were hits", hits, seeds*reads); hits < seeds*reads*2/3 {
		t.Fail()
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

func TestRandomFaultsAfterAnUnevenCrash(t *testing.T) {
	keepsPromises(t, Scenario{"uneven", busy(pgmodel.Quorum), func(w *World) {
		w.pass(second)
		w.crashUneven(w.Between(second, 4*second))
		w.failOver(w.store.Shards[0], w.Chance(0.5), w.Between(0, 3*second), w.span())
		kinds := slices.Clone(faultKinds)
		w.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		w.playFaults(kinds[:virtual.Pick(w.Loop, 1, 3, 8)], virtual.Pick(w.Loop, 300*ms, 2*second), 4*second)
	}}, 200)
}

// alteredAlone has a replica that only one keeper reaches follow first, and show a change before the primary does.
var alteredAlone = Scenario{"the catalog changes on a primary that seems alone", func(l *virtual.Loop) Setup {
	setup := reading(pgmodel.Quorum)(l)
	setup.Patroni, setup.Registered = true, true
	return setup
}, func(w *World) {
	shard, _, a, b := w.firstShard()
	w.pass(second)
	other := a
	if w.promoteAlone(5*second) == a {
		other = b
	}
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

func TestPatronisFailoverNeedsNoWordFromTheOldPrimary(t *testing.T) {
	t.Parallel()
	for _, kind := range []pgmodel.Kind{pgmodel.Quorum, pgmodel.Async} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, Scenario{"the primary dies", managed(kind), func(w *World) {
				shard, primary, _, _ := w.firstShard()
				w.pass(second)
				w.crashMember(primary, 6*second)
				w.pass(500 * ms)
				if kind.Synchronous() {
					shard.AcceptAnyStandby()
				}
				var heir *pgmodel.Member
				for heir == nil || !shard.Promote(heir, true) {
					heir = virtual.Pick(w.Loop, shard.Members...)
				}
				for _, m := range shard.Members {
					shard.Repoint(m)
				}
				w.pass(500 * ms)
				w.servesFor(4 * second)
				w.After(1100*ms, func() { shard.Rejoin(primary) })
				w.pass(2 * second)
			}}, 20)
		})
	}
}
