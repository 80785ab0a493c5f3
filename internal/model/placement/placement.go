// Package placement says which nodes hold a slot and which keep a shard.
//
// The nodes form groups, each in one zone, and each group holds every slot once. A shard's two keepers lie in
// different zones. One node's arrival or departure changes at most one of a shard's keepers, and leaves every
// slot a holder that it had.
//
// There are two placements: the one in force now, over Active and Leaving nodes, and the
// target, over Active and Joining nodes. A Map is immutable, and safe for concurrent use.
package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/model/keyspace"
)

const (
	// Owners is how many nodes keep a shard.
	Owners = 2
	// Homes is how many of a slot's holders are sent every fill. They are the first that are Serving it.
	Homes = 2
	// MostKeepers bounds a shard's usual keepers and its reserves together.
	MostKeepers = 2 * Owners
	// GroupSlots is how many adjacent slots are placed together, which bounds CLUSTER SLOTS
	// at 1,024 ranges.
	GroupSlots = 16

	ranges = keyspace.Slots / GroupSlots
)

// Map is the placement for one membership.
type Map struct {
	// Nodes is sorted by ID.
	Nodes []Node
	Plan  Plan
	// Version is a hash of Nodes and of the copies in force. It tells maps apart, but does not order them.
	Version uint64
	// Target is a hash of the target's members and copies. It stays the same when a node turns Active.
	Target uint64
	// StandIns lists, by shard, the nodes that keep it for now as well. Clients do not hear of them.
	StandIns map[keyspace.Shard][]NodeID

	seeds       []uint64 // hash of each node's ID
	decks       map[Row]*deck
	now, target layout
	// whole is the map that this one was made from by Without, or nil.
	whole *Map
}

// New is Place for a cluster of two copies.
func New(nodes []Node) *Map { return Steady(Pair).Place(nodes) }

// Place places slots and shards on the nodes, whose order does not matter.
func (p Plan) Place(nodes []Node) *Map {
	p = Plan{cmp.Or(p.Now, Pair), cmp.Or(p.Target, Pair)}
	m := &Map{Nodes: slices.Clone(nodes), Plan: p, decks: map[Row]*deck{}}
	slices.SortFunc(m.Nodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })

	all, target := []byte{byte(p.Now)}, []byte{byte(p.Target)}
	for i, n := range m.Nodes {
		m.seeds = append(m.seeds, xxhash.Sum64String(string(n.ID)))
		if m.decks[n.Row()] == nil {
			m.decks[n.Row()] = &deck{salt: xxhash.Sum64String(string(n.Zone))}
		}
		m.decks[n.Row()].seat(n.Seat)
		all = fmt.Appendf(all, "%q %q %q %q %d %d %q %t\n", n.ID, n.Addr, n.HTTP, n.Peer, n.State, n.Seat, n.Zone, n.Local)
		if n.State != Joining {
			m.now.members = append(m.now.members, i)
		}
		if n.State != Leaving {
			m.target.members = append(m.target.members, i)
			target = fmt.Appendf(target, "%q %d %q %t\n", n.ID, n.Seat, n.Zone, n.Local)
		}
	}
	m.Version, m.Target = xxhash.Sum64(all), xxhash.Sum64(target)

	if len(m.now.members) == 0 {
		// A cluster that is all cold has nobody to warm from, so its nodes serve at once.
		m.now.members = m.target.members
	}
	m.place(&m.now, p.Now)
	m.place(&m.target, p.Target)
	return m
}

// Without returns a map in which other nodes hold the slots of some. Each shard has the keepers and reserves that it had.
func (m *Map) Without(gone func(NodeID) bool) *Map {
	rest := slices.DeleteFunc(slices.Clone(m.Nodes), func(n Node) bool { return gone(n.ID) })
	if len(rest) == len(m.Nodes) {
		return m
	}
	smaller := m.Plan.Place(rest)
	smaller.whole = cmp.Or(m.whole, m)
	return smaller
}

// WithStandIns returns a copy of the map that has these StandIns.
func (m *Map) WithStandIns(standIns map[keyspace.Shard][]NodeID) *Map {
	with := *m
	with.StandIns = standIns
	return &with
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
			set[first/64] |= (1<<GroupSlots - 1) << (first % 64) // A group lies within one word.
		}
	}
	return set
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
