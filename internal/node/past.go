package node

import (
	"context"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// pastTick is how soon etcd learns what the nodes have seen of a shard.
const pastTick = 500 * time.Millisecond

// sharePasts gives the cache what etcd has of the shards' pasts. Until the returned function is
// called, it then keeps the records of the shards that it keeps up to date.
func (n *node) sharePasts() (stop func()) {
	n.cache.RecallPasts(n.cluster.Pasts())
	n.cache.RecallRemains(n.cluster.Remains())
	return repeat(pastTick, func(ctx context.Context) {
		n.cache.RecallRemains(n.cluster.Remains())
		for _, last := range n.cache.Removed() {
			_ = n.cluster.RecordRemoved(ctx, last) // the next round tries again
		}
		for shard := range n.keepers.all() {
			if n.recordPast(ctx, shard) != nil {
				return // the next round tries again
			}
		}
	})
}

func (n *node) recordPast(ctx context.Context, shard keyspace.Shard) error {
	past, current := n.cache.Past(clock.Now(), shard)
	if keepers := n.cluster.View().Map.Keepers(shard); !current || len(keepers) == 0 || keepers[0] != n.id {
		return nil
	}
	if present, sure := n.cache.Present(shard); sure {
		if err := n.cluster.RecordPresent(ctx, present); err != nil {
			return err
		}
	}
	return n.cluster.RecordPast(ctx, shard, past)
}
