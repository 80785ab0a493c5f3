package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// UsualKeepers returns the shard's keepers, best first, followed by the target's where they differ.
func (m *Map) UsualKeepers(shard keyspace.Shard) (ids []NodeID) {
	m = cmp.Or(m.whole, m)
	for _, i := range union(m.keepers(&m.now, shard), m.keepers(&m.target, shard)) {
		ids = append(ids, m.Nodes[i].ID)
	}
	return ids
}

// Reserves returns the only other nodes that may keep the shard: its next choices, up to MostKeepers in all.
func (m *Map) Reserves(shard keyspace.Shard) (ids []NodeID) {
	m = cmp.Or(m.whole, m)
	usual := union(m.keepers(&m.now, shard), m.keepers(&m.target, shard))
	for _, i := range m.choose(&m.now, shard, MostKeepers) {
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

// KeeperZones are the zones of a keeper and of the shard's other keeper.
type KeeperZones struct{ Own, Partner Zone }

// KeeperZones goes by the target, so that no stream is chosen for a partner that is about to go. It is zero for any other node.
func (m *Map) KeeperZones(shard keyspace.Shard, id NodeID) KeeperZones {
	m = cmp.Or(m.whole, m)
	pair := m.keepers(&m.target, shard)
	own := slices.IndexFunc(pair, func(i int) bool { return m.Nodes[i].ID == id })
	if own < 0 || len(pair) < Owners {
		return KeeperZones{}
	}
	return KeeperZones{Own: m.Nodes[pair[own]].Zone, Partner: m.Nodes[pair[1-own]].Zone}
}

// Keepers returns the usual keepers, followed by stand-ins.
func (m *Map) Keepers(shard keyspace.Shard) []NodeID {
	return union(m.UsualKeepers(shard), m.StandIns[shard])
}

func (m *Map) keepers(l *layout, shard keyspace.Shard) []int { return m.choose(l, shard, Owners) }

// choose returns a shard's first so many choices of keeper, with no spare capacity.
func (m *Map) choose(l *layout, shard keyspace.Shard, count int) []int {
	known, ok := l.choices.Load(shard)
	if !ok {
		var chosen []int
		for rest := slices.Clone(l.members); len(rest) > 0 && len(chosen) < MostKeepers; {
			at, least := 0, m.objections(shard, chosen, rest[0])
			for i, node := range rest {
				if against := m.objections(shard, chosen, node); slices.Compare(against[:], least[:]) < 0 {
					at, least = i, against
				}
			}
			chosen = append(chosen, rest[at])
			rest = slices.Delete(rest, at, at+1)
		}
		known, _ = l.choices.LoadOrStore(shard, chosen)
	}
	chosen := known.([]int)
	return slices.Clip(chosen[:min(count, len(chosen))])
}

// objections lists what speaks against a node as the shard's next keeper, weightiest first.
func (m *Map) objections(shard keyspace.Shard, chosen []int, i int) [6]uint64 {
	node, salt := &m.Nodes[i], mix(uint64(shard)+1)
	var inZone, inRow, local uint64
	for _, other := range chosen {
		if m.Nodes[other].Zone == node.Zone {
			inZone++
		}
		if m.Nodes[other].Row() == node.Row() {
			inRow++
		}
	}
	if node.Local {
		local = 1
	}
	deck := m.decks[node.Row()]
	claim := deck.claim(shard, int(inRow), node.Seat)
	return [...]uint64{inZone, local, node.Zone.turn(shard), mix(deck.salt ^ salt), math.MaxInt - uint64(claim), mix(m.seeds[i] ^ salt)}
}

// turn ranks the zones for a shard. It goes by the name alone, so that no zone's loss reorders the others. Names
// that differ in one letter or digit, as a, b and c do, take even turns.
func (z Zone) turn(shard keyspace.Shard) uint64 {
	sum := uint64(shard)
	for _, letter := range z {
		sum += uint64(letter)
	}
	return sum % turns
}
