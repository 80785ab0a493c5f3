package edge

import (
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// strandedAfter is how long a node must be cut off before it sends stock clients away.
const strandedAfter = time.Second

// stranding tells that the node is on the small side of a partition, and cannot serve a shard from there. Stock
// clients that still reach it have no cause to ask another node for a new map, so it must give them one.
type stranding struct {
	// since is zero while the node is in touch.
	since clock.Instant
}

func (w *stranding) check(s *Server, now clock.Instant) {
	if s.options.LostKeepers == nil || s.hearsMost(s.options.Topology()) || !s.options.LostKeepers(now) {
		w.since = 0
	} else if w.since == 0 {
		w.since = now
	}
	s.stranded.Store(w.since != 0 && now.Sub(w.since) >= strandedAfter)
}

// hearsMost is always true of one or two nodes, whose clients need not understand MOVED.
func (s *Server) hearsMost(m *placement.Map) bool {
	heard := 0
	for _, node := range m.Nodes {
		if !s.silent(node.ID) {
			heard++
		}
	}
	return len(m.Nodes) <= placement.Owners || 2*heard > len(m.Nodes)
}

// refusal is TRYAGAIN, or from a stranded node MOVED. Only a slot's first owner sends clients on, so that two
// stranded owners do not send them in a circle.
func (s *Server) refusal(reason string, slot keyspace.Slot, f form) string {
	if s.stranded.Load() && f.followsMoved() {
		m := s.options.Topology()
		if owners := m.Serving(slot); len(owners) > 1 && m.Nodes[owners[0]].ID == s.self() {
			return moved(slot, m.Nodes[owners[1]])
		}
	}
	return "TRYAGAIN " + reason
}
