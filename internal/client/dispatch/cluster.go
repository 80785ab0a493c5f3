package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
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
	// lastMode came with that.
	lastMode read.Mode
	// taste is its place in this client's own random order.
	taste    uint64
	distance distance
	zone     *zone
	// load is from its last pong.
	load wire.Load

	silent, draining bool
	stalls           int
	probation        probation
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
	// groups, and each list of holders, are in the order that this client tries them.
	groups  []*group
	holders [][]*node
	// listOf has each range of slots' index into holders. Ranges share lists, so that a read finds its own in the processor's cache.
	listOf [keyspace.Slots / placement.GroupSlots]uint16
	votes  int
}

func (d *Dispatcher) node(id placement.NodeID) *node {
	if d.nodes[id] == nil {
		d.nodes[id] = &node{id: id, taste: d.random.Uint64()}
	}
	return d.nodes[id]
}

// adopt takes note of a node's topology.
func (d *Dispatcher) adopt(from *node, topology wire.Topology) {
	from.lastMode = topology.LastMode
	members := topology.Nodes
	slices.SortFunc(members, func(a, b placement.Node) int { return cmp.Compare(a.ID, b.ID) })
	known := slices.IndexFunc(d.views, func(v *view) bool {
		return slices.Equal(v.placement.Nodes, members) && v.placement.Plan.Now == cmp.Or(topology.Copies, placement.Pair)
	})
	if known >= 0 {
		from.view = d.views[known]
	} else {
		from.view = &view{placement: topology.Map()}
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

func (v *view) holdersOf(slot keyspace.Slot) []*node {
	if len(v.holders) == 1 {
		return v.holders[0]
	}
	return v.holders[v.listOf[slot/placement.GroupSlots]]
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

// Split reports whether a node says that a shard has two primaries.
func (d *Dispatcher) Split(shard keyspace.Shard) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, n := range d.nodes {
		if n.main != nil && slices.Contains(n.main.split, shard) {
			return true
		}
	}
	return false
}
