package sim

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// membership stands in for etcd. Each node hears of a change in its own time.
type membership struct {
	nodes  []placement.Node
	plan   placement.Plan
	auto   autoCopies
	bypass []keyspace.Shard
	// current is nil after a change, until somebody asks.
	current *placement.Map
}

func (m *membership) view() *placement.Map {
	if m.current == nil {
		m.current = m.plan.Place(m.nodes)
	}
	return m.current
}

func (m *membership) find(n *node) *placement.Node {
	if i := slices.IndexFunc(m.nodes, func(p placement.Node) bool { return p.ID == n.id }); i >= 0 {
		return &m.nodes[i]
	}
	return nil
}

func (w *World) register(n *node, state placement.State) {
	m := &w.membership
	if entry := m.find(n); entry != nil {
		entry.State = state
	} else {
		m.nodes = append(m.nodes, placement.Node{ID: n.id, State: state, Seat: n.seat, Zone: w.setup.zone(int(n.seat))})
	}
	w.logf("etcd: %s is %v", n.id, state)
	w.announce()
}

func (w *World) deregister(n *node) {
	w.membership.nodes = slices.DeleteFunc(w.membership.nodes, func(p placement.Node) bool { return p.ID == n.id })
	w.logf("etcd: %s is gone", n.id)
	w.announce()
}

func (w *World) announce() {
	w.membership.current = nil
	for _, n := range w.nodes {
		if p := n.process; p != nil && !p.notified {
			p.notified = true
			// A large cluster takes longer, and so sees many changes as one.
			w.After(w.Around(time.Duration(len(w.nodes))*2*ms)+n.watchDelay, func() { n.etcd.Pass(func() { p.do(p.follow) }) })
		}
	}
}
