package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
)

// In these histories a member stays dead and no operator acts. Reads, misses and writes must come back all the same.

func unattended(l *virtual.Loop) Setup {
	setup := writing(pgmodel.Async, pgmodel.Async, pgmodel.Undeclared)(l)
	setup.Registered, setup.Nodes = true, virtual.Pick(l, 1, 3)
	return setup
}

// resumes demands that within a limit the primary takes writes, and every node answers a strict read, which in the end is a miss.
func (w *World) resumes(limit time.Duration) {
	end, key := w.Now()+limit, w.store.Keys[0]
	w.awaitWrites(limit)
	for _, bypassed := range []bool{false, true} {
		if bypassed {
			w.bypass(0)
			w.pass(100 * ms)
		}
		refusals := map[*node]string{}
		for _, n := range w.holders(key) {
			refusals[n] = "no answer"
		}
		w.await(end-w.Now(), func() (complaint string) {
			for _, n := range w.nodes {
				if reason := refusals[n]; reason != "" {
					complaint = fmt.Sprintf("%s refuses %s (bypassed: %t): %s", n.id, key.Name, bypassed, reason)
					w.readOnce(n, key, cache.Strict, func(_ *request, answer cache.Answer) {
						if answer.Status == cache.Found || answer.Status == cache.Absent {
							delete(refusals, n)
						} else if holders := w.holders(key); answer.Status == cache.Elsewhere && !slices.Contains(holders, n) {
							// A node has joined meanwhile, and must answer instead.
							delete(refusals, n)
							for _, holder := range holders {
								refusals[holder] = "no answer"
							}
						} else if refusals[n] != "" && answer.Reason != "" {
							refusals[n] = answer.Reason
						}
					})
				}
			}
			return complaint
		})
	}
	w.bypass()
}

// loseForGood has a member crash, freeze or vanish, and returns what brings it back.
func (w *World) loseForGood(m *pgmodel.Member) (revive func()) {
	how := w.IntN(3)
	w.logf("%s is lost (%s)", m.Name, [...]string{"crashed", "frozen", "vanished"}[how])
	switch how {
	case 0:
		m.Crash()
		return func() { m.Shard().Rejoin(m) }
	case 1:
		m.Pause()
		return func() {
			m.Shard().Rejoin(m)
			m.Resume()
		}
	}
	m.Crash()
	w.network.cuts[path{member: m}]++
	return func() {
		w.network.cuts[path{member: m}]--
		m.Shard().Rejoin(m)
	}
}

// losePrimary fails over as a manager does, and has the other replica follow.
func (w *World) losePrimary() (revive func()) {
	shard, primary, a, b := w.firstShard()
	if shard.Kind == pgmodel.Async && w.Chance(0.5) {
		w.separateMember(primary, 400*ms) // It has commits past the fork.
		w.pass(300 * ms)
	}
	revive = w.loseForGood(primary)
	w.pass(w.Between(20*ms, 2*second))
	if !shard.Promote(a, true) && !shard.Promote(b, true) {
		w.checker.Failf(check.Recovery, "no replica can be promoted")
	}
	shard.Repoint(a)
	shard.Repoint(b)
	return revive
}

func (w *World) restartNodes() {
	for _, n := range w.nodes {
		w.killNode(n, w.Between(0, 100*ms))
	}
	w.pass(100 * ms)
}

