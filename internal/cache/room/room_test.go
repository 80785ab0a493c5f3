package room

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// rowsThatFit is about how many rows a node has room for.
const rowsThatFit = 2100

// node is one of a cluster's nodes.
type node struct {
	Gauge
	nodes  uint16
	now    clock.Instant
	random *rand.Rand
	keys   []string
	placed *placement.Map
	held   []string
	counts Counts
}

func newNode(nodes uint16, keys int, copies placement.Copies) *node {
	n := &node{Gauge: Gauge{Self: "n0", Memory: memory.NewSeeded(1<<20, 1)}, nodes: nodes, random: rand.New(rand.NewPCG(1, 1))}
	for i := range keys {
		n.keys = append(n.keys, fmt.Sprint("t:", i))
	}
	n.place(copies)
	return n
}

// place changes the copies, and removes the rows of other nodes' slots.
func (n *node) place(copies placement.Copies) {
	var nodes []placement.Node
	for seat := range n.nodes {
		nodes = append(nodes, placement.Node{ID: placement.NodeID(fmt.Sprint("n", seat)), State: placement.Active, Seat: seat})
	}
	n.placed, n.held = placement.Steady(copies).Place(nodes), nil
	slots := n.placed.Held(n.Self)
	for _, key := range n.keys {
		if slots.Has(keyspace.SlotOf([]byte(key))) {
			n.held = append(n.held, key)
		} else {
			n.update(key, memory.Remove)
		}
	}
	n.review()
}

func (n *node) update(key string, action memory.Action) {
	n.Memory.Update(key, func(memory.Meta, bool) (memory.Meta, []byte, memory.Action) {
		return memory.Meta{}, make([]byte, 400), action
	})
}

// read reads held keys at random, and returns the misses.
func (n *node) read(count int) (misses uint64) {
	for range count {
		key := n.held[n.random.IntN(len(n.held))]
		if ref, found := n.Memory.Peek([]byte(key)); found {
			ref.CountUse()
			ref.Release()
			continue
		}
		misses++
		n.Memory.CountMiss([]byte(key))
		n.update(key, memory.Write)
	}
	n.counts.Reads += uint64(count)
	return misses
}

func (n *node) review() placement.Advice {
	n.now = n.now.Add(time.Second)
	return n.Review(n.now, n.placed, n.counts)
}

func TestRowsThatWereEvictedUnderMoreCopiesAreNoReasonToFallAgain(t *testing.T) {
	n := newNode(4, 3800, placement.All)
	n.counts.Unserved += n.read(20_000)
	if advice := n.review(); advice.Fewer != placement.Pair {
		t.Fatalf("with all copies it advises %+v", advice)
	}
	n.place(placement.Pair)
	n.counts.Unserved += n.read(20_000)
	advice := n.review()
	if misses := n.read(5000); misses > 0 || advice != (placement.Advice{}) {
		t.Errorf("with two copies it advises %+v, and then has %d misses", advice, misses)
	}
}

func TestTheSecondCopyGoesOnlyIfTheOriginPaysForIt(t *testing.T) {
	for name, c := range map[string]struct {
		// The returns are an estimate, so they may exceed the misses that were counted.
		copiedPercent, unservedPercent uint64
		fewer                          placement.Copies
	}{
		"the other holder has no rows to give": {0, 100, placement.One},
		"it gives them all":                    {100, 0, 0},
		"the estimate is a quarter too high":   {80, 0, 0},
	} {
		n := newNode(4, 6000, placement.Pair)
		n.read(20_000)
		n.review()
		misses := n.read(20_000)
		n.counts.Copied, n.counts.Unserved = misses*c.copiedPercent/100, misses*c.unservedPercent/100
		if advice := n.review(); !advice.Short || advice.Fewer != c.fewer {
			t.Errorf("%s: it advises %+v", name, advice)
		}
	}
}

// settle reads each held key so often a minute, for three minutes, and returns the advice.
func (n *node) settle(readsOfEach int) placement.Advice {
	const decaysAMinute = int(time.Minute / memory.DecayInterval)
	for range 3 * decaysAMinute {
		n.counts.Unserved += n.read(readsOfEach * len(n.held) / decaysAMinute)
		n.Memory.Decay()
		n.now = n.now.Add(memory.DecayInterval)
	}
	return n.review()
}

func TestTheCopiesThatFitFollowTheRowsAndNotTheRateOfReads(t *testing.T) {
	for _, c := range []struct {
		keys  int
		falls []placement.Copies
	}{
		{rowsThatFit * 3 / 4, nil}, {rowsThatFit * 3 / 2, []placement.Copies{12}}, {rowsThatFit * 2, []placement.Copies{8}},
		// The sample of evicted keys shows a need of about twice the memory at most.
		{rowsThatFit * 4, []placement.Copies{8, 4}},
	} {
		for _, readsOfEach := range []int{5, 15} {
			n := newNode(24, c.keys, placement.All)
			var falls []placement.Copies
			for advice := n.settle(readsOfEach); advice.Fewer != 0; advice = n.settle(readsOfEach) {
				falls = append(falls, advice.Fewer)
				n.place(advice.Fewer)
			}
			n.settle(15)
			if misses := n.read(5000); !slices.Equal(falls, c.falls) || misses > 0 {
				t.Errorf("with %d keys, each read %d times a minute, the copies fell to %v, and %d reads then missed", c.keys, readsOfEach, falls, misses)
			}
		}
	}
}
