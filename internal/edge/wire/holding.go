package wire

import (
	"encoding/json"
	"slices"
	"strconv"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// Holding is what a node says of itself. A client that hears it from each node needs no rule of placement,
// and no vote between nodes that disagree.
type Holding struct {
	Name placement.NodeID `json:"name"`
	Zone placement.Zone   `json:"zone"`
	// Group is the same for nodes that hold one copy between them, and -1 for a node that does not serve.
	Group int `json:"group"`
	// Ranges has a bit, lowest first, for each placement.GroupSlots slots that the node serves.
	Ranges []byte `json:"ranges"`
	// Addrs are those of all nodes.
	Addrs []string `json:"addrs"`
	// Cluster and Databases are those of placement.Cluster, in decimal, since JSON's numbers lose digits.
	Cluster   string   `json:"cluster"`
	Databases []string `json:"databases"`
}

// HoldingOf describes one node of a map.
func HoldingOf(self placement.NodeID, m *placement.Map, cluster placement.Cluster) Holding {
	const ranges = keyspace.Slots / placement.GroupSlots
	h := Holding{
		Name: self, Group: -1, Ranges: make([]byte, ranges/8),
		Addrs: []string{}, Cluster: strconv.FormatUint(uint64(cluster.ID), 10), Databases: []string{},
	}
	for _, node := range m.Nodes {
		h.Addrs = append(h.Addrs, node.Addr)
	}
	for _, name := range cluster.Databases {
		h.Databases = append(h.Databases, strconv.FormatUint(uint64(name), 10))
	}
	index, listed := m.Index(self)
	if !listed {
		return h
	}
	h.Zone = m.Nodes[index].Zone
	h.Group = slices.IndexFunc(m.Groups(), func(group []int) bool { return slices.Contains(group, index) })
	for r := range keyspace.Slot(ranges) {
		if m.Serves(index, r*placement.GroupSlots) {
			h.Ranges[r/8] |= 1 << (r % 8)
		}
	}
	return h
}

// AppendHolding appends a holding's frame, which is JSON.
func AppendHolding(dst []byte, h Holding) []byte {
	body, _ := json.Marshal(h) // It holds only strings and numbers.
	return append(appendHeader(dst, KindHolding, len(body)), body...)
}
