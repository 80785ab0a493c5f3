package node

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

// When all nodes restart, the first to return would keep every shard, and each later one would take some over. The logins of those
// passing keepers delay the lasting ones. So a node at first keeps the shards that it kept before. See journal/full-restart.md.

// startGrace is how long a node that has just started allows for the others' return, and for their keepers' first proofs.
const startGrace = 1500 * time.Millisecond

// resumption is the cluster that a node expects to come back. The zero value expects none.
type resumption struct {
	former *placement.Map
	until  clock.Instant
}

// resumeFrom takes the nodes of the last save.
func (ks *keepers) resumeFrom(nodes []placement.Node, self placement.NodeID, present *placement.Map) {
	nodes = slices.Clone(nodes)
	for i := range nodes {
		nodes[i].State = placement.Joining
	}
	if slices.ContainsFunc(nodes, func(n placement.Node) bool { return n.ID == self }) {
		ks.resumption = resumption{present.Plan.Place(nodes), clock.Now().Add(startGrace)}
	}
}

// keepersMap returns the map that says which shards the node keeps. The former one ends for good once the present
// has all its nodes, or another node, or one that is in service.
func (r *resumption) keepersMap(now clock.Instant, present *placement.Map) *placement.Map {
	if r.former == nil {
		return present
	}
	unexpected := func(n placement.Node) bool {
		_, known := r.former.Index(n.ID)
		return !known || n.State != placement.Joining
	}
	if r.overdue(now) || len(present.Nodes) >= len(r.former.Nodes) || slices.ContainsFunc(present.Nodes, unexpected) {
		*r = resumption{}
		return present
	}
	return r.former
}

func (r *resumption) overdue(now clock.Instant) bool { return r.former != nil && now >= r.until }

// allLeave reports whether no node is left to hand anything over to.
func allLeave(m *placement.Map) bool {
	return !slices.ContainsFunc(m.Nodes, func(n placement.Node) bool { return n.State != placement.Leaving })
}
