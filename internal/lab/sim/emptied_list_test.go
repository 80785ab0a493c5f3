package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/model/flaw"
)

// emptiedList has a quorum's primary lose its replicas and go on without them, while a key is written and read strictly.
func emptiedList(name string, before func(*World, *pgmodel.Member)) Scenario {
	return Scenario{name, fourHolders(pgmodel.Quorum), func(w *World) {
		shard, primary, _, _ := w.firstShard()
		key := w.store.Keys[slices.IndexFunc(w.store.Keys, primary.Has)]
		readEverywhere := func() {
			for _, n := range w.nodes {
				w.readOnce(n, key, cache.Strict, ignore)
			}
		}
		w.pass(3 * second)
		readEverywhere()
		w.pass(second)
		before(w, primary)
		w.pass(w.Between(0, second))

		w.stallMember(primary, second)
		shard.Await()
		shard.Kind = pgmodel.Async
		for range 50 {
			w.write(key)
			w.pass(10 * ms)
			readEverywhere()
		}
		w.pass(2 * second)
		shard.Kind = pgmodel.Quorum
		shard.NameMembers()
	}}
}

func (w *World) blindOneKeeper(primary *pgmodel.Member) {
	w.cutFromMembers([]*node{w.keeper(w.IntN(2))}, []*pgmodel.Member{primary}, 8*second)
}

var emptiedLists = []history{
	{rule: flaw.FirstAnswers, breaks: []check.Promise{check.StrictReads}, Scenario: emptiedList("both keepers reach the primary", func(*World, *pgmodel.Member) {})},
	{rule: flaw.Blind, breaks: []check.Promise{check.StrictReads}, Scenario: emptiedList("one keeper reaches the primary", (*World).blindOneKeeper)},
}

func TestStrictReadsSeeWhatIsAcknowledgedOnceTheListIsEmptied(t *testing.T) {
	t.Parallel()
	for _, h := range emptiedLists {
		t.Run(h.Name, func(t *testing.T) { keepsPromises(t, h.Scenario, 40) })
	}
}

func TestStrictReadsWaitOnlyBrieflyForAPrimaryThatIsLost(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		limit time.Duration
		fault func(*World, *pgmodel.Member)
	}{
		"to one keeper": {150 * ms, (*World).blindOneKeeper},
		"by a crash":    {150 * ms, func(w *World, m *pgmodel.Member) { w.crashMember(m, 5*second) }},
		"by a freeze":   {400 * ms, func(w *World, m *pgmodel.Member) { w.pauseMember(m, 5*second) }},
		"with a keeper": {400 * ms, func(w *World, m *pgmodel.Member) {
			w.pauseMember(m, 5*second)
			w.pauseNode(w.keeper(1), 5*second)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, Scenario{name, fourHolders(pgmodel.Quorum), func(w *World) {
				_, primary, _, _ := w.firstShard()
				reader, key := w.keeper(0), w.store.Keys[0]
				w.write(key)
				w.pass(w.Between(3*second, 4*second))
				w.readAround(nil, cache.Bounded, 10*ms, second, ignore)
				w.pass(2 * second)
				c.fault(w, primary)
				for range 200 {
					q := &request{Read: check.Read{Key: key}, mode: cache.Strict, wait: second}
					q.answered = func(answer cache.Answer) {
						w.judge(q, answer)
						w.within(c.limit)(q, answer)
						if answer.Status == cache.Refused {
							w.checker.Failf(check.Recovery, "a strict read was refused: %s", answer.Reason)
						}
					}
					w.ask(reader, q)
					w.pass(20 * ms)
				}
			}}, 10)
		})
	}
}
