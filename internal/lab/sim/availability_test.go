package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// These histories ask more than the promises do: that reads go on being answered, and how soon.

// bypassed is four nodes on which, once bypass is called, every read is a fill.
func bypassed(limit int) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := busy(pgmodel.Quorum)(l)
		setup.Nodes, setup.Keys, setup.OriginLimit, setup.Clients, setup.Registered = 4, min(2*limit, 200), limit, 1, true
		setup.Think, setup.Writes, setup.StoreBytes = 50*ms, 0.5, 256<<10
		return setup
	}
}

func (w *World) bypass(shards ...keyspace.Shard) {
	w.membership.bypass = shards
	w.announce()
}

func (w *World) keeper(rank int) *node { return w.network.nodes[w.membership.view().Keepers(0)[rank]] }

// readAround reads a key every gap for a while, each on a holder other than the one to avoid.
// Its fills do not stall.
func (w *World) readAround(avoid *node, mode cache.Mode, gap, d time.Duration, then func(*request, cache.Answer)) {
	until, next := w.Now()+d, 0
	w.Until(gap, func() bool {
		key := w.store.Keys[next%len(w.store.Keys)]
		next++
		q := &request{Read: check.Read{Key: key}, mode: mode}
		q.answered = func(answer cache.Answer) {
			w.judge(q, answer)
			then(q, answer)
		}
		w.ask(slices.DeleteFunc(w.holders(key), func(n *node) bool { return n == avoid })[0], q)
		return w.Now() >= until
	})
}

func ignore(*request, cache.Answer) {}

// within fails a run in which a read takes longer than limit. A refusal counts by its time too,
// since some deadlines are shorter.
func (w *World) within(limit time.Duration) func(*request, cache.Answer) {
	return func(q *request, answer cache.Answer) {
		if took := w.Now() - q.Began; took > limit {
			w.checker.Failf(check.Recovery, "a read of %s took %v %s", q.Key.Name, took, answer.Reason)
		}
	}
}

func TestMissesGoOnWhileAKeeperIsLost(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*World, *node, time.Duration){
		"killed":  (*World).killNode,
		"paused":  (*World).pauseNode,
		"cut off": func(w *World, n *node, d time.Duration) { w.cutFromNodes(n, true, true, d) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, Scenario{name, bypassed(1000), func(w *World) {
				w.bypass(0)
				w.pass(2 * second)
				lost := w.keeper(w.IntN(2))
				w.readAround(lost, cache.Bounded, 5*ms, 2*second, w.within(150*ms))
				w.pass(w.Between(0, 100*ms))
				fault(w, lost, 3*second)
				w.pass(3 * second)
				w.bypass()
			}}, 20)
		})
	}
}

// The feed is all that strict reads have here, for the limit allows one fill a second.
var sourceCutOff = Scenario{"the source is cut off", bypassed(1), func(w *World) {
	w.pass(second)
	w.quiet = true // a write may remove an entry
	w.readAround(nil, cache.Bounded, 100*ms, 4*second, ignore)
	w.pass(5 * second)
	lost := w.keeper(0)
	w.readAround(lost, cache.Strict, 10*ms, 500*ms, w.within(100*ms))
	w.pass(w.Between(0, 100*ms))
	w.cutFromNodes(lost, true, true, second)
}}

func TestReadsThatWaitForAFeedTurnToTheOtherKeeper(t *testing.T) {
	t.Parallel()
	keepsPromises(t, sourceCutOff, 20)
}

// About one seed in 300 of that test meets a slow probe by chance.
func TestReadsThatWaitForTheLastFeedDoNotWaitForItsSlowMember(t *testing.T) {
	t.Parallel()
	var broken error
	slow := Scenario{Setup: sourceCutOff.Setup, Play: func(w *World) {
		sourceCutOff.Play(w)
		last := w.keeper(1)
		w.network.slow[path{from: last, member: last.process.runners[0].stream.member}] = 150 * ms
	}}
	if violation := slow.Run(1, nil).Violation; violation != nil && violation.Promise != check.Recovery {
		t.Fatal(violation)
	} else if violation != nil {
		broken = violation
	}
	knownbug.Expect(t, "K11", broken)
}

func TestAKeeperThatReturnsGetsAShareEvenUnderOverload(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"return", bypassed(100), func(w *World) {
		away := w.keeper(w.IntN(2))
		w.bypass(0)
		w.readAround(away, cache.Bounded, 2*ms, 8*second, ignore)
		w.cutFromMembers([]*node{away}, w.store.Shards[0].Members, 3*second)
		w.pass(7 * second)
		if r := away.process.runners[0]; !r.keeper.Status(r.now()).Guard {
			w.checker.Failf(check.Recovery, "%s guards no share", away.id)
		}
		w.bypass()
	}}, 20)
}

