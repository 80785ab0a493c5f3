package wire

import (
	"encoding/binary"
	"math"

	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/scan"
)

// maxNodes bounds the work that one frame can ask of a client.
const maxNodes = 4096

// Topology is a node's view of the cluster.
type Topology struct {
	// Self is the node that sent it.
	Self placement.NodeID
	// Nodes have only what a client needs to route: ID, Addr, State, Seat and Zone.
	Nodes []placement.Node
	// Cluster is the sender's. An older node sends none.
	Cluster placement.Cluster
	// Copies is the number in force. An older node sends none, nor seats and zones.
	Copies placement.Copies
	// LastMode is the highest that the sender knows. An older node sends none, and knows none from read.Causal on.
	LastMode read.Mode
}

// Map places the slots as the sender does.
func (t Topology) Map() *placement.Map { return placement.Steady(t.Copies).Place(t.Nodes) }

// AppendTopology appends a topology's frame. In it a number is a varint, and text is a length and bytes.
func AppendTopology(dst []byte, topology Topology) []byte {
	var body []byte
	number := func(n int) { body = binary.AppendUvarint(body, uint64(n)) }
	text := func(s string) { body = append(binary.AppendUvarint(body, uint64(len(s))), s...) }
	text(string(topology.Self))
	number(len(topology.Nodes))
	for _, node := range topology.Nodes {
		text(string(node.ID))
		text(node.Addr)
		number(int(node.State))
	}
	body = binary.AppendUvarint(body, uint64(topology.Cluster.ID))
	number(len(topology.Cluster.Databases))
	for _, name := range topology.Cluster.Databases {
		body = binary.AppendUvarint(body, uint64(name))
	}
	number(int(topology.Copies))
	for _, node := range topology.Nodes {
		number(int(node.Seat))
		text(string(node.Zone))
	}
	number(int(topology.LastMode))
	return append(appendHeader(dst, KindTopology, len(body)), body...)
}

// ParseTopology reads a topology, which shares no memory with the body.
func ParseTopology(body []byte) (Topology, error) {
	f := scan.Cursor{Rest: body}
	text := func() string { return string(f.Take(int(f.Varint(math.MaxInt32)))) }
	topology := Topology{Self: placement.NodeID(text())}
	for count := f.Varint(maxNodes); count > 0 && !f.Short; count-- {
		topology.Nodes = append(topology.Nodes, placement.Node{
			ID:    placement.NodeID(text()),
			Addr:  text(),
			State: placement.State(f.Varint(uint64(placement.Leaving))),
		})
	}
	if len(f.Rest) > 0 {
		topology.Cluster.ID = placement.ClusterID(f.Varint(math.MaxUint64))
		for count := f.Varint(maxNodes); count > 0 && !f.Short; count-- {
			topology.Cluster.Databases = append(topology.Cluster.Databases, placement.DatabaseName(f.Varint(math.MaxUint64)))
		}
	}
	if len(f.Rest) > 0 {
		topology.Copies = placement.Copies(f.Varint(uint64(placement.All)))
		for i := range topology.Nodes {
			topology.Nodes[i].Seat = uint16(f.Varint(math.MaxUint16))
			topology.Nodes[i].Zone = placement.Zone(text())
		}
	}
	if len(f.Rest) > 0 {
		topology.LastMode = read.Mode(f.Varint(math.MaxUint8))
	}
	if f.Short {
		return topology, malformed("topology")
	}
	return topology, nil
}
