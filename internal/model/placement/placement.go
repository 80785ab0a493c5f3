// Package placement says which nodes hold a slot and which keep a shard.
//
// Every slot and every shard ranks the nodes in an order that does not depend on who else is
// in the cluster. A shard's keepers are its first two nodes, and so are a slot's holders. So one
// node's arrival or departure changes at most one of any slot's holders, and the others keep their order.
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

	"github.com/freshet/freshet/internal/model/keyspace"
)

const (
	// Owners is how many nodes hold a slot, and how many keep a shard.
	Owners = 2
	// MostKeepers bounds a shard's usual keepers and its reserves together.
	MostKeepers = 2 * Owners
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
	// StandIns lists, by shard, the nodes that keep it for now as well. Clients do not hear of them.
	StandIns map[keyspace.Shard][]NodeID

	seeds       []uint64 // hash of each node's ID
	now, target layout
	// whole is the map that this one was made from by Without, or nil.
	whole *Map
}

// layout is a placement over some of the nodes, as indexes into Map.Nodes.
type layout struct {
	members []int
	holders [groups][]int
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

// Without returns a map in which other nodes hold the slots of some. Each shard has the keepers and reserves that it had.
func (m *Map) Without(gone func(NodeID) bool) *Map {
	rest := slices.DeleteFunc(slices.Clone(m.Nodes), func(n Node) bool { return gone(n.ID) })
	if len(rest) == len(m.Nodes) {
		return m
	}
	smaller := New(rest)
	smaller.whole = cmp.Or(m.whole, m)
	return smaller
}

// WithStandIns returns a copy of the map that has these StandIns.
func (m *Map) WithStandIns(standIns map[keyspace.Shard][]NodeID) *Map {
	with := *m
	with.StandIns = standIns
	return &with
}

func (m *Map) place(l *layout) {
	for group := range l.holders {
		salt := mix(uint64(group) + 1)
		l.holders[group] = best(l.members, Owners, func(i int) uint64 { return mix(m.seeds[i] ^ salt) })
	}
}

// Index returns a node's place in Nodes.
func (m *Map) Index(id NodeID) (int, bool) {
	return slices.BinarySearchFunc(m.Nodes, id, func(n Node, id NodeID) int { return cmp.Compare(n.ID, id) })
}

// Serving returns the nodes that answer reads of the slot, as indexes into Nodes, best first. The
// caller must not change the slice.
func (m *Map) Serving(slot keyspace.Slot) []int { return m.now.holders[slot/GroupSlots] }

// Serves reports whether a node, as an index into Nodes, is among those Serving a slot.
func (m *Map) Serves(node int, slot keyspace.Slot) bool {
	return slices.Contains(m.Serving(slot), node)
}

// Held returns the slots that a node serves now or will serve in the target.
func (m *Map) Held(id NodeID) (set keyspace.SlotSet) {
	i, ok := m.Index(id)
	for first := keyspace.Slot(0); ok && first < keyspace.Slots; first += GroupSlots {
		if slices.Contains(m.now.holders[first/GroupSlots], i) || slices.Contains(m.target.holders[first/GroupSlots], i) {
			for offset := range keyspace.Slot(GroupSlots) {
				set.Add(first + offset)
			}
		}
	}
	return set
}

// UsualKeepers returns the shard's keepers, best first, followed by the target's where they differ.
func (m *Map) UsualKeepers(shard keyspace.Shard) (ids []NodeID) {
	m = cmp.Or(m.whole, m)
	for _, i := range union(m.keepers(&m.now, shard), m.keepers(&m.target, shard)) {
		ids = append(ids, m.Nodes[i].ID)
	}
	return ids
}

// Reserves returns the only other nodes that may keep the shard: the next in its ranking, up to MostKeepers in all.
func (m *Map) Reserves(shard keyspace.Shard) (ids []NodeID) {
	m = cmp.Or(m.whole, m)
	usual := union(m.keepers(&m.now, shard), m.keepers(&m.target, shard))
	for _, i := range best(m.now.members, MostKeepers, m.keeperRank(shard)) {
		if !slices.Contains(usual, i) && len(usual)+len(ids) < MostKeepers {
			ids = append(ids, m.Nodes[i].ID)
		}
	}
	return ids
}

// Relieved returns those of the shard's keepers that the target does without.
func (m *Map) Relieved(shard keyspace.Shard) (ids []NodeID) {
	m = cmp.Or(m.whole, m)
	for _, i := range m.keepers(&m.now, shard) {
		if !slices.Contains(m.keepers(&m.target, shard), i) {
			ids = append(ids, m.Nodes[i].ID)
		}
	}
	return ids
}

// Keepers returns the usual keepers, followed by stand-ins.
func (m *Map) Keepers(shard keyspace.Shard) []NodeID {
	return union(m.UsualKeepers(shard), m.StandIns[shard])
}

func (m *Map) keepers(l *layout, shard keyspace.Shard) []int {
	return best(l.members, Owners, m.keeperRank(shard))
}

// keeperRank ranks nodes by how many low bits their seat shares with the shard's number. There
// are too few shards for a hash alone to even out; this deals them like cards, in an order
// that still ignores the membership.
func (m *Map) keeperRank(shard keyspace.Shard) func(node int) uint64 {
	salt := mix(uint64(shard) + 1)
	return func(i int) uint64 {
		return uint64(bits.Reverse16(m.Nodes[i].Seat^uint16(shard)))<<48 | mix(m.seeds[i]^salt)>>16
	}
}

// best returns the so many nodes of lowest rank, lowest first, with no spare capacity.
func best(nodes []int, count int, rank func(node int) uint64) []int {
	count = min(count, len(nodes))
	chosen := make([]int, 0, count)
	for _, node := range nodes {
		r, at := rank(node), len(chosen)
		for at > 0 && r < rank(chosen[at-1]) {
			at--
		}
		if at < count {
			chosen = slices.Insert(chosen[:min(len(chosen), count-1)], at, node)
		}
	}
	return chosen
}

// union appends to first, whose spare capacity it may use, what only second has.
func union[T comparable](first, second []T) []T {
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
