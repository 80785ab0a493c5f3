package edge

import (
	"cmp"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// layout is a placement in Redis Cluster's terms.
//
// There, a node is either a master or a replica of all of one master's slots. Here every node is master of
// some ranges, so that clients which read only from masters use them all, and a replica of others. Some clients
// cannot represent that:
//
//   - rueidis takes the replicas of a master's first range for those of all its ranges.
//   - valkey-glide does too, and also sends those replicas' own ranges to that master.
//
// So a master's first range names only its team, whose members all hold the same slots. Either mistake then leads to a holder.
type layout struct {
	nodes  []redisNode
	ranges []slotRange
}

// slotRange is a run of slots with the same master and replicas, which index a layout's nodes.
type slotRange struct {
	first, last int
	holders     []int
}

func (s *Server) layout() layout {
	m := s.options.Topology()
	var l layout
	avoided, named, teams := make([]bool, len(m.Nodes)), make([]bool, len(m.Nodes)), teams(m)
	for i, node := range m.Nodes {
		l.nodes, avoided[i] = append(l.nodes, describeNode(node)), s.avoids(node.ID)
	}
	isAvoided := func(node int) bool { return avoided[node] }
	for first := 0; first < keyspace.Slots; first += placement.GroupSlots {
		holders := preferred(m.Serving(keyspace.Slot(first)), isAvoided)
		if len(holders) == 0 {
			continue
		}
		master, next := holders[0], first
		listed := []int{master}
		for _, mate := range teams[master] {
			if mate != master && !avoided[mate] {
				listed = append(listed, mate)
			}
		}
		if !named[master] {
			l.add(slotRange{first, first, slices.Clone(listed)})
			named[master], next = true, first+1
		}
		l.add(slotRange{next, first + placement.GroupSlots - 1, withEachZone(m, listed, holders)})
	}
	return l
}

func (l *layout) add(r slotRange) {
	if n := len(l.ranges); n > 0 && slices.Equal(l.ranges[n-1].holders, r.holders) {
		l.ranges[n-1].last = r.last
	} else {
		l.ranges = append(l.ranges, r)
	}
}

// withEachZone adds holders until the list has two, and one in each of their zones. All twenty would make a reply of a megabyte.
func withEachZone(m *placement.Map, listed, holders []int) []int {
	for _, holder := range holders {
		if !slices.ContainsFunc(listed, func(i int) bool { return m.Nodes[i].Zone == m.Nodes[holder].Zone }) {
			listed = append(listed, holder)
		}
	}
	if len(listed) == 1 && len(holders) > 1 {
		listed = append(listed, holders[1])
	}
	return listed
}

// teams returns each node's team. Nodes that serve the same slots are dealt into teams of at least two,
// each with a node in every zone. A small zone's nodes are named in several.
func teams(m *placement.Map) [][]int {
	served := make([]keyspace.SlotSet, len(m.Nodes))
	for first := keyspace.Slot(0); first < keyspace.Slots; first += placement.GroupSlots {
		for _, holder := range m.Serving(first) {
			served[holder].Add(first)
		}
	}
	alike := map[keyspace.SlotSet][]int{}
	for node, slots := range served {
		alike[slots] = append(alike[slots], node)
	}
	teamOf := make([][]int, len(m.Nodes))
	for _, nodes := range alike {
		slices.SortStableFunc(nodes, func(a, b int) int { return cmp.Compare(m.Nodes[a].Zone, m.Nodes[b].Zone) })
		zones := slices.CompactFunc(slices.Clone(nodes), func(a, b int) bool { return m.Nodes[a].Zone == m.Nodes[b].Zone })
		dealt := make([][]int, max(len(nodes)/max(len(zones), 2), 1))
		for i, node := range nodes {
			dealt[i%len(dealt)] = append(dealt[i%len(dealt)], node)
		}
		for i, node := range nodes {
			team := i % len(dealt)
			teamOf[node] = withEachZone(m, slices.Clip(dealt[team]), slices.Concat(slices.Concat(dealt[team:]...), nodes))
		}
	}
	return teamOf
}

// led returns, for each node, the ranges of which it is master.
func (l layout) led() [][]slotRange {
	led := make([][]slotRange, len(l.nodes))
	for _, r := range l.ranges {
		own := led[r.holders[0]]
		if n := len(own); n > 0 && own[n-1].last+1 == r.first {
			own[n-1].last = r.last
		} else {
			led[r.holders[0]] = append(own, r)
		}
	}
	return led
}

// shards gathers the ranges that have the same master and replicas.
func (l layout) shards() (shards [][]slotRange) {
	byHolders := func(a, b slotRange) int { return slices.Compare(a.holders, b.holders) }
	for _, r := range slices.SortedStableFunc(slices.Values(l.ranges), byHolders) {
		if n := len(shards); n > 0 && byHolders(shards[n-1][0], r) == 0 {
			shards[n-1] = append(shards[n-1], r)
		} else {
			shards = append(shards, []slotRange{r})
		}
	}
	return shards
}
