package node

import (
	"context"
	"errors"
	"time"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// pastTick is how soon etcd learns what the nodes have seen of a shard.
const pastTick = 500 * time.Millisecond

// sharePasts gives the cache etcd's accounts of the shards. Until the returned function is
// called, it then keeps the accounts of the shards that it keeps up to date.
func (n *node) sharePasts() (stop func()) {
	n.cache.RecallRemains(n.cluster.Remains())
	var removed, present cluster.Chores
	return repeat(pastTick, func(ctx context.Context) {
		n.cache.RecallRemains(n.cluster.Remains())
		// A later round tries again.
		_, _ = removed.Run(ctx, n.recordRemoved), present.Run(ctx, n.recordPasts)
	})
}

func (n *node) recordRemoved(ctx context.Context) error {
	var errs []error
	for _, last := range n.cache.Removed() {
		errs = append(errs, n.cluster.RecordRemoved(ctx, last))
	}
	return errors.Join(errs...)
}

func (n *node) recordPasts(ctx context.Context) error {
	for shard := range n.keepers.all() {
		if err := n.recordPast(ctx, shard); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) recordPast(ctx context.Context, shard keyspace.Shard) error {
	if keepers := n.cluster.View().Map.Keepers(shard); len(keepers) == 0 || keepers[0] != n.id {
		return nil
	}
	if present, sure := n.cache.Present(clock.Now(), shard); sure {
		if err := n.cluster.RecordPresent(ctx, present); err != nil {
			return err
		}
	}
	return n.cluster.TidyPast(ctx, shard)
}
