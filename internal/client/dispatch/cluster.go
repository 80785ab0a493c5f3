package dispatch

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// rememberNodes keeps the clock of a node that was removed while it was frozen, and may yet wake.
const rememberNodes = time.Hour

// node is a member of the cluster, as this client finds it.
type node struct {
	id placement.NodeID
	// main carries reads, and bulk those of big rows. Either may be nil.
	main, bulk *conn
	// addr is where main was dialled.
	addr      string
	wantsBulk bool
	// view is the one that the node sent last.
	view *view

	silent, draining bool
	stalls           int
	shunnedUntil     instant
	// shed counts the reads that were shed for want of its time, since the last ping told it.
	shed uint32
	// skew outlasts connections, since a pause of over a second ends them.
	skew skew
}

// view is a topology that some nodes have sent.
//
// Topologies have no order, and a node that has lost etcd keeps an old one. So the client keeps
// each that a connected node holds, and ranks them by how many do.
type view struct {
	placement *placement.Map
	// nodes corresponds to placement.Nodes.
	nodes []*node
	// holders has each group of slots' nodes, in the order that this client tries them.
	holders [keyspace.Slots / placement.GroupSlots][]*node
	votes   int
}

func (d *Dispatcher) node(id placement.NodeID) *node {
	if d.nodes[id] == nil {
		d.nodes[id] = &node{id: id}
	}
	return d.nodes[id]
}

// adopt takes note of a node's topology.
func (d *Dispatcher) adopt(from *node, topology wire.Topology) {
	members, copies := topology.Nodes, max(topology.Copies, placement.Owners)
	slices.SortFunc(members, func(a, b placement.Node) int { return cmp.Compare(a.ID, b.ID) })
	known := slices.IndexFunc(d.views, func(v *view) bool {
		return v.placement.Copies == copies && slices.Equal(v.placement.Nodes, members)
	})
	if known >= 0 {
		from.view = d.views[known]
	} else {
		from.view = &view{placement: placement.NewWithCopies(members, copies)}
		for _, member := range from.view.placement.Nodes {
			from.view.nodes = append(from.view.nodes, d.node(member.ID))
			if a := d.addresses[member.Addr]; a != nil {
				a.next, a.failures = 0, 0
			}
		}
		d.order(from.view)
		// First, so that the newest wins a tie.
		d.views = slices.Insert(d.views, 0, from.view)
	}
	d.rankViews()
	d.connect()
}

func (v *view) holdersOf(slot keyspace.Slot) []*node { return v.holders[slot/placement.GroupSlots] }

// order decides which holder a read goes to first.
//
// With more than two copies a client ranks the nodes once, at random, for all slots. Its reads then
// share packets and wake-ups on the way to one node, its home, and different clients have different
// homes. Two copies have too little in common for that, so the slot's own order stands.
func (d *Dispatcher) order(v *view) {
	ranks := map[*node]uint64{}
	for _, n := range v.nodes {
		switch {
		case v.placement.Copies > placement.Owners:
			ranks[n] = 1 | maphash.String(d.taste, string(n.id))
		default:
			ranks[n] = 1
		}
	}
	ranked := slices.SortedFunc(slices.Values(v.nodes), func(a, b *node) int { return cmp.Compare(ranks[a], ranks[b]) })
	for group := range v.holders {
		serving := v.placement.Serving(keyspace.Slot(group * placement.GroupSlots))
		if v.holders[group] = ranked; len(serving) == len(ranked) && v.placement.Copies > placement.Owners {
			continue
		}
		holders := make([]*node, len(serving))
		for i, index := range serving {
			holders[i] = v.nodes[index]
		}
		slices.SortStableFunc(holders, func(a, b *node) int { return cmp.Compare(ranks[a], ranks[b]) })
		v.holders[group] = holders
	}
}

func (d *Dispatcher) rankViews() {
	for _, v := range d.views {
		v.votes = 0
	}
	for _, n := range d.nodes {
		if n.main != nil {
			n.view.votes++
		}
	}
	slices.SortStableFunc(d.views, func(a, b *view) int { return cmp.Compare(b.votes, a.votes) })
	// When every node is gone, the last view says where to look for them.
	for len(d.views) > 1 && d.views[len(d.views)-1].votes == 0 {
		d.views = d.views[:len(d.views)-1]
	}
	maps.DeleteFunc(d.nodes, func(_ placement.NodeID, n *node) bool {
		return n.main == nil && d.now-n.skew.sampled > rememberNodes && !slices.ContainsFunc(d.views, func(v *view) bool { return slices.Contains(v.nodes, n) })
	})
}
