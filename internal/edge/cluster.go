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

// leavesToOthers reports whether some nodes serve a slot, and this is not one of them.
func (s *Server) leavesToOthers(slot keyspace.Slot) bool {
	m := s.options.Topology()
	self, listed := m.Index(s.self())
	return listed && len(m.Serving(slot)) > 0 && !m.Serves(self, slot)
}

// forwardsUnheld reports whether a key that other nodes serve is read from them, where otherwise the client would be redirected.
//
// Under `copies: auto` a node may give up slots at any time, and a client that is not in cluster mode must go on working.
// Some of a cluster client's connections cannot be told from its. They lose little, since a slot's master holds it under any number of copies.
func (s *connection) forwardsUnheld(slot keyspace.Slot) bool {
	return s.forwardsAll() && s.server.leavesToOthers(slot)
}

func (s *connection) forwardsAll() bool {
	options := &s.server.options
	return !s.inClusterMode && options.Forward != nil && options.ForwardsAll != nil && options.ForwardsAll()
}

func (s *connection) okInClusterMode(args [][]byte) {
	s.inClusterMode = true
	s.ok(args)
}

// zone is this node's, by which stock clients can choose among a slot's holders.
func (s *Server) zone() string {
	m := s.options.Topology()
	if self, listed := m.Index(s.self()); listed {
		return string(m.Nodes[self].Zone)
	}
	return ""
}

func (s *Server) silent(id placement.NodeID) bool {
	return id != s.self() && s.options.Heard != nil && !s.options.Heard(id)
}

// avoids reports whether stock clients should be steered around a node. Every holder answers, so a mistake does no harm.
func (s *Server) avoids(id placement.NodeID) bool {
	if s.stranded.Load() {
		return id == s.self()
	}
	return s.silent(id)
}

// preferred returns the holders that are not avoided, or else all of them.
func preferred(holders []int, avoided func(node int) bool) []int {
	if rest := slices.DeleteFunc(slices.Clone(holders), avoided); len(rest) > 0 {
		return rest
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
	holders := preferred(m.Serving(slot), func(node int) bool { return s.avoids(m.Nodes[node].ID) })
	self, listed := m.Index(s.self())
	candidate := listed && m.Nodes[self].State != placement.Joining
	stopping := s.in(warning) || !listed && s.referral.expected.Load()
	if len(holders) == 0 || listed && m.Serves(self, slot) || !candidate && !stopping {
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

func (s *connection) cluster(args [][]byte) {
	self := redisID(s.server.self())
	sub := word(args[1])
	s.inClusterMode = s.inClusterMode || sub == "slots" || sub == "shards" || sub == "nodes"
	switch {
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

// writeShards names a node in several shards, as master of some and replica of others.
func (l layout) writeShards(w *resp.Writer) {
	shards := l.shards()
	w.Array(len(shards))
	for _, ranges := range shards {
		w.Map(2)
		w.Text("slots")
		w.Array(2 * len(ranges))
		for _, r := range ranges {
			w.Int(r.first)
			w.Int(r.last)
		}
		w.Text("nodes")
		w.Array(len(ranges[0].holders))
		role := "master"
		for _, holder := range ranges[0].holders {
			node := l.nodes[holder]
			w.Map(7)
			w.Text("id", node.id, "port")
			w.Int(node.port)
			w.Text("ip", node.host, "endpoint", node.host, "role", role, "replication-offset")
			w.Int(0)
			w.Text("health", "online")
			role = "replica"
		}
	}
}

// nodesText lists no replicas, since it has one line for each node.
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
