package edge

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/freshet/freshet/internal/edge/resp"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

const slotMoving = "TRYAGAIN the key's slot is moving between nodes"

func (s *Server) self() placement.NodeID { return placement.NodeID(s.options.Self) }

func (s *Server) silent(id placement.NodeID) bool {
	return id != s.self() && s.options.Heard != nil && !s.options.Heard(id)
}

// holders returns the slot's holders in the order that clients should prefer them. Both answer, so
// a mistake about who is silent does no harm.
func (s *Server) holders(m *placement.Map, slot keyspace.Slot) []int {
	silent := func(node int) bool {
		id := m.Nodes[node].ID
		if s.stranded.Load() {
			return id == s.self()
		}
		return s.silent(id)
	}
	holders := m.Serving(slot)
	if len(holders) == 2 && silent(holders[0]) && !silent(holders[1]) {
		return []int{holders[1], holders[0]}
	}
	return holders
}

// redirect returns the error for a slot that this node does not hold: MOVED, or else TRYAGAIN.
//
// Nodes may disagree on who is in the cluster, so MOVED must not send a client in a circle. All nodes rank a slot's
// possible holders alike, and an active node redirects only to one that outranks it, so the chain ends. A joining or
// removed node is outside that ranking, and says TRYAGAIN unless it is about to stop.
func (s *Server) redirect(slot keyspace.Slot) string {
	m := s.options.Topology()
	holders := s.holders(m, slot)
	self, listed := m.Index(s.self())
	candidate := listed && m.Nodes[self].State != placement.Joining
	if len(holders) == 0 || listed && m.Serves(self, slot) || !candidate && !s.in(warning) {
		return slotMoving
	}
	return moved(slot, m.Nodes[holders[0]])
}

func moved(slot keyspace.Slot, to placement.Node) string {
	node := describeNode(to)
	return fmt.Sprintf("MOVED %d %s:%d", slot, node.host, node.port)
}

// redisNode is a node as Redis Cluster describes one.
type redisNode struct {
	id, host string
	port     int
}

func describeNode(node placement.Node) redisNode {
	// Configuration has checked the address.
	host, portText, _ := net.SplitHostPort(node.Addr)
	port, _ := strconv.Atoi(portText)
	return redisNode{id: redisID(node.ID), host: host, port: port}
}

// redisID has the 40 hex digits that clients expect, and survives a restart.
func redisID(id placement.NodeID) string {
	digest := sha256.Sum256([]byte(id))
	return hex.EncodeToString(digest[:20])
}

// slotRange is a run of slots with the same holders, which index a layout's nodes.
type slotRange struct {
	first, last int
	holders     []int
}

// layout is a placement in Redis Cluster's terms.
type layout struct {
	nodes  []redisNode
	ranges []slotRange
}

func (s *Server) layout() layout {
	m := s.options.Topology()
	var l layout
	for _, node := range m.Nodes {
		l.nodes = append(l.nodes, describeNode(node))
	}
	for first := 0; first < keyspace.Slots; first += placement.GroupSlots {
		holders, last := s.holders(m, keyspace.Slot(first)), first+placement.GroupSlots-1
		if n := len(l.ranges); n > 0 && slices.Equal(l.ranges[n-1].holders, holders) {
			l.ranges[n-1].last = last
		} else if len(holders) > 0 {
			l.ranges = append(l.ranges, slotRange{first, last, holders})
		}
	}
	return l
}

// led returns, for each node, the ranges of which it is the first holder.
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

func (s *connection) cluster(args [][]byte) {
	self := redisID(s.server.self())
	switch sub := word(args[1]); {
	case sub == "slots":
		s.server.layout().writeSlots(s.w)
	case sub == "shards":
		s.server.layout().writeShards(s.w)
	case sub == "nodes":
		s.w.Text(s.server.layout().nodesText(self))
	case sub == "info":
		s.w.Text(fmt.Sprintf("cluster_state:ok\r\ncluster_slots_assigned:%[1]d\r\ncluster_slots_ok:%[1]d\r\n"+
			"cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:%[2]d\r\ncluster_size:%[2]d\r\n"+
			"cluster_current_epoch:0\r\ncluster_my_epoch:0\r\n", keyspace.Slots, len(s.server.options.Topology().Nodes)))
	case sub == "myid":
		s.w.Text(self)
	case sub == "keyslot" && len(args) == 3:
		s.w.Int(int(keyspace.SlotOf(args[2])))
	default:
		s.unknownSubcommand(args)
	}
}

// writeSlots lists each range's second holder as its replica.
func (l layout) writeSlots(w *resp.Writer) {
	w.Array(len(l.ranges))
	for _, r := range l.ranges {
		w.Array(2 + len(r.holders))
		w.Int(r.first)
		w.Int(r.last)
		for _, holder := range r.holders {
			node := l.nodes[holder]
			w.Array(3)
			w.Text(node.host)
			w.Int(node.port)
			w.Text(node.id)
		}
	}
}

// writeShards lists no replicas. A replica there would have to hold all of its master's slots,
// and clients take each node to be in one shard.
func (l layout) writeShards(w *resp.Writer) {
	led := slices.DeleteFunc(l.led(), func(ranges []slotRange) bool { return len(ranges) == 0 })
	w.Array(len(led))
	for _, ranges := range led {
		w.Map(2)
		w.Text("slots")
		w.Array(2 * len(ranges))
		for _, r := range ranges {
			w.Int(r.first)
			w.Int(r.last)
		}
		node := l.nodes[ranges[0].holders[0]]
		w.Text("nodes")
		w.Array(1)
		w.Map(7)
		w.Text("id", node.id, "port")
		w.Int(node.port)
		w.Text("ip", node.host, "endpoint", node.host, "role", "master", "replication-offset")
		w.Int(0)
		w.Text("health", "online")
	}
}

// nodesText lists no replicas either.
func (l layout) nodesText(self string) string {
	var text strings.Builder
	for i, ranges := range l.led() {
		node, flags := l.nodes[i], "master"
		if node.id == self {
			flags = "myself,master"
		}
		fmt.Fprintf(&text, "%s %s:%d@0 %s - 0 0 0 connected", node.id, node.host, node.port, flags)
		for _, r := range ranges {
			fmt.Fprintf(&text, " %d-%d", r.first, r.last)
		}
		text.WriteByte('\n')
	}
	return text.String()
}