// A keeper may take both shares when its partner is replaced, and again when that returns. If it
// still had them when it froze, misses would wait for over a second.
func TestMissesGoOnWhenAKeeperFreezesSoonAfterTheOtherReturns(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"return, then pause", bypassed(1000), func(w *World) {
		w.bypass(0)
		w.pass(2 * second)
		rank := w.IntN(2)
		away, stays := w.keeper(rank), w.keeper(1-rank)
		w.killNode(away, 5*second)
		w.pass(11 * second)
		w.readAround(stays, cache.Bounded, 5*ms, 2*second, w.within(150*ms))
		w.pauseNode(stays, 3*second)
		w.pass(3 * second)
		w.bypass()
	}}, 40)
}

func TestAnOverloadGetsTheWholeLimit(t *testing.T) {
	t.Parallel()
	for limit, atLeast := range map[int]float64{1: 0.8, 3: 0.8, 17: 0.9, 40: 0.93, 500: 0.96} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, Scenario{"overload", bypassed(limit), func(w *World) {
				const lasts = 10 * second
				w.pass(2 * second)
				w.bypass(0)
				w.readAround(nil, cache.Bounded, second/time.Duration(3*limit+100), second+lasts, ignore)
				w.pass(second)
				before := w.granted()
				w.pass(lasts)
				if used := float64(w.granted()-before) / lasts.Seconds() / float64(limit); used < atLeast {
					w.checker.Failf(check.Recovery, "only %.3f of the limit was used", used)
				}
				w.bypass()
			}}, 4)
		})
	}
}

func TestAKeeperOffersNoShareToADeadPartner(t *testing.T) {
	t.Parallel()
	const limit = 200
	keepsPromises(t, Scenario{"overload, then a kill", bypassed(limit), func(w *World) {
		dead := w.keeper(w.IntN(2))
		w.bypass(0)
		w.readAround(dead, cache.Bounded, second/(3*limit), 5*second, ignore)
		w.pass(2*second + w.Between(0, 100*ms))
		w.kill(dead)
		w.pass(second)
		before := w.granted()
		w.pass(second)
		if used := float64(w.granted()-before) / limit; used < 0.9 {
			w.checker.Failf(check.Recovery, "only %.3f of the limit was used", used)
		}
		w.start(dead)
		w.bypass()
	}}, 20)
}

func (w *World) granted() (sum uint64) {
	for _, n := range w.nodes {
		if n.process == nil {
			continue
		}
		for _, r := range n.process.runners {
			sum += r.keeper.Status(r.now()).Granted
		}
	}
	return sum
}

// It takes one probe to see that a quorum has begun, and one more to see what the replicas must hold.
func TestAQuorumOutlivesItsPrimaryTwoProbesAfterItBegins(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"a quorum begins", func(l *virtual.Loop) Setup {
		setup := busy(pgmodel.Wildcard)(l)
		setup.Strict, setup.Clients, setup.Writes = 0, 1, 0.01 // reads that wait bring probes forward
		return setup
	}, func(w *World) {
		shard, primary, _, _ := w.firstShard()
		w.pass(w.Between(second, 1100*ms))
		shard.NameMembers()
		w.pass(250 * ms)
		w.crashMember(primary, 3*second)
		w.pass(2500 * ms)
		if p := w.nodes[0].process; !p.cache.Serving(p.now()) {
			w.checker.Failf(check.Recovery, "the shard is not served without its primary")
		}
	}}, 40)
}

// Every node holds keys of both shards, and some keep both.
func TestASickShardDelaysNoReadOfAHealthyOne(t *testing.T) {
	t.Parallel()
	const lasts = 4 * second
	for name, fault := range map[string]func(*World, *pgmodel.Shard){
		"cut off": func(w *World, s *pgmodel.Shard) { w.cutFromMembers(w.nodes, s.Members, lasts) },
		"overloaded": func(w *World, s *pgmodel.Shard) {
			w.spec.Shards[s.Number].OriginLimit = 20
			w.bypass(s.Number)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, Scenario{name, busy(pgmodel.Quorum, pgmodel.Quorum), func(w *World) {
				sick, refused := w.store.Shards[0], 0
				w.network.latency = ms / 10 // on a slower one, reads pass the limit with no fault
				w.pass(2 * second)
				w.quiet = true // the clients' fills may stall
				w.pass(second)
				fault(w, sick)
				judge := func(q *request, answer cache.Answer) {
					switch {
					case w.store.Owner(q.Key) != sick:
						w.within(40*ms)(q, answer) // less than any deadline
						if answer.Status == cache.Refused {
							w.checker.Failf(check.Recovery, "a read of %s was refused: %s", q.Key.Name, answer.Reason)
						}
					case answer.Status == cache.Refused:
						refused++
					}
				}
				w.readAround(nil, cache.Bounded, ms, lasts, judge)
				w.readAround(nil, cache.Strict, 10*ms, lasts, judge)
				if w.pass(lasts); refused == 0 {
					w.checker.Failf(check.Recovery, "the sick shard refused nothing")
				}
				w.bypass()
			}}, 10)
		})
	}
}
