package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// shortMemory has enough nodes for fills to be narrowed, and more keys than a node has room for.
var shortMemory = Scenario{"short memory", func(l *virtual.Loop) Setup {
	setup := randomSetup(l)
	setup.Nodes, setup.Copies = virtual.Pick(l, 3, 5, 6), virtual.Pick(l, placement.All, placement.Auto, placement.Auto)
	setup.Keys, setup.StoreBytes, setup.OriginLimit = virtual.Pick(l, 24, 60), virtual.Pick[int64](l, 1<<10, 2<<10), virtual.Pick(l, 200, 1000)
	setup.Clients, setup.Think = 4+l.IntN(4), virtual.Pick(l, 8*ms, 15*ms)
	return setup
}, Random.Play}

func TestRandomFaultsWithShortMemory(t *testing.T) {
	t.Parallel()
	keepsPromises(t, shortMemory, 200)
}

func TestShortMemoryAmongRandomFaultsLeadsToCopiesAndToChoices(t *testing.T) {
	t.Parallel()
	var copied int
	var chosen []placement.Copies
	for seed := range uint64(20) {
		copied += Scenario{Setup: shortMemory.Setup, Play: func(w *World) {
			shortMemory.Play(w)
			chosen = append(chosen, w.membership.auto.chosen...)
		}}.Run(seed, nil).Copied
	}
	if copied < 500 || !slices.Contains(chosen, placement.Pair) || !slices.Contains(chosen, placement.One) {
		t.Errorf("nodes gave each other %d rows, and chose %v copies", copied, chosen)
	}
}

func withCopies(copies placement.Copies, keys, room int) func(*virtual.Loop) Setup {
	return func(l *virtual.Loop) Setup {
		setup := quietCopies(keys, room)(l)
		setup.Copies = copies
		return setup
	}
}

// countNeedlessWants counts the keys that a read asks a guard for, while a node that is up could answer it from memory.
func (w *World) countNeedlessWants() *int {
	needless := new(int)
	w.network.watch = func(from, _ placement.NodeID, m protocol.Message) {
		if m.Want == nil || m.Want.Wait == 0 || m.Want.Weight == 0 {
			return
		}
		holds := func(n *node) bool {
			if n.id == from || n.process == nil || !n.awake.IsOpen() {
				return false
			}
			return n.process.cache.Explain(n.process.now(), m.Want.Key).Served
		}
		if slices.ContainsFunc(w.nodes, holds) {
			*needless++
		}
	}
	return needless
}

func (w *World) storedRows() (sum int) {
	for _, n := range w.nodes {
		if n.process != nil {
			sum += int(n.process.store.Stats().Entries)
		}
	}
	return sum
}

func onNode(n *node) func(*pgmodel.Key) *node { return func(*pgmodel.Key) *node { return n } }

func TestAFirstFillGoesToItsAskerAndItsHomesAndASecondReadSpreadsIt(t *testing.T) {
	t.Parallel()
	const keys = 400
	play(t, withCopies(placement.All, keys, 40_000), func(w *World) {
		w.pass(2 * time.Second)
		needless := w.countNeedlessWants()
		first := w.readAll(cache.Bounded, onNode(w.nodes[0]))
		if stored := w.storedRows(); first < keys || stored > 3*keys {
			t.Errorf("%d keys took %d origin reads, and have %d entries", keys, first, stored)
		}
		w.readAll(cache.Bounded, onNode(w.nodes[1]))
		w.readAll(cache.Session, onNode(w.nodes[2]))
		w.readAll(cache.Bounded, onNode(w.nodes[3]))
		// The simulated network now and then holds an answer up for longer than it is waited for.
		if stored := w.storedRows(); *needless > keys/100 || stored != len(w.nodes)*keys {
			t.Errorf("later reads on other nodes asked a guard for %d rows that were held, and left %d entries", *needless, stored)
		}
	})
}

