package sim

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/placement"
)

func (n *node) has(key *pgmodel.Key) bool {
	return n.process.cache.Explain(n.process.now(), key.Name).Version != ""
}

func TestANodeThatJoinsWhileDecodingIsLateGetsEveryCopy(t *testing.T) {
	t.Parallel()
	setup := func(*virtual.Loop) Setup {
		return Setup{Shards: []pgmodel.Kind{pgmodel.Quorum}, Nodes: 2, Buckets: 4, Keys: 12, OriginLimit: 1000, StoreBytes: 1 << 20, SteadyScouts: true}
	}
	keepsPromises(t, Scenario{"a node joins", setup, func(w *World) {
		shard, primary, _, _ := w.firstShard()
		w.quiet = true
		w.pass(2 * second)
		w.write(w.store.Keys[0])
		w.pass(second)
		w.await(recoveryTime, func() (complaint string) {
			for _, key := range w.store.Keys {
				for _, n := range w.nodes {
					if w.readOnce(n, key, cache.Bounded, func(*request, cache.Answer) {}); !n.has(key) {
						complaint = "the nodes are not warm"
					}
				}
			}
			return complaint
		})
		w.pass(second)
		w.delay("decoding", &shard.StreamDelay, w.Between(200*ms, 1500*ms), w.Between(100*ms, 3*second))
		w.delayReplicas(shard, w.Between(0, second), 3*second)
		primary.WriteElsewhere()
		w.pass(w.Between(0, 500*ms))
		joiner := w.addNode()
		w.await(recoveryTime, func() string {
			primary.WriteElsewhere()
			if entry := w.membership.find(joiner); entry == nil || entry.State != placement.Active {
				return "the node has not joined"
			}
			return ""
		})
		for _, key := range w.store.Keys {
			if slices.Contains(w.holders(key), joiner) && !joiner.has(key) {
				w.checker.Failf(check.Recovery, "it has joined without %s", key.Name)
			}
		}
	}}, 200)
}
