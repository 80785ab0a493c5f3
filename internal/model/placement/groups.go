package placement

import (
	"cmp"
	"slices"
	"sync"
)

// layout is a placement over some of the nodes, as indexes into Map.Nodes.
type layout struct {
	members []int
	zones   []Zone // of the members, sorted
	groups  [][]int
	holders [ranges][]int
	choices *sync.Map // of keepers, by shard, made when first needed
}

// place gives each range of slots to the node of each group that it ranks best.
//
// The ranks ignore the membership and the grouping. So a holder stays one when another node is lost, and
// the range's best node is a holder under any number of copies.
func (m *Map) place(l *layout, copies Copies) {
	for _, i := range l.members {
		l.zones = append(l.zones, m.Nodes[i].Zone)
	}
	l.choices = new(sync.Map)
	slices.Sort(l.zones)
	l.zones = slices.Compact(l.zones)
	count := copies.Count(len(l.members))
	l.groups = m.divide(l, count)

	ranks := make([]uint64, len(m.Nodes))
	byRank := func(a, b int) int { return cmp.Compare(ranks[a], ranks[b]) }
	for r := range l.holders {
		salt := mix(uint64(r) + 1)
		for _, i := range l.members {
			ranks[i] = mix(m.seeds[i] ^ salt)
		}
		holders := make([]int, 0, max(count, len(l.groups)))
		for _, group := range l.groups {
			holders = append(holders, slices.MinFunc(group, byRank))
		}
		if len(holders) < count {
			// A group has no node, so the others share its copy.
			holders = union(holders, slices.SortedFunc(slices.Values(l.members), byRank))[:count]
		}
		slices.SortFunc(holders, byRank)
		l.holders[r] = slices.Clip(holders[:count])
	}
}

// divide returns the groups that have nodes. The zones share out the copies, and within a zone a node's seat decides
// its group, so that it stays there while others come and go.
//
// With more zones than copies, each zone is a group that holds only its share of the slots. Two whole copies
// in three zones would give one zone's nodes twice the keys of the others'.
func (m *Map) divide(l *layout, copies int) (groups [][]int) {
	if copies == len(l.members) {
		return slices.Collect(slices.Chunk(l.members, 1))
	}
	for z, zone := range l.zones {
		share := (copies + len(l.zones) - 1 - z) / len(l.zones)
		inZone := make([][]int, max(share, 1))
		for _, i := range l.members {
			if m.Nodes[i].Zone == zone {
				group := int(m.Nodes[i].Seat) % len(inZone)
				inZone[group] = append(inZone[group], i)
			}
		}
		groups = append(groups, inZone...)
	}
	return slices.DeleteFunc(groups, func(group []int) bool { return len(group) == 0 })
}

// Groups returns the serving nodes by group, as indexes into Nodes. Each group lies in one zone, and has a holder of
// every slot unless there are more zones than copies. The caller must not change the slices.
func (m *Map) Groups() [][]int { return m.now.groups }

// Copies returns how many nodes serve each slot.
func (m *Map) Copies() int { return len(m.now.holders[0]) }

// Full reports whether each serving node serves every slot.
func (m *Map) Full() bool { return m.Copies() == len(m.now.members) }