func TestAHomeThatIsDeadOrFrozenCostsNoOriginRead(t *testing.T) {
	t.Parallel()
	const keys = 400
	for name, fault := range map[string]func(*World, *node, time.Duration){"dead": (*World).killNode, "frozen": (*World).pauseNode} {
		play(t, withCopies(placement.All, keys, 4000), func(w *World) {
			w.pass(2 * time.Second)
			w.readAll(cache.Bounded, onNode(w.nodes[0]))
			needless := w.countNeedlessWants()
			fault(w, w.nodes[7], 2*time.Second)
			if w.readAll(cache.Bounded, onNode(w.nodes[6])); *needless > keys/50 {
				t.Errorf("with a %s home, a guard was asked for %d of %d rows that were held", name, *needless, keys)
			}
		})
	}
}

func TestARemovedNodesRowsAreNotAskedOfTheOrigin(t *testing.T) {
	t.Parallel()
	const keys = 1000
	play(t, withCopies(placement.Pair, keys, 4000), func(w *World) {
		lost := w.nodes[7]
		w.readAll(cache.Bounded, func(key *pgmodel.Key) *node { return w.holders(key)[0] })
		survivors := map[*pgmodel.Key][]*node{}
		all := w.store.Keys
		w.store.Keys = slices.DeleteFunc(slices.Clone(all), func(key *pgmodel.Key) bool {
			survivors[key] = w.holders(key)
			return !slices.Contains(survivors[key], lost)
		})
		w.kill(lost)
		w.deregister(lost)
		w.pass(100 * ms)
		needless := w.countNeedlessWants()
		w.readAll(cache.Bounded, func(key *pgmodel.Key) *node {
			holders := w.holders(key)
			return holders[slices.IndexFunc(holders, func(n *node) bool { return !slices.Contains(survivors[key], n) })]
		})
		if *needless > len(w.store.Keys)/50 {
			t.Errorf("its successors asked a guard for %d of its %d rows, which had a second copy", *needless, len(w.store.Keys))
		}
		w.store.Keys = all
		w.start(lost)
	})
}

// readEvenly reads some keys at random, each on one of its holders, and returns the origin reads that this cost.
func (w *World) readEvenly(keys []*pgmodel.Key, gap, d time.Duration) int {
	before := w.granted()
	for end := w.Now() + d; w.Now() < end && w.checker.Violation == nil; w.pass(gap) {
		key := virtual.Pick(w.Loop, keys...)
		q := &request{Read: check.Read{Key: key}, mode: cache.Bounded}
		q.answered = func(answer cache.Answer) { w.judge(q, answer) }
		w.ask(virtual.Pick(w.Loop, w.holders(key)...), q)
	}
	return int(w.granted() - before)
}

func TestAutoComesDownToTheCopiesThatFitAndStaysThere(t *testing.T) {
	t.Parallel()
	const room = 600
	for _, c := range []struct {
		keys        int
		least, most int
	}{{room / 2, 8, 8}, {room * 3 / 2, 3, 4}, {room * 5 / 2, 2, 2}, {room * 5, 2, 2}, {room * 7, 1, 1}} {
		play(t, withCopies(placement.Auto, c.keys, room), func(w *World) {
			w.readEvenly(w.store.Keys, ms/2, 25*time.Second)
			chosen := slices.Clone(w.membership.auto.chosen)
			fills, copies := w.readEvenly(w.store.Keys, ms/2, 10*time.Second), w.membership.view().Copies()
			t.Logf("%d keys: chose %v, then %d fills", c.keys, w.membership.auto.chosen, fills)
			// The monitors read 80 rows in that time.
			if copies < c.least || copies > c.most || fills > 200 || !slices.Equal(chosen, w.membership.auto.chosen) {
				t.Errorf("for %d keys it chose %v copies, and 20,000 reads then took %d fills", c.keys, w.membership.auto.chosen, fills)
			}
		})
	}
}

