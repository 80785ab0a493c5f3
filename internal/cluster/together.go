package cluster

import (
	"context"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

// Nodes that start together enter service together, and nodes that stop together leave it together. Otherwise the first
// to turn Active, or the last to go, would be given every slot, every shard and every client. See journal/full-restart.md.

// stragglerPatience is how long a warm node waits for those that started with it. All of them serve meanwhile.
const stragglerPatience = 3 * time.Second

// noneInService reports whether all nodes are Joining.
func (r *records) noneInService() bool {
	return !slices.ContainsFunc(r.members(), func(n placement.Node) bool { return n.State != placement.Joining })
}

// enterTogether publishes a wish to be Active while no node is. A node first says only that it is warm.
// Once all have, one transaction turns them Active, as each of them wishes.
func (a *agent) enterTogether(ctx context.Context, o own, wish nodeRecord) error {
	key, waiting := nodeKey(a.cluster.self), wish
	waiting.State = placement.Joining
	if o.record.Warm == 0 {
		a.warmAt = clock.Now()
	}
	entering, awaited := []change{put(key, wish)}, false
	conditions := []clientv3.Cmp{a.unchanged(key, o.recordRevision)}
	a.state.read(func(r *records) {
		for _, id := range slices.Sorted(maps.Keys(r.nodes)) {
			other := r.nodes[id]
			alive, runs := r.alive[id]
			switch {
			case id == a.cluster.self, !runs, alive.Starting:
			case other.Warm == 0:
				awaited = true
			case len(entering) < maxOperations:
				other.State = placement.Active
				entering = append(entering, put(nodeKey(id), other))
				conditions = append(conditions, a.unchanged(nodeKey(id), r.revisions[nodeKey(id)]))
			}
		}
	})
	switch {
	case !awaited || clock.Now().Sub(a.warmAt) > stragglerPatience:
		return a.commit(ctx, conditions, entering...)
	case o.record != waiting:
		return a.commit(ctx, conditions[:1], put(key, waiting))
	}
	return nil
}

// BeginLeaving starts the handover of a node that has its rows to save before it calls Leave. It does not block.
func (c *Cluster) BeginLeaving() {
	if c.agent == nil {
		return
	}
	c.amend(func(r *nodeRecord) {
		if r.State == placement.Active {
			r.State, r.Saving = placement.Leaving, true
		}
	})
}

// lastAreSaving reports whether all nodes that run are Leaving, and some still need the others' keepers to save their rows.
func (r *records) lastAreSaving() (saving bool) {
	for id, node := range r.nodes {
		if _, runs := r.alive[id]; runs && node.State != placement.Leaving {
			return false
		} else if runs && node.Saving {
			saving = true
		}
	}
	return saving
}