// outages are histories after which the shard stays refused, if a rule is missing.
var outages = []history{
	{Scenario: Scenario{"a replica dies", unattended, func(w *World) {
		w.pass(second)
		defer w.loseForGood(w.store.Shards[0].Members[1+w.IntN(2)])()
		w.pass(virtual.Pick(w.Loop, 0, 4*second))
		w.resumes(1500 * ms)
	}}},
	{rule: flaw.Dismiss, breaks: []check.Promise{check.Recovery}, Scenario: Scenario{"the primary dies", unattended, func(w *World) {
		w.pass(second)
		defer w.losePrimary()()
		w.resumes(3 * second)
		w.pass(3 * second)
		w.resumes(1500 * ms)
	}}},
	{Scenario: Scenario{"the primary dies while no stream can start", unattended, func(w *World) {
		shard := w.store.Shards[0]
		w.pass(second)
		w.delay("decoding", &shard.StreamDelay, 4*second, 5*second)
		w.breakStreams(shard.Members...)
		defer w.losePrimary()()
		w.awaitWrites(500 * ms)
	}}},
	{Scenario: Scenario{"both replicas die, and the nodes restart", func(l *virtual.Loop) Setup {
		setup := unattended(l)
		setup.Shards[0] = pgmodel.Async
		return setup
	}, func(w *World) {
		_, _, a, b := w.firstShard()
		w.pass(second)
		defer w.loseForGood(a)()
		defer w.loseForGood(b)()
		w.restartNodes()
		w.resumes(5 * second)
	}}},
	{Scenario: Scenario{"the primary dies while no node runs", unattended, func(w *World) {
		w.pass(second)
		for _, n := range w.nodes {
			w.kill(n)
		}
		defer w.losePrimary()()
		w.restartNodes()
		w.resumes(5 * second)
	}}},
	{Scenario: Scenario{"a replica that no node lists dies, or is promoted beside the primary", unattended, func(w *World) {
		m := w.addReplica(w.store.Shards[0], 8*second)
		w.pass(second)
		virtual.Pick(w.Loop, w.crashMember, w.promoteBeside)(m, 6*second)
		w.pass(3 * second)
		w.resumes(1500 * ms)
	}}},
	{Scenario: Scenario{"a lone address moves", func(l *virtual.Loop) Setup {
		setup := unattended(l)
		setup.Shards[0], setup.Endpoint = pgmodel.Async, true
		return setup
	}, func(w *World) {
		w.pass(second)
		defer w.losePrimary()()
		w.resumes(probeTimeout + 3*second)
	}}},
	{Scenario: Scenario{"the operator names a primary while etcd's record is in doubt", unattended, func(w *World) {
		shard := w.store.Shards[0]
		w.pass(second)
		restore := w.snapshotEtcd(shard)
		defer w.losePrimary()()
		w.pass(3 * second)
		for _, n := range w.nodes {
			w.kill(n)
		}
		restore()
		w.restartNodes()
		w.pass(second)
		w.order(shard.Primary)
		w.resumes(5 * second)
	}}},
}

func TestAShardComesBackUnattended(t *testing.T) {
	t.Parallel()
	for _, h := range outages {
		t.Run(h.Name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, h.Scenario, 40)
		})
	}
}

func TestRandomFaultsBesideAMemberThatStaysDead(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"unattended", unattended, func(w *World) {
		kinds := w.some(slices.Concat(nodeFaults, networkFaults, dataFaults[:2]), 3, 8)
		w.pass(second)
		w.playFaults(kinds, 500*ms, w.Between(0, 2*second))
		if w.Chance(0.3) {
			defer w.loseForGood(w.store.Shards[0].Members[1+w.IntN(2)])()
		} else {
			defer w.losePrimary()()
		}
		w.playFaults(kinds, 500*ms, 3*second)
		w.awaitCalm()
		w.await(recoveryTime, w.unhealthy)
		w.resumes(recoveryTime)
	}}, 300)
}

func TestAPrimaryThatRestartsTakesWritesWithNoNode(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"restart", unattended, func(w *World) {
		primary := w.store.Shards[0].Primary
		w.pass(second)
		for _, n := range w.nodes {
			w.killNode(n, 3*second)
		}
		virtual.Pick(w.Loop, w.crashMember, w.restartAsStandby)(primary, 100*ms)
		w.awaitWrites(second)
	}}, 20)
}

// The checker sees to it that each of its sessions is told.
func TestWhatADeposedPrimaryCommitsOutOfSightIsLost(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"deposed", watched, func(w *World) {
		_, primary, successor, _ := w.firstShard()
		w.pass(second)
		w.hide(primary, 8*second)
		w.pass(w.Between(0, second))
		w.promote(successor, 6*second)
		w.obedient = false
		w.store.Shards[0].Rejoin(w.store.Shards[0].Members[2])
		w.resumes(3 * second)
		before := w.counts.Lost
		if w.pass(2 * second); w.counts.Lost == before {
			w.checker.Failf(check.ReadYourWrites, "no session was told of a loss")
		}
	}}, 30)
}
