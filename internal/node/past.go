package node

import (
	"context"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// pastTick is how soon etcd learns what the nodes have seen of a shard.
const pastTick = 500 * time.Millisecond

// sharePasts gives the cache what etcd has of the shards' pasts. Until the returned function is
// called, it then keeps the records of those shards up to date of which this node is the first keeper.
func (n *node) sharePasts() (stop func()) {
	n.cache.RecallPasts(n.cluster.Pasts())
	return repeat(pastTick, func(ctx context.Context) {
		for shard := range n.keepers.all() {
			if keepers := n.cluster.View().Map.Keepers(shard); len(keepers) == 0 || keepers[0] != n.id {
				continue
			}
			if past, current := n.cache.Past(clock.Now(), shard); current && n.cluster.RecordPast(ctx, shard, past) != nil {
				return // the next round tries again
			}
		}
	})
}
