package node

import (
	"context"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// misplacedPause paces the log of each shard's misplaced rows.
const misplacedPause = time.Minute

// logMisplaced logs rows that are not where routing looks, and keeps in logged when it last did so for each shard.
func (n *node) logMisplaced(now clock.Instant, logged map[int]clock.Instant) {
	for shard, problem := range n.cache.Misplaced() {
		if at, before := logged[shard]; problem != "" && (!before || now.Sub(at) >= misplacedPause) {
			logged[shard] = now
			n.logger.Warn("a row is on the wrong shard, or is the copy of a deleted one", "problem", problem)
		}
	}
}

// watchBuckets logs the moves since an earlier call, and returns what to pass to the next.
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
	return repeat(choreTick, func(ctx context.Context) {
		if seen := n.cache.Recall(record.Read()); n.cluster.Connected() {
			_ = record.Add(ctx, seen) // the next round tries again
		}
	})
}
