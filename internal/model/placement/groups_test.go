package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
)

func zoned(count, zones int) []Node {
	nodes := active(count)
	for i := range nodes {
		nodes[i].Zone, nodes[i].Seat = Zone(fmt.Sprint("z", i%zones)), uint16(i/zones)
	}
	return nodes
}

func zonesOf(m *Map, ids []NodeID) int {
	zones := map[Zone]bool{}
	for _, id := range ids {
		i, _ := m.Index(id)
		zones[m.Nodes[i].Zone] = true
	}
	return len(zones)
}

func common(a, b []NodeID) int { return len(a) + len(b) - len(union(slices.Clone(a), b)) }

func eachShape(f func(name string, nodes []Node, zones int, copies Copies)) {
	for _, count := range []int{2, 3, 4, 7, 20, 26} {
		for zones := 1; zones <= min(4, count); zones++ {
			for _, copies := range []Copies{Pair, 3, 5, All} {
				f(fmt.Sprintf("%d nodes, %d zones, %s copies", count, zones, copies), zoned(count, zones), zones, copies)
			}
		}
	}
}

func TestEachGroupHoldsEverySlotOnceAndCopiesLieInDifferentZones(t *testing.T) {
	eachShape(func(name string, nodes []Node, zones int, copies Copies) {
		m, want := Steady(copies).Place(nodes), copies.Count(len(nodes))
		for slot := keyspace.Slot(0); slot < keyspace.Slots; slot += GroupSlots {
			if ids := serving(m, slot); len(ids) != want || zonesOf(m, ids) != min(want, zones) {
				t.Fatalf("%s: slot %d is held by %v", name, slot, ids)
			}
			for _, group := range m.Groups() {
				holders := slices.DeleteFunc(slices.Clone(group), func(i int) bool { return !m.Serves(i, slot) })
				if len(holders) > 1 || len(holders) == 0 && zones <= want {
					t.Fatalf("%s: of group %v, slot %d is held by %v", name, group, slot, holders)
				}
			}
		}
		for shard := range keyspace.Shard(64) {
			usual, reserves := m.Keepers(shard), m.Reserves(shard)
			if zonesOf(m, usual) != min(Owners, zones) || zonesOf(m, slices.Concat(usual, reserves)) != zones {
				t.Fatalf("%s: shard %d is kept by %v, and then %v", name, shard, usual, reserves)
			}
		}
	})
}

// Read backwards, this is also an arrival.
func TestALostNodeOrZoneTakesNothingFromTheSurvivors(t *testing.T) {
	eachShape(func(name string, nodes []Node, zones int, copies Copies) {
		before := Steady(copies).Place(nodes)
		for _, lost := range nodes[:min(len(nodes), 4)] {
			for _, wholeZone := range []bool{false, true} {
				rest := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n == lost || wholeZone && n.Zone == lost.Zone })
				after := Steady(copies).Place(rest)
				var alive []NodeID
				for _, n := range rest {
					alive = append(alive, n.ID)
				}
				// The other zones divide anew to take over a lost one's copies.
				regrouped := len(after.now.zones) < zones && copies > Pair
				for slot := keyspace.Slot(0); slot < keyspace.Slots; slot += 8 * GroupSlots {
					was, is := serving(before, slot), serving(after, slot)
					want := common(was, alive)
					if regrouped {
						want = min(want, 1)
					}
					if common(was, is) < want {
						t.Fatalf("%s, of which %v are left: a slot went from %v to %v", name, alive, was, is)
					}
				}
				for shard := range keyspace.Shard(64) {
					if was, is := before.Keepers(shard), after.Keepers(shard); common(was, is) != common(was, alive) {
						t.Fatalf("%s, of which %v are left: a shard went from %v to %v", name, alive, was, is)
					}
				}
			}
		}
	})
}

func TestKeepersSpreadOverNodesAndPairs(t *testing.T) {
	for zones := 1; zones <= 3; zones++ {
		m, kept, pairs := New(zoned(20, zones)), map[NodeID]int{}, map[[2]NodeID]int{}
		for shard := range keyspace.Shard(64) {
			ids := m.Keepers(shard)
			kept[ids[0]]++
			kept[ids[1]]++
			pairs[[2]NodeID{slices.Min(ids), slices.Max(ids)}]++
		}
		loads, shared := slices.Sorted(maps.Values(kept)), slices.Max(slices.Collect(maps.Values(pairs)))
		t.Logf("%d zones: nodes keep %v shards, in %d pairs of at most %d", zones, loads, len(pairs), shared)
		if len(loads) < 20 || slices.Max(loads) > 8 || len(pairs) < 40 {
			t.Error("want at most 8 shards on a node, and at least 40 pairs")
		}
	}
}

func TestKeepersKeepOffApplicationsMachines(t *testing.T) {
	nodes := zoned(9, 3)
	for i := range nodes[:7] {
		nodes[i].Local = true
	}
	m := New(nodes)
	for shard := range keyspace.Shard(16) {
		if got := m.Keepers(shard); common(got, []NodeID{"node7", "node8"}) != Owners {
			t.Errorf("shard %d is kept by %v", shard, got)
		}
	}
}

func TestNodesHoldForBothNumbersOfCopiesWhileItChanges(t *testing.T) {
	two, all, m := New(active(6)), Steady(All).Place(active(6)), Plan{Now: Pair, Target: All}.Place(active(6))
	if m.Held("node1") != all.Held("node1") || !slices.Equal(m.Serving(7), two.Serving(7)) || m.Target != all.Target || m.Target == two.Target {
		t.Error("a node must hold its future slots, and serve only its present ones")
	}
}