func TestAutoRisesWithNoRefillWhenNodesAreAddedAndNotWhenTrafficPauses(t *testing.T) {
	t.Parallel()
	const room = 600
	story := func(w *World) {
		w.network.latency = ms / 10
		w.readEvenly(w.store.Keys, ms/2, 20*time.Second)
		expect := func(when string, least, most int) {
			if copies := w.membership.view().Copies(); copies < least || copies > most {
				t.Errorf("%s it has chosen %v copies", when, w.membership.auto.chosen)
			}
		}
		w.pass(7 * time.Minute)
		expect("after a pause", 2, 2)

		needless := w.countNeedlessWants()
		for range 8 {
			w.addNode()
		}
		w.readEvenly(w.store.Keys, 20*ms, 4*time.Minute)
		expect("four minutes after the nodes doubled", 2, 2)
		w.readEvenly(w.store.Keys, 20*ms, 3*time.Minute)
		expect("later", 3, 4)
		// A new node copies each slot from one holder, and so lacks the few rows that this one had evicted and the other had not.
		if fills := w.readEvenly(w.store.Keys, ms/2, 3*time.Second); *needless > len(w.store.Keys)/25 || fills > 100 {
			t.Errorf("a guard was asked for %d rows that were held, and 6,000 reads then took %d fills", *needless, fills)
		}
	}
	if violation := (Scenario{Setup: withCopies(placement.Auto, room*5/2, room), Play: story}).Run(1, nil).Violation; violation != nil {
		t.Error(violation)
	}
}

func TestAFillOfARowThatANodeWithALateFeedHoldsGoesToNoOther(t *testing.T) {
	t.Parallel()
	play(t, withCopies(placement.All, 100, 40_000), func(w *World) {
		w.network.latency = ms / 10
		w.readEvenly(w.store.Keys, ms, 3*time.Second)
		late := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return len(n.process.runners) == 0 })]
		w.network.drops = func(to *node, m protocol.Message) bool { return to == late && m.Report != nil && m.Report.Feed != nil }
		w.pass(2 * time.Second)
		var own, others int
		w.network.watch = func(_, to placement.NodeID, m protocol.Message) {
			if m.Result != nil && to == late.id {
				own++
			} else if m.Result != nil {
				others++
			}
		}
		w.readAll(cache.Bounded, onNode(late))
		if w.network.drops = nil; own < 90 || others > monitorsReads {
			t.Errorf("the late node was sent %d fills, and the others %d", own, others)
		}
	})
}

// A node copies from each slot's first home, which has many rows that the other nodes have only heard of.
func TestANodeThatWasAwayIsWarmThoughItLacksTheRowsThatWereReadOnce(t *testing.T) {
	t.Parallel()
	const keys = 8000
	play(t, withCopies(placement.All, keys, 40_000), func(w *World) {
		w.pass(2 * time.Second)
		// After a recent loss of entries, only a sample can tell the node that it is warm.
		_, primary, _, _ := w.firstShard()
		primary.Truncate(func(pgmodel.Receipt) {})
		w.pass(time.Second)
		w.readAll(cache.Bounded, onNode(w.nodes[0]))
		away := w.nodes[7]
		w.pauseNode(away, 2*time.Second)
		w.deregister(away)
		// The copying never ends, as on a full link.
		copied := 0
		w.network.drops = func(_ *node, m protocol.Message) bool {
			if m.WarmReply != nil {
				copied += len(m.WarmReply.Entries)
			}
			return m.WarmReply != nil && copied > keys/2
		}
		w.pass(3500 * ms)
		if entry := w.membership.find(away); copied == 0 || entry == nil || entry.State != placement.Active {
			t.Errorf("after %d copies it is %+v", copied, entry)
		}
		w.network.drops = nil
	})
}

func TestANodeThatWasAwayNeedsNoCopyToBeWarmUnlessItDroppedItsEntries(t *testing.T) {
	t.Parallel()
	for _, dropped := range []bool{false, true} {
		play(t, withCopies(placement.All, 400, 4000), func(w *World) {
			w.pass(2 * time.Second)
			w.readAll(cache.Bounded, onNode(w.nodes[0]))
			away := w.nodes[7]
			if _, primary, _, _ := w.firstShard(); dropped {
				primary.Truncate(func(pgmodel.Receipt) {})
			}
			w.pauseNode(away, 2*time.Second)
			w.deregister(away)
			w.network.drops = func(_ *node, m protocol.Message) bool { return m.WarmReply != nil }
			w.pass(3 * time.Second)
			if entry := w.membership.find(away); entry == nil || (entry.State == placement.Active) == dropped {
				t.Errorf("dropped is %t, and a second after its return it is %+v", dropped, entry)
			}
			w.network.drops = nil
		})
	}
}
