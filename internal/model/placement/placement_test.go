package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
)

func active(count int) []Node {
	nodes := make([]Node, count)
	for i := range nodes {
		nodes[i] = Node{ID: NodeID(fmt.Sprint("node", i)), State: Active, Seat: uint16(i)}
	}
	return nodes
}

func serving(m *Map, slot keyspace.Slot) (ids []NodeID) {
	for _, i := range m.Serving(slot) {
		ids = append(ids, m.Nodes[i].ID)
	}
	return ids
}

func TestSlotsSpreadEvenly(t *testing.T) {
	m := New(active(20))
	held := make([]int, 20)
	for slot := range keyspace.Slot(keyspace.Slots) {
		for _, i := range m.Serving(slot) {
			held[i]++
		}
	}
	mean := keyspace.Slots * Owners / 20
	t.Logf("mean %d, least %d, most %d", mean, slices.Min(held), slices.Max(held))
	if slices.Max(held) > mean*13/10 || slices.Min(held) < mean*7/10 {
		t.Errorf("slots held: %v", held)
	}
}

// Any one size may be lucky, so this takes all of them. Seats' low bits gave up to 12 too many, and 1.7 on average.
func TestTheBusiestKeeperIsNearItsShareAtEverySize(t *testing.T) {
	var sizes, total, worst int
	for nodes := 2; nodes <= 32; nodes++ {
		m, kept, most := New(active(nodes)), map[NodeID]int{}, 0
		for shards := 1; shards <= 128; shards++ {
			for _, id := range m.Keepers(keyspace.Shard(shards - 1)) {
				kept[id]++
				most = max(most, kept[id])
			}
			excess := most - (Owners*shards+nodes-1)/nodes
			sizes, total, worst = sizes+1, total+excess, max(worst, excess)
		}
	}
	if mean := float64(total) / float64(sizes); worst > 3 || mean > 0.8 {
		t.Errorf("the busiest node keeps up to %d shards too many, and %.2f on average", worst, mean)
	}
}

func TestSeatsSpreadKeepersEvenly(t *testing.T) {
	busiest := func(nodes []Node, shards int) (most int) {
		m, kept := New(nodes), map[NodeID]int{}
		for shard := range keyspace.Shard(shards) {
			for _, id := range m.Keepers(shard) {
				kept[id]++
				most = max(most, kept[id])
			}
		}
		return most
	}
	for _, c := range []struct{ nodes, shards, most int }{{4, 4, 2}, {8, 16, 5}, {20, 64, 8}, {200, 640, 8}} {
		nodes := active(c.nodes)
		seated := busiest(nodes, c.shards)
		for i := range nodes {
			nodes[i].Seat = 0
		}
		t.Logf("%d nodes, %d shards: the busiest keeps %d, or %d by hash alone", c.nodes, c.shards, seated, busiest(nodes, c.shards))
		if seated > c.most {
			t.Errorf("%d nodes, %d shards: one keeps %d, want at most %d", c.nodes, c.shards, seated, c.most)
		}
	}
}

func TestJoiningNodeHoldsItsFutureSlotsButServesNone(t *testing.T) {
	nodes := active(4)
	settled := New(nodes)
	nodes[3].State = Joining
	m := New(nodes)
	if m.Held("node3") != settled.Held("node3") || m.Held("node0") != New(nodes[:3]).Held("node0") {
		t.Error("the newcomer must hold its future slots, and the others keep their present ones")
	}
	for slot := range keyspace.Slot(keyspace.Slots) {
		if slices.Contains(serving(m, slot), "node3") {
			t.Fatalf("it serves slot %d", slot)
		}
	}
	for shard := range keyspace.Shard(8) {
		got := m.Keepers(shard)
		if slices.Contains(settled.Keepers(shard), "node3") != (slices.Index(got, "node3") == 2) {
			t.Errorf("keepers of shard %d are %v, want node3 third where it will keep", shard, got)
		}
	}
	if m.Target != settled.Target || m.Version == settled.Version {
		t.Error("turning Active must change the version and not the target")
	}
}

func TestLeavingNodeServesWhileItsSuccessorsHold(t *testing.T) {
	nodes := active(4)
	before, after := New(nodes), New(nodes[:3])
	nodes[3].State = Leaving
	m := New(nodes)
	if m.Held("node3") != before.Held("node3") || m.Held("node0") != after.Held("node0") || m.Target != after.Target {
		t.Error("the leaver must keep its slots, and the others hold their future ones")
	}
}

func TestColdClusterServesAndEmptyOneDoesNot(t *testing.T) {
	if got := serving(New([]Node{{ID: "a"}}), 7); !slices.Equal(got, []NodeID{"a"}) {
		t.Errorf("a lone joining node: %v", got)
	}
	if m := New(nil); len(m.Serving(7)) != 0 || len(m.Keepers(0)) != 0 || m.Held("a") != (keyspace.SlotSet{}) {
		t.Error("an empty map places something")
	}
}

func TestOrderOfNodesDoesNotMatter(t *testing.T) {
	nodes := active(5)
	slices.Reverse(nodes)
	if a, b := New(nodes), New(active(5)); a.Version != b.Version || a.Held("node2") != b.Held("node2") {
		t.Error("the maps differ")
	}
}

func BenchmarkNew200Nodes(b *testing.B) {
	nodes := active(200)
	b.ReportAllocs()
	for b.Loop() {
		New(nodes)
	}
}

func TestAShardHasAtMostFourKeepersAndReservesWhichOutlastLostNodes(t *testing.T) {
	var nodes []Node
	for seat := range uint16(20) {
		nodes = append(nodes, Node{ID: NodeID(fmt.Sprint("n", seat)), State: []State{Active, Active, Joining, Leaving, Active}[seat%5], Seat: seat})
	}
	m := New(nodes)
	for shard := range keyspace.Shard(64) {
		usual := m.UsualKeepers(shard)
		all := union(m.UsualKeepers(shard), m.Reserves(shard))
		if len(all) != MostKeepers {
			t.Fatalf("shard %d may be kept by %v", shard, all)
		}
		rest := m.Without(func(id NodeID) bool { return slices.Contains(usual, id) })
		if after := union(rest.UsualKeepers(shard), rest.Reserves(shard)); !slices.Equal(after, all) || rest.Held(usual[0]) != (keyspace.SlotSet{}) {
			t.Fatalf("without %v, shard %d may be kept by %v, or they still hold slots", usual, shard, after)
		}
	}
}
