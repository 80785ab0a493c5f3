package dispatch

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// A client reads from one group, its home, so that its reads share packets and wake-ups. The other groups stand by:
// the nearest first, and equally near ones in an order that is random for each client. So the clients
// of a lost node go to many others.

// distance orders groups by how far they are from the client.
type distance uint8

const (
	sameMachine distance = iota
	sameZone
	otherZone
)

// group is nodes that together hold every key once, or with more zones than copies a share of the keys.
type group struct {
	nodes []*node
	// distance is that of its nearest node.
	distance distance
}

// zone is what a client knows of the nodes that may fail together.
type zone struct {
	// silent says that one of them has gone silent, and none has been heard since.
	silent bool
}

// Prefer names the node at Options.Socket, whose group is then home for good.
func (d *Dispatcher) Prefer(near placement.Node) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.near = near
	d.settle(d.home)
}

// settle makes a node's group home.
func (d *Dispatcher) settle(home *node) {
	d.home = home
	for _, v := range d.views {
		d.order(v)
	}
}

// order puts a view's groups, and each slot's holders, in the order that this client tries them.
func (d *Dispatcher) order(v *view) {
	groupOf := d.findGroups(v)
	isFirst := func(g *group) bool { return g.distance == sameMachine }
	if !slices.ContainsFunc(v.groups, isFirst) {
		isFirst = func(g *group) bool { return slices.Contains(g.nodes, d.home) }
	}
	slices.SortFunc(v.groups, func(a, b *group) int {
		return cmp.Or(cmp.Compare(a.distance, b.distance), cmp.Compare(a.nodes[0].taste, b.nodes[0].taste))
	})
	if at := slices.IndexFunc(v.groups, isFirst); at > 0 {
		v.groups = slices.Concat(v.groups[at:at+1], v.groups[:at], v.groups[at+1:])
	}

	places := make([]int, len(v.nodes))
	for i, g := range groupOf {
		places[i] = slices.Index(v.groups, g)
	}
	var serving []int
	var name []byte
	known := map[string]uint16{}
	v.holders = nil
	for run := range v.listOf {
		serving = append(serving[:0], v.placement.Serving(keyspace.Slot(run*placement.GroupSlots))...)
		slices.SortStableFunc(serving, func(a, b int) int { return places[a] - places[b] })
		name = name[:0]
		for _, i := range serving {
			name = binary.AppendUvarint(name, uint64(i))
		}
		list, ok := known[string(name)]
		if !ok {
			holders := make([]*node, len(serving))
			for place, i := range serving {
				holders[place] = v.nodes[i]
			}
			list, v.holders = uint16(len(v.holders)), append(v.holders, holders)
			known[string(name)] = list
		}
		v.listOf[run] = list
	}
}

// findGroups sets a view's groups and its nodes' zones. It returns each node's group, which is nil if it serves nothing.
func (d *Dispatcher) findGroups(v *view) []*group {
	groupOf := make([]*group, len(v.nodes))
	v.groups = nil
	for _, members := range v.placement.Groups() {
		g := &group{distance: otherZone}
		for _, i := range members {
			member := v.placement.Nodes[i]
			v.nodes[i].zone, v.nodes[i].distance = d.zone(member.Zone), d.distance(v.placement, member)
			groupOf[i], g.nodes, g.distance = g, append(g.nodes, v.nodes[i]), min(g.distance, v.nodes[i].distance)
		}
		v.groups = append(v.groups, g)
	}
	return groupOf
}

func (d *Dispatcher) distance(m *placement.Map, n placement.Node) distance {
	own := placement.Zone(d.options.Zone)
	near, listed := m.Index(d.near.ID)
	if own == "" && listed {
		own = m.Nodes[near].Zone // that of its machine's node
	}
	switch {
	case n.ID == d.near.ID:
		return sameMachine
	case own != "" && n.Zone == own:
		return sameZone
	}
	return otherZone
}

// zone returns nil for nodes that name none.
func (d *Dispatcher) zone(name placement.Zone) *zone {
	if name != "" && d.zones[name] == nil {
		d.zones[name] = new(zone)
	}
	return d.zones[name]
}

// doubtZone steers reads away from the zone of a node that has just gone silent. Were the whole zone lost, they would
// otherwise spend a hedging delay on each of its nodes. Two of those are pinged, and either's reply ends the doubt.
func (d *Dispatcher) doubtZone(of *node) {
	if of.zone == nil || len(d.zones) == 1 {
		return
	}
	of.zone.silent = true
	asked := 0
	for _, g := range d.views[0].groups {
		for _, n := range g.nodes {
			if n.zone == of.zone && asked < maxStandbys && d.health(n) < silent {
				d.ping(n.main)
				asked++
			}
		}
	}
}
