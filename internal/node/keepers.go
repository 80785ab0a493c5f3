package node

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/postgres/changes"
)

// restartStagger keeps a shard's two streams from being reopened together, which would cost
// its entries.
const restartStagger = 3 * time.Second

// keepers are the shards that this node keeps. Any goroutine may look, and one at a time changes them.
type keepers struct {
	running atomic.Pointer[map[keyspace.Shard]*runner]
	view    *cluster.View
	// placement says which shards the node keeps. It is the view's, but for a moment after a restart of all nodes.
	placement *placement.Map
	// outdated is what the keepers were last told: see editions.
	outdated   bool
	farewells  farewells
	resumption resumption
	standIns   map[keyspace.Shard]standIn
	memory     keeper.Memory
	pending    changes.Memory
}

func (ks *keepers) all() map[keyspace.Shard]*runner {
	if running := ks.running.Load(); running != nil {
		return *running
	}
	return nil
}

func (ks *keepers) get(shard keyspace.Shard) *runner { return ks.all()[shard] }

func (ks *keepers) configure(n *node, view *cluster.View) {
	ks.farewells.follow(n, cmp.Or(ks.view, n.cluster.FirstView()), view)
	ks.view, ks.outdated = view, n.editions.refusal() != ""
	now, before, after := clock.Now(), ks.all(), map[keyspace.Shard]*runner{}
	ks.placement = ks.resumption.keepersMap(now, view.Map)
	closing := allLeave(view.Map) // A new keeper would be gone before its stream had started.
	for i, spec := range view.Spec.Shards {
		shard := keyspace.Shard(i)
		rank, trial := ks.rank(n.id, shard)
		if rank < 0 || (closing && before[shard] == nil) {
			continue
		}
		cfg := keeper.Config{Shard: shard, Spec: spec, Rank: rank, Trial: trial, Nodes: len(ks.placement.Nodes), Map: view.Map, Memory: &ks.memory}
		cfg.SharesAddress = view.Spec.SharesAddress(shard)
		cfg.Zones, cfg.Superseded = ks.placement.KeeperZones(shard, n.id), ks.outdated
		cfg.Record, cfg.FormerLists = view.Records[shard], view.FormerLists[shard]
		cfg.Sole = n.config.Load().Etcd == nil
		beCautious(&cfg, view)
		if n.rig != nil && !n.rig.Keeps(view.Map, &cfg) {
			continue
		}
		r := before[shard]
		switch {
		// A keeper that is left with none of the shard's databases would feed another's rows until its turn.
		case r == nil || !sameRouting(r.spec, view.Spec) || !spec.SharesDatabase(r.config.Spec):
			r = startRunner(n, view, cfg)
		case r.staleAt != 0 && now >= r.staleAt:
			last := r.status()
			cfg.Turn = proof.Turn{Listed: r.listedAt, Due: r.staleAt, WroteAfter: last.WroteAfter, VacantSince: last.VacantSince}
			r = startRunner(n, view, cfg)
		case spec.SameMembers(r.spec.Shards[shard]):
			r.staleAt = 0
			r.reconfigure(view, cfg)
		default:
			if r.staleAt == 0 { // The rank may change before the turn comes.
				r.listedAt, r.staleAt = now, now.Add(time.Duration(rank)*restartStagger)
			}
			// Until its turn it goes on streaming, but spends only if that keeps the new keepers from it.
			stale := r.config
			stale.Superseded = stale.Superseded || ks.outdated || !cluster.Overlap(stale.Spec, spec)
			stale.Record, stale.FormerLists, stale.Outgoing = cfg.Record, cfg.FormerLists, spec.Trims(stale.Spec, cfg.Record.Server)
			beCautious(&stale, view)
			r.reconfigure(view, stale)
		}
		if tables := view.Spec.Tables; !reflect.DeepEqual(*r.tables.Load(), tables) {
			r.tables.Store(&tables)
		}
		after[shard] = r
	}
	ks.running.Store(&after)
	ks.takeRecords(n.cluster.View()) // The view may have later records by now.
	for shard, r := range before {
		if after[shard] != r {
			r.stop()
		}
	}
	n.cluster.Linger(slices.ContainsFunc(slices.Collect(maps.Values(after)), func(r *runner) bool { return r.staleAt != 0 }))
}

// beCautious keeps a keeper from spending beside one that has other members.
func beCautious(cfg *keeper.Config, view *cluster.View) {
	caution := view.Cautions[cfg.Shard]
	cfg.Superseded = cfg.Superseded || caution == cluster.Withheld
	cfg.Adrift, cfg.Contested = view.Adrift, caution == cluster.Contested
}

// review replaces the keepers whose list of members has changed, when their turn has come, and tells all
// whether the node is outdated.
func (ks *keepers) review(n *node, now clock.Instant) {
	if ks.outdated != (n.editions.refusal() != "") || ks.resumption.overdue(now) ||
		slices.ContainsFunc(slices.Collect(maps.Values(ks.all())), func(r *runner) bool { return r.staleAt != 0 && now >= r.staleAt }) {
		ks.configure(n, ks.view)
	}
}

// sameRouting reports whether a keeper would route keys alike under both. Adding a shard
// sets InitialShards, which only the set-up reads, and must not cost the other shards their entries.
func sameRouting(a, b config.Spec) bool {
	a.Routing.InitialShards, b.Routing.InitialShards = 0, 0
	return reflect.DeepEqual(a.Routing, b.Routing) &&
		(len(a.Shards) == 1) == (len(b.Shards) == 1)
}

// feeding reports whether every keeper here could carry the nodes by itself.
func (ks *keepers) feeding() bool {
	for _, r := range ks.all() {
		if !r.status().Feeding && !r.config.Trial {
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
