package node

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/keyspace"
)

// restartStagger keeps a shard's two streams from being reopened together, which would cost
// its entries.
const restartStagger = 3 * time.Second

// keepers are the shards that this node keeps. Any goroutine may look, and one at a time changes them.
type keepers struct {
	running atomic.Pointer[map[keyspace.Shard]*runner]
	view    *cluster.View
}

func (ks *keepers) all() map[keyspace.Shard]*runner {
	if running := ks.running.Load(); running != nil {
		return *running
	}
	return nil
}

func (ks *keepers) get(shard keyspace.Shard) *runner { return ks.all()[shard] }

func (ks *keepers) configure(n *node, view *cluster.View) {
	ks.view = view
	now, before, after := clock.Now(), ks.all(), map[keyspace.Shard]*runner{}
	for i, spec := range view.Spec.Shards {
		shard := keyspace.Shard(i)
		rank := slices.Index(view.Map.Keepers(shard), n.id)
		if rank < 0 {
			continue
		}
		cfg := keeper.Config{Shard: shard, Spec: spec, Rank: rank, Nodes: len(view.Map.Nodes)}
		r := before[shard]
		switch {
		case r == nil || !sameTables(r.spec, view.Spec) || r.staleAt != 0 && now >= r.staleAt:
			r = startRunner(n, view.Spec, cfg)
		case sameMembers(r.spec.Shards[shard], spec):
			r.staleAt = 0
			r.reconfigure(cfg)
		default:
			r.staleAt = cmp.Or(r.staleAt, now.Add(time.Duration(rank)*restartStagger))
			// Until its turn it goes on streaming, but spends only if that keeps the new keepers from it.
			stale := r.config
			stale.Superseded = stale.Superseded || !cluster.Overlap(stale.Spec, spec)
			r.reconfigure(stale)
		}
		after[shard] = r
	}
	ks.running.Store(&after)
	for shard, r := range before {
		if after[shard] != r {
			r.stop()
		}
	}
}

// restartStale replaces the keepers whose list of members has changed, when their turn has come.
func (ks *keepers) restartStale(n *node, now clock.Instant) {
	if slices.ContainsFunc(slices.Collect(maps.Values(ks.all())), func(r *runner) bool { return r.staleAt != 0 && now >= r.staleAt }) {
		ks.configure(n, ks.view)
	}
}

// sameTables reports whether a keeper would describe the tables alike under both. Adding a shard
// sets InitialShards, which only the set-up reads, and must not cost the other shards their entries.
func sameTables(a, b config.Spec) bool {
	a.Routing.InitialShards, b.Routing.InitialShards = 0, 0
	return reflect.DeepEqual(a.Tables, b.Tables) && reflect.DeepEqual(a.Routing, b.Routing) &&
		(len(a.Shards) == 1) == (len(b.Shards) == 1)
}

func sameMembers(a, b config.Shard) bool {
	return slices.EqualFunc(a.Members, b.Members, func(a, b config.Member) bool { return a.URL == b.URL })
}

// feeding reports whether every keeper here could carry the nodes by itself.
func (ks *keepers) feeding() bool {
	for _, r := range ks.all() {
		if !r.status().Feeding {
			return false
		}
	}
	return true
}

func (ks *keepers) stopAll() {
	for _, r := range ks.all() {
		r.stop()
	}
}
