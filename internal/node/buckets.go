package node

import (
	"context"
	"slices"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// watchBuckets logs the moves since an earlier call. It returns what to pass to the next call.
func (n *node) watchBuckets(before []*origin.Ownership) []*origin.Ownership {
	after := n.cache.Ownership()
	for shard := range min(len(before), len(after)) {
		was, is := before[shard], after[shard]
		if was == nil || is == nil || was == is {
			continue
		}
		if released := without(was.Owned(), is.Owned()); len(released) > 0 {
			n.logger.Info("a shard has given up buckets", "shard", shard, "buckets", released.String(), "epoch", is.Epoch)
		}
		if taken := without(is.Owned(), was.Owned()); len(taken) > 0 {
			n.logger.Info("a shard has taken buckets", "shard", shard, "buckets", taken.String(), "epoch", is.Epoch)
		}
	}
	return after
}

func without(buckets, others keyspace.Buckets) keyspace.Buckets {
	return slices.DeleteFunc(buckets, func(b keyspace.Bucket) bool {
		_, found := slices.BinarySearch(others, b)
		return found
	})
}

// shareOwners joins what the cache and etcd have seen of the buckets' owners, once now and
// then until the returned function is called.
func (n *node) shareOwners() (stop func()) {
	record := n.cluster.OwnersRecord()
	n.cache.Recall(record.Read())
	var adding cluster.Chores
	return repeat(choreTick, func(ctx context.Context) {
		if seen := n.cache.Recall(record.Read()); n.cluster.Connected() {
			_ = adding.Run(ctx, func(ctx context.Context) error { return record.Add(ctx, seen) }) // a later round tries again
		}
	})
}
