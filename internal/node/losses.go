package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// Removing a node takes etcd, and some seconds. Until then each node makes up for the loss by what it hears itself: reserves keep
// the lost node's shards (standin.go), and without etcd the next nodes hold its slots. Nodes may disagree on this, as on any map.
const (
	// A node that is well is heard more often than this.
	quietAfter = 600 * time.Millisecond
	// passOverAfter counts the chores for which a node must stay quiet. Counting, rather than
	// reading a clock, keeps a pause of this node from condemning the others.
	passOverAfter = 10
)

// losses is what a node has made of the others' silence.
type losses struct {
	// quietFor counts each quiet node's chores, and passedOver has those whose slots are held by others. They belong to the chores.
	quietFor   map[placement.NodeID]int
	passedOver map[placement.NodeID]bool

	trials    atomic.Pointer[map[keyspace.Shard]bool]
	answering atomic.Pointer[map[keyspace.Shard][]placement.NodeID]
}

// hearing is whom a node hears at one moment.
type hearing struct {
	// few says that most nodes are quiet. This one is then the likelier to be cut off, and takes none for lost.
	few   bool
	quiet map[placement.NodeID]bool
}

func listen(m *placement.Map, heard func(placement.NodeID) bool) hearing {
	quiet := map[placement.NodeID]bool{}
	for _, node := range m.Nodes {
		if !heard(node.ID) {
			quiet[node.ID] = true
		}
	}
	if 2*len(quiet) > len(m.Nodes) {
		return hearing{few: true}
	}
	return hearing{quiet: quiet}
}

func (h hearing) missesAll(ids []placement.NodeID) bool {
	return len(h.quiet) > 0 && !slices.ContainsFunc(ids, func(id placement.NodeID) bool { return !h.quiet[id] })
}

// passOver reports whether the nodes that are passed over have changed. One stays so when etcd
// returns, or its slots would have no holder again until it is removed.
func (l *losses) passOver(heard hearing, inTouch bool) (changed bool) {
	quietFor, passedOver := map[placement.NodeID]int{}, map[placement.NodeID]bool{}
	for id := range heard.quiet {
		quietFor[id] = l.quietFor[id] + 1
		if l.passedOver[id] || !inTouch && quietFor[id] >= passOverAfter {
			passedOver[id] = true
			changed = changed || !l.passedOver[id]
		}
	}
	changed = changed || len(passedOver) != len(l.passedOver)
	l.quietFor, l.passedOver = quietFor, passedOver
	return changed
}

// onTrial reports whether this node's keeper of a shard only probes. Any goroutine may ask.
func (l *losses) onTrial(shard keyspace.Shard) bool {
	trials := l.trials.Load()
	return trials != nil && (*trials)[shard]
}

// makeUpForLosses is a chore.
func (n *node) makeUpForLosses(now clock.Instant) {
	view := n.keepers.view
	heard := listen(view.Map, func(id placement.NodeID) bool { return n.mesh.HeardWithin(id, quietAfter) })
	answering, keepersChanged := n.stepStandIns(now, heard)
	n.losses.answering.Store(&answering)
	holdersChanged := n.losses.passOver(heard, n.cluster.InTouch(now))
	if holdersChanged {
		n.logger.Warn("placing slots without the nodes that are silent and that etcd has not removed", "nodes", len(n.losses.passedOver))
	}
	if keepersChanged {
		n.keepers.configure(n, view)
	}
	if keepersChanged || holdersChanged {
		n.place(view)
		n.mesh.Flush()
	}
}

// place gives the cache and the clients a view's map, with the losses made up for.
func (n *node) place(view *cluster.View) {
	called, trials := map[keyspace.Shard][]placement.NodeID{}, map[keyspace.Shard]bool{}
	for shard, s := range n.keepers.standIns {
		if s.called {
			called[shard] = view.Map.Reserves(shard)
		}
		_, trials[shard] = n.keepers.rank(n.id, shard)
	}
	n.losses.trials.Store(&trials)
	m := view.Map.Without(func(id placement.NodeID) bool { return n.losses.passedOver[id] })
	n.cache.Configure(clock.Now(), cache.Config{
		Map: m.WithStandIns(called), Spec: view.Spec, Leaving: n.cluster.Gone(), BypassTables: view.Bypass.Tables, BypassShards: view.Bypass.Shards,
	})
	// Clients are told of every map that is stored.
	if told := n.placement.Load(); told == nil || told.Version != m.Version {
		n.placement.Store(m)
	}
}

// withStandIns is the cluster as the operator sees it, with the reserves that answer among the keepers.
type withStandIns struct {
	*cluster.Cluster
	losses *losses
}

func (c withStandIns) View() *cluster.View {
	view := *c.Cluster.View()
	if answering := c.losses.answering.Load(); answering != nil {
		view.Map = view.Map.WithStandIns(*answering)
	}
	return &view
}
