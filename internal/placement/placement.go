// Package placement says which nodes hold a slot and which keep a shard.
//
// Every slot and every shard ranks the nodes in an order that does not depend on who else is
// in the cluster, and takes the first two. So one node's arrival or departure changes at most
// one of any pair, and the survivor of a pair ranks first.
//
// There are two placements: the one in force now, over Active and Leaving nodes, and the
// target, over Active and Joining nodes. A Map is immutable, and safe for concurrent use.
package placement

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/keyspace"
)

const (
	// Copies is how many nodes hold a slot, and how many keep a shard.
	Copies = 2
	// GroupSlots is how many adjacent slots are placed together, which bounds CLUSTER SLOTS
	// at 1,024 ranges.
	GroupSlots = 16

	groups = keyspace.Slots / GroupSlots
)

// Map is the placement for one membership.
type Map struct {
	// Nodes is sorted by ID.
	Nodes []Node
	// Version is a hash of Nodes. It tells maps apart, but does not order them.
	Version uint64
	// Target is a hash of the target's members. It stays the same when a node turns Active.
	Target uint64

	seeds       []uint64 // hash of each node's ID
	now, target layout
}

// layout is a placement over some of the nodes, as indexes into Map.Nodes.
type layout struct {
	members []int
	holders [groups]pair
}

// New places slots and shards on the nodes, whose order does not matter.
func New(nodes []Node) *Map {
	m := &Map{Nodes: slices.Clone(nodes)}
	slices.SortFunc(m.Nodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })

	var all, target []byte
	for i, n := range m.Nodes {
		m.seeds = append(m.seeds, xxhash.Sum64String(string(n.ID)))
		all = fmt.Appendf(all, "%q %q %q %q %d %d\n", n.ID, n.Addr, n.HTTP, n.Peer, n.State, n.Seat)
		if n.State != Joining {
			m.now.members = append(m.now.members, i)
		}
		if n.State != Leaving {
			m.target.members = append(m.target.members, i)
			target = fmt.Appendf(target, "%q %d\n", n.ID, n.Seat)
		}
	}
	m.Version, m.Target = xxhash.Sum64(all), xxhash.Sum64(target)

	if len(m.now.members) == 0 {
		// A cluster that is all cold has nobody to warm from, so its nodes serve at once.
		m.now.members = m.target.members
	}
	m.place(&m.now)
	m.place(&m.target)
	return m
}

func (m *Map) place(l *layout) {
	for group := range l.holders {
		salt := mix(uint64(group) + 1)
		for _, i := range l.members {
			l.holders[group].offer(i, mix(m.seeds[i]^salt))
		}
	}
}

// Index returns a node's place in Nodes.
func (m *Map) Index(id NodeID) (int, bool) {
	return slices.BinarySearchFunc(m.Nodes, id, func(n Node, id NodeID) int { return cmp.Compare(n.ID, id) })
}

// Serving returns the slot's holders as indexes into Nodes, best first. The caller must not
// change the slice.
func (m *Map) Serving(slot keyspace.Slot) []int { return m.now.holders[slot/GroupSlots].nodes() }

// Holders returns every node that needs the slot's entries, as indexes into Nodes: those
// serving it, then those that will in the target.
func (m *Map) Holders(slot keyspace.Slot) []int {
	return union(m.Serving(slot), m.target.holders[slot/GroupSlots].nodes())
}

// Held returns the slots that a node serves now or will serve in the target.
func (m *Map) Held(id NodeID) keyspace.SlotSet {
	var held keyspace.SlotSet
	i, ok := m.Index(id)
	if !ok {
		return held
	}
	for first := keyspace.Slot(0); first < keyspace.Slots; first += GroupSlots {
		if slices.Contains(m.Holders(first), i) {
			for offset := range keyspace.Slot(GroupSlots) {
				held.Add(first + offset)
			}
		}
	}
	return held
}

// Keepers returns the shard's keepers, best first, followed by the target's where they differ.
func (m *Map) Keepers(shard keyspace.Shard) []NodeID {
	now, target := m.keepers(&m.now, shard), m.keepers(&m.target, shard)
	var ids []NodeID
	for _, i := range union(now.nodes(), target.nodes()) {
		ids = append(ids, m.Nodes[i].ID)
	}
	return ids
}

// keepers ranks nodes by how many low bits their seat shares with the shard's number. There
// are too few shards for a hash alone to even out; this deals them like cards, in an order
// that still ignores the membership.
func (m *Map) keepers(l *layout, shard keyspace.Shard) pair {
	var best pair
	salt := mix(uint64(shard) + 1)
	for _, i := range l.members {
		distance := bits.Reverse16(m.Nodes[i].Seat ^ uint16(shard))
		best.offer(i, uint64(distance)<<48|mix(m.seeds[i]^salt)>>16)
	}
	return best
}

// pair keeps the two nodes of lowest rank among those offered.
type pair struct {
	node [Copies]int
	rank [Copies]uint64
	size int
}

func (p *pair) offer(node int, rank uint64) {
	switch {
	case p.size == 0 || rank < p.rank[0]:
		p.node[1], p.rank[1] = p.node[0], p.rank[0]
		p.node[0], p.rank[0] = node, rank
	case p.size == 1 || rank < p.rank[1]:
		p.node[1], p.rank[1] = node, rank
	}
	p.size = min(p.size+1, Copies)
}

func (p *pair) nodes() []int { return p.node[:p.size:p.size] }

// union appends to first, which must have no spare capacity, what only second has.
func union(first, second []int) []int {
	for _, i := range second {
		if !slices.Contains(first, i) {
			first = append(first, i)
		}
	}
	return first
}

// mix is SplitMix64's finalizer. Clients and nodes must agree on it, so it can never change.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
